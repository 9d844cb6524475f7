"""A craft's bundle, and the signatures that tie craft and rosters to one fleet."""

import base64
import hashlib
import os
import struct
import zlib
from functools import lru_cache, partial
from pathlib import Path
from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec.structs import astuple

from wakemap import rivals
from wakemap.area import Area
from wakemap.errors import WakemapError
from wakemap.roster import Roster

FORMAT = 1
BUNDLE_FILE = "craft.json"
API_CERTIFICATE_FILE = "api.pem"
SENSOR_KEY_FILE = "sensor.key"
AUTHORITY_TITLE = "wakemap fleet "
"""The name on an authority's certificates is this and its fleet."""
RETIRED_HOST = "retired:"
"""An authority's certificate lists the retired craft's hosts, as URIs that begin so."""
CRAFT_HEADER = "Wakemap-Craft"
"""Of `/ca.pem`: the certificate in the craft's bundle, whichever it serves. DER, in base 64."""
API_PORT = 7400
PEER_PORT = 7403
"""DDS, and so ROS 2, holds UDP 7400, 7401, and those from 7410 on."""
FIRST_PEER_PORT = 7401
"""That of fleets whose files name none: those made by 0.3.0 or earlier."""
RADIO_PORT = 7402
SIGNATURE_BYTES = 64
_CRAFTS_KEY = "sensor.craft."
_OPERATORS_KEY = "operator.own."
_NAMES = b"wakemap names\0"
_CERTIFICATE_BYTES = SIGNATURE_BYTES + 2 + 32
_HASH_DIGITS = 16
_CURVE_PRIME = 2**255 - 19
_DAMAGED = "this craft's bundle is damaged: {}. Copy it again from the fleet's folder"

_T = TypeVar("_T")


class Bundle(msgspec.Struct, frozen=True):
    """All that a craft needs to join its fleet. It holds no API key, only their hashes."""

    format: int
    fleet: str
    area: Area
    authority: bytes
    """The public key that signs certificates and rosters."""
    token_secret: bytes
    craft: int
    private_key: bytes
    certificate: bytes
    roster: bytes
    host: str | None = None
    seeds: tuple[str, ...] = ()
    packed_coastline: bytes = b""
    peer_port: int = FIRST_PEER_PORT
    packed_hosts: bytes = b""
    packed_labels: bytes = b""
    """Apart from the roster, so that an earlier release can read that, and name its format."""

    @property
    def hosts(self) -> dict[str, str]:
        """By the craft's name."""
        packed = zlib.decompress(self.packed_hosts) if self.packed_hosts else b"{}"
        return msgspec.json.decode(packed, type=dict[str, str])

    @property
    def labelled_roster(self) -> bytes:
        """Raises ValueError if the labels are damaged."""
        return rivals.packed([self.roster], rivals.labels_in([self.packed_labels]))

    @property
    def coastline(self) -> bytes | None:
        """The fleet's land, as GeoJSON in degrees: polygons are land, and lines only drawn."""
        return zlib.decompress(self.packed_coastline) if self.packed_coastline else None

    @staticmethod
    def load(folder: Path) -> "Bundle":
        return read_json(folder / BUNDLE_FILE, Bundle, "a bundle made by `wakemap init`")

    def open_roster(self, signed: bytes) -> Roster:
        return self.join_rosters(signed).roster

    def join_rosters(self, *signed: bytes) -> rivals.Joined:
        return rivals.opened(signed, partial(open_roster, self.authority))

    @property
    def checksum(self) -> int:
        return checksum(self.fleet, self.area, self.token_secret)

    def check(self) -> None:
        """Raises if the file was damaged. All that is checked here is signed, or packed."""
        try:
            self.check_against(self.open_roster(self.roster))
            if self.open_certificate(self.certificate) != (
                self.craft,
                public_key(self.private_key),
            ):
                raise ValueError("its id or its key is not the one in its certificate")
            _ = self.hosts, self.coastline, self.labelled_roster
        except (ValueError, zlib.error) as error:
            raise WakemapError(_DAMAGED.format(error)) from None

    def check_against(self, roster: Roster) -> None:
        """A bundle from before release 0.8.0 can be checked only by a newer roster than its own."""
        if roster.checksum not in (msgspec.UNSET, self.checksum):
            raise WakemapError(_DAMAGED.format("its area or its secret is not the fleet's"))

    def sign_names(self, roster: Roster) -> bytes:
        """A part of a roster with only these names, which any craft may sign in format 8."""
        packed = msgspec.msgpack.encode((roster.all_labels, roster.namings or {}))
        return _NAMES + self.certificate + sign(self.private_key, b"names", zlib.compress(packed))

    def open_bequest(self, signed: bytes) -> tuple[int, bytes]:
        """A retired craft, and what the administrator has fetched from it."""
        content = verify(self.authority, b"bequest", signed)
        return int.from_bytes(content[:2]), content[2:]

    def open_certificate(self, signed: bytes) -> tuple[int, bytes]:
        """The craft, and its public key."""
        content = verify(self.authority, b"craft", signed)
        return int.from_bytes(content[:2]), content[2:]


def sign(private_key: bytes, purpose: bytes, content: bytes) -> bytes:
    key = Ed25519PrivateKey.from_private_bytes(private_key)
    return key.sign(b"wakemap %s\0%s" % (purpose, content)) + content


def verify(public_key: bytes, purpose: bytes, signed: bytes) -> bytes:
    signature, content = signed[:SIGNATURE_BYTES], signed[SIGNATURE_BYTES:]
    try:
        key = Ed25519PublicKey.from_public_bytes(public_key)
        key.verify(signature, b"wakemap %s\0%s" % (purpose, content))
    except InvalidSignature:
        raise ValueError(f"the {purpose.decode()} is not signed for this fleet") from None
    return content


def public_key(private_key: bytes) -> bytes:
    return Ed25519PrivateKey.from_private_bytes(private_key).public_key().public_bytes_raw()


def shared_secret(private_key: bytes, others_public_key: bytes) -> bytes:
    """Only the holders of these two signing keys can work it out: X25519, on the same points."""
    y = int.from_bytes(others_public_key, "little") % (1 << 255)
    u = (1 + y) * pow(1 - y, -1, _CURVE_PRIME) % _CURVE_PRIME  # RFC 7748, section 4.1.
    own = X25519PrivateKey.from_private_bytes(hashlib.sha512(private_key).digest()[:32])
    return own.exchange(X25519PublicKey.from_public_bytes(u.to_bytes(32, "little")))


def sign_roster(authority: bytes, roster: Roster) -> bytes:
    packed = msgspec.msgpack.encode(roster, order="deterministic")
    return sign(authority, b"roster", zlib.compress(packed))


def open_roster(authority: bytes, signed: bytes) -> Roster:
    if signed.startswith(_NAMES):
        return _open_names(authority, signed.removeprefix(_NAMES))
    packed = verify(authority, b"roster", signed)
    return msgspec.msgpack.decode(zlib.decompress(packed), type=Roster)


def _open_names(authority: bytes, signed: bytes) -> Roster:
    craft = verify(authority, b"craft", signed[:_CERTIFICATE_BYTES])
    try:
        packed = zlib.decompress(verify(craft[2:], b"names", signed[_CERTIFICATE_BYTES:]))
    except zlib.error:
        raise ValueError("the names are malformed") from None
    labels, namings = msgspec.msgpack.decode(packed, type=tuple[dict[str, str], dict[str, int]])
    return Roster(0, (), labels=labels, namings=namings, namer=int.from_bytes(craft[:2]))


def sign_certificate(authority: bytes, craft: int, private_key: bytes) -> bytes:
    return sign(authority, b"craft", craft.to_bytes(2) + public_key(private_key))


def checksum(fleet: str, area: Area, token_secret: bytes) -> int:
    """Of what must be the same in every bundle."""
    return zlib.crc32(fleet.encode() + struct.pack("!4d", *astuple(area)) + token_secret)


def key_hash(key: str) -> str:
    return hashlib.sha256(key.encode(errors="replace")).hexdigest()


def sign_sensor_key(authority: bytes, craft: int, fleets_key: str) -> str:
    """A craft's own key. It names the craft and the fleet's sensor key, and ends with either."""
    return _CRAFTS_KEY + _sign_key(authority, b"sensor key", craft.to_bytes(2), fleets_key)


def sign_operator_key(authority: bytes, name: str, fleets_key: str) -> str:
    """An operator's own key. It ends with the fleet's operator key, or when it is revoked."""
    return _OPERATORS_KEY + _sign_key(authority, b"operator key", name.encode(), fleets_key)


def _sign_key(authority: bytes, purpose: bytes, holder: bytes, fleets_key: str) -> str:
    signed = sign(authority, purpose, holder + bytes.fromhex(key_hash(fleets_key)[:_HASH_DIGITS]))
    return base64.urlsafe_b64encode(signed).decode().rstrip("=")


def operators_hash(name: str) -> str:
    """Among the dropped keys, it revokes all that were or will be made for that operator."""
    return key_hash(f"operator {name}")


def sensors_craft(authority: bytes, roster: Roster, key: str) -> int | None:
    """The craft whose own key this is, unless the fleet's key that it came with was dropped."""
    holder = _holder(authority, b"sensor key", _CRAFTS_KEY, key, roster.sensor_key_hashes)
    return None if holder is None else int.from_bytes(holder)


def operators_name(authority: bytes, roster: Roster, key: str) -> str | None:
    """Likewise the operator, unless that was revoked."""
    holder = _holder(authority, b"operator key", _OPERATORS_KEY, key, roster.operator_key_hashes)
    if holder is None or operators_hash(holder.decode()) in roster.dropped_keys:
        return None
    return holder.decode()


def _holder(
    authority: bytes, purpose: bytes, prefix: str, key: str, working: tuple[str, ...]
) -> bytes | None:
    if not key.startswith(prefix):
        return None
    try:
        content = _open_key(authority, purpose, key.removeprefix(prefix))
    except ValueError:
        return None
    holder, came_with = content[: -_HASH_DIGITS // 2], content[-_HASH_DIGITS // 2 :].hex()
    return holder if any(hashed.startswith(came_with) for hashed in working) else None


@lru_cache(256)  # A signature costs as much as the rest of a call.
def _open_key(authority: bytes, purpose: bytes, text: str) -> bytes:
    return verify(authority, purpose, base64.urlsafe_b64decode(text + "=="))


def state_folder() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state") / "wakemap"


def write_private(path: Path, content: bytes, mode: int = 0o600) -> None:
    """Replaces a file durably and in one step. By default, only its owner can read it."""
    draft = path.with_name(path.name + ".new")
    with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync(path.parent)


def sync(path: Path) -> None:
    """Puts a file's content, or a folder's list of names, on disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def make_private_folder(path: Path) -> None:
    """With any missing parents, and durably."""
    if not path.is_dir():
        make_private_folder(path.parent)
        path.mkdir(0o700, exist_ok=True)
        sync(path.parent)


def write_json(path: Path, value: object) -> None:
    write_private(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n")


def read_json(path: Path, kind: type[_T], what: str, newest: int = FORMAT) -> _T:
    try:
        value = msgspec.json.decode(path.read_bytes(), type=kind)
    except OSError as error:
        raise WakemapError(f"cannot read {path} ({error.strerror}); expected {what}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise WakemapError(f"{path} is not {what}: {error}") from error
    if getattr(value, "format", newest) > newest:
        raise WakemapError(f"{path} was made by a newer wakemap; upgrade this one")
    return value
