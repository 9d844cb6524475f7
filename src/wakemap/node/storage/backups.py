"""A backup's file, and how it becomes a data folder.

    title | salt | its member's certificate, and parts, each after its length | an empty part

The parts are `About`, and then the records of the ledger, the checkpoint and the shelf, the tallies
and the events. They keep their format, so the craft migrates them as it does any old folder. Each
part is encrypted under a secret that only its member and the fleet's authority share: a ledger has
recent rows and a radio's keys. Release 0.9.0 wrote no certificate, and used the bundles' secret.
"""

import hmac
import os
import shutil
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing
from itertools import chain
from pathlib import Path
from typing import BinaryIO

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from msgspec import Raw, Struct, msgpack

from wakemap.credentials import (
    Bundle,
    make_private_folder,
    public_key,
    shared_secret,
    sync,
    write_private,
)
from wakemap.errors import WakemapError
from wakemap.history.archive import Archive
from wakemap.node.past import event_log
from wakemap.node.storage import database
from wakemap.node.storage.shelf import ShelfFile
from wakemap.node.storage.store import FORMAT, RESTORED
from wakemap.replication import Whole

_TITLE = b"wakemap backup\n"
_SALT_BYTES, _LENGTH_BYTES, _TAG_BYTES = 16, 4, 16
_DRAFT = "restoring"
_DATA = "ledger", "checkpoint", "shelf", "history", "events"
"""How the names of a data folder's files begin."""


class About(Struct):
    format: int
    craft: int
    t: float


class _Part(Struct, omit_defaults=True):
    records: dict[str, bytes] = {}
    whole: Raw = Raw()
    shelf: dict[bytes, bytes] = {}
    tallies: list[bytes] = []
    events: bytes = b""


def _cipher(secret: bytes, salt: bytes) -> ChaCha20Poly1305:
    return ChaCha20Poly1305(hmac.digest(secret, _TITLE + salt, "sha256"))


def packed(
    bundle: Bundle,
    t: float,
    records: Mapping[str, bytes],
    wholes: Iterable[Whole],
    shelf: ShelfFile,
    tallies: Iterable[list[bytes]] = (),
    events: bytes = b"",
) -> Iterator[bytes]:
    """The shelf and the tallies come last: records leave the ledger only once they are there."""
    secret = shared_secret(bundle.private_key, bundle.authority)
    cipher = _cipher(secret, salt := os.urandom(_SALT_BYTES))
    parts = chain(
        [About(FORMAT, bundle.craft, t)],
        (_Part(records={key: value}) for key, value in records.items()),
        (_Part(whole=Raw(msgpack.encode(whole))) for whole in wholes),
        (_Part(shelf=values) for values in shelf.contents()),
        (_Part(tallies=some) for some in tallies),
        [_Part(events=events)] * bool(events),
    )
    yield _TITLE + salt + len(bundle.certificate).to_bytes(_LENGTH_BYTES) + bundle.certificate
    for number, part in enumerate(chain(map(msgpack.encode, parts), [b""])):
        sealed = cipher.encrypt(number.to_bytes(12), part, None)
        yield len(sealed).to_bytes(_LENGTH_BYTES) + sealed


def sealed_parts(file: BinaryIO) -> Iterator[bytes]:
    """After the salt. Raises unless the file is a backup, and has its end."""
    if file.read(len(_TITLE)) != _TITLE:
        raise WakemapError(f"{file.name} is not a file that `wakemap backup` has made")
    yield file.read(_SALT_BYTES)
    size, length = os.fstat(file.fileno()).st_size, 0
    while length != _TAG_BYTES:
        length = int.from_bytes(file.read(_LENGTH_BYTES))
        if not 0 < length <= size - file.tell():
            raise WakemapError(f"{file.name} is cut short, or damaged; use another backup")
        yield file.read(length)


def _check_member(path: str, craft: int, bundle: Bundle) -> None:
    if craft != bundle.craft:
        its, own = map(bundle.open_roster(bundle.roster).name, (craft, bundle.craft))
        raise WakemapError(f"{path} is a backup of {its}, but the bundle is {own}'s")


def _secret(path: str, certificate: bytes, bundle: Bundle, signing_key: bytes) -> bytes | None:
    """None if that is no certificate of this fleet."""
    try:
        craft, key = bundle.open_certificate(certificate)
    except ValueError:
        return None
    _check_member(path, craft, bundle)
    if key == public_key(bundle.private_key):
        return shared_secret(bundle.private_key, bundle.authority)
    if not signing_key:
        name = bundle.open_roster(bundle.roster).name(craft)
        raise WakemapError(
            f"{path} was made under another key of {name}, so only the fleet's folder opens it. Run"
            f" there `wakemap restore FILE --bundle bundles/{name} --data data/{name}`, pack"
            " the craft, and install that without --backup"
        )
    return shared_secret(signing_key, key)


def _opened(file: BinaryIO, bundle: Bundle, signing_key: bytes) -> Iterator[bytes]:
    salt, first = next(sealed := sealed_parts(file)), next(sealed)
    secret = _secret(file.name, first, bundle, signing_key)
    cipher = _cipher(secret or bundle.token_secret, salt)
    for number, part in enumerate(sealed if secret else chain([first], sealed)):
        try:
            yield cipher.decrypt(number.to_bytes(12), part, None)
        except InvalidTag:
            why = "damaged; use another backup" if number else "of another fleet, or is damaged"
            raise WakemapError(f"{file.name} is {why}") from None


def data_in(folder: Path) -> list[str]:
    """The names of the files there that hold any of a craft's data."""
    files = (path for path in folder.glob("*") if path.is_file() and path.stat().st_size)
    return sorted(path.name for path in files if path.name.partition(".")[0] in _DATA)


def restore(path: Path, bundle: Bundle, folder: Path, signing_key: bytes = b"") -> About:
    """Into a folder that has no data. The ledger comes last, so a crash leaves only a lost disk."""
    if held := data_in(folder):
        raise WakemapError(
            f"{folder} has a craft's data ({', '.join(held)}), which may be newer than the backup."
            " A craft that starts on it fetches what it lacks. To restore all the same, stop the"
            " craft and move that data away"
        )
    with open(path, "rb") as file:
        about = msgpack.decode(next(parts := _opened(file, bundle, signing_key)), type=About)
        if about.format > FORMAT:
            raise WakemapError(f"{path} was made by a newer wakemap; upgrade this one")
        _check_member(file.name, about.craft, bundle)
        was_there = folder.exists()
        shutil.rmtree(draft := folder / _DRAFT, ignore_errors=True)
        make_private_folder(draft)
        try:
            _unpack(filter(None, parts), about.format, f"{bundle.fleet}/{bundle.craft}", draft)
        except BaseException:
            shutil.rmtree(draft if was_there else folder)
            raise
    write_private(folder / RESTORED, b"")
    for each in sorted(draft.iterdir(), key=lambda each: each.name == database.NAME):
        each.replace(folder / each.name)
    draft.rmdir()
    sync(folder)
    return about


def _unpack(parts: Iterable[bytes], format_: int, holder: str, folder: Path) -> None:
    records, wholes = dict[str, bytes](), list[Raw]()
    with closing(ShelfFile(folder)) as shelf, closing(Archive(folder)) as archive:
        for part in map(msgpack.Decoder(_Part).decode, parts):
            records |= part.records
            wholes += [part.whole] if part.whole else []
            if part.tallies:
                archive.add(part.tallies)
            if part.events:
                write_private(folder / event_log.NAME, part.events)
            if part.shelf:
                shelf.write(part.shelf)
                if any(shelf.get(key) != value for key, value in part.shelf.items()):
                    raise WakemapError(f"cannot write to {folder.parent}; is its disk nearly full?")
    write_private(folder / "checkpoint", database.checked((format_, holder, wholes)))
    database.write_whole(folder / database.NAME, format_, holder, records)
