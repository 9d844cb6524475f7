"""How the administrator proves each call, without sending any secret.

The craft gives out a *challenge*, and the authority signs that together with the call's decree. The
proof holds for that decree, at that boot of that craft, once, and for a minute.
"""

import hashlib
import hmac
import secrets
import struct
from collections.abc import Callable

from msgspec import msgpack

from wakemap import credentials
from wakemap.node.inputs import Decree

ASKING = "challenge"
"""In place of a key, it asks for one."""
PROTOCOL = "wakemap-command"
"""The commands offer this in their TLS hello, so that a radio with a duty can serve them first."""
HELD_HEADER = "Wakemap-Roster"
"""The `fingerprint` of the roster that the caller has. A craft does not send that one again."""
_PURPOSE, _LIFE_S = b"call", 60.0
_HEAD = struct.Struct("!Hd8s")  # The craft, its uptime, and a nonce.
_HASH_BYTES = 32


def _digest(decree: Decree | None) -> bytes:
    return hashlib.sha256(msgpack.encode(decree)).digest()


def fingerprint(signed_roster: bytes) -> str:
    return hashlib.sha256(signed_roster).hexdigest()[:32]


def giver(challenge: bytes) -> int:
    return int.from_bytes(challenge[:2])


def prove(signing_key: bytes, challenge: bytes, decree: Decree | None) -> str:
    """The key for one call. Without a decree, that call reads the roster or a pattern."""
    return credentials.sign(signing_key, _PURPOSE, _digest(decree) + challenge).hex()


class Challenges:
    def __init__(self, authority: bytes, craft: int, uptime: Callable[[], float]) -> None:
        self._authority, self._craft, self._uptime = authority, craft, uptime
        self._secret = secrets.token_bytes(32)
        self._spent: dict[bytes, float] = {}
        """With the times at which they lapse. Only the authority can make it grow."""

    def give(self) -> bytes:
        return self._sealed(_HEAD.pack(self._craft, self._uptime(), secrets.token_bytes(8)))

    def _sealed(self, head: bytes) -> bytes:
        return head + hmac.digest(self._secret, head, "sha256")

    def spend(self, proof: str) -> Callable[[Decree | None], bool] | None:
        """If it is the authority's, and fresh: a test of whether a decree is the one it signs."""
        try:
            signed = credentials.verify(self._authority, _PURPOSE, bytes.fromhex(proof))
        except ValueError:
            return None
        digest, challenge = signed[:_HASH_BYTES], signed[_HASH_BYTES:]
        if not hmac.compare_digest(challenge, self._sealed(challenge[: _HEAD.size])):
            return None
        now, lapses_at = self._uptime(), _HEAD.unpack_from(challenge)[1] + _LIFE_S
        self._spent = {each: at for each, at in self._spent.items() if at >= now}
        if lapses_at < now or challenge in self._spent:
            return None
        self._spent[challenge] = lapses_at
        return lambda decree: _digest(decree) == digest
