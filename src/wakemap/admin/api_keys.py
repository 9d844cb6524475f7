"""Makes and drops the fleet's API keys, and finds them again for a restored folder."""

import base64
import hmac
import secrets
import time
from collections.abc import Iterator, Mapping, Sequence
from statistics import median_high

from wakemap import credentials
from wakemap.admin.fleet_file import KEY_KINDS, Secrets
from wakemap.errors import WakemapError
from wakemap.roster import Making, Roster


def derived(signing_key: bytes, kind: str, salt: str) -> str:
    secret = hmac.digest(signing_key, f"{kind} key {salt}".encode(), "sha256")
    return f"{kind}-{base64.urlsafe_b64encode(secret[:24]).decode()}"


def _candidates(
    signing_key: bytes, kind: str, makings: Mapping[str, Making], version: int
) -> Iterator[str]:
    """A fleet's first key, and any made up to release 0.7.0, has its roster's version as a salt."""
    for salt in (*map(str, range(1, version + 1)), *(its.salt for its in makings.values())):
        yield derived(signing_key, kind, salt)


def _making(
    working: Sequence[Making], revoked_before_ms: int, clocks_ahead_s: Sequence[float]
) -> Making:
    """Of a key that is newer than all that this folder knows of, whatever any clock says.

    Against the keys of other copies only its date counts, so the craft's clocks vote on that.
    They can only make it later: a clock that has lost its time is behind.
    """
    known_ms = max([revoked_before_ms, *(its.ms for its in working)])
    ahead_s = max(median_high([0, *clocks_ahead_s]), 0)
    ms = max(int(1000 * (time.time() + ahead_s)), known_ms + 1)
    return Making(ms, secrets.token_hex(8), tuple(its.salt for its in _unsurpassed(working)))


def _unsurpassed(working: Sequence[Making]) -> list[Making]:
    """Those that no other was made to replace. Of two, only clocks tell which is the newer."""
    replaced = {salt for its in working for salt in its.after}
    return [its for its in working if its.salt not in replaced]


def _makings(held: Secrets, kind: str) -> list[Making]:
    return list(filter(None, map(held.makings.get, held.hashes(kind))))


def add(held: Secrets, kind: str, clocks_ahead_s: Sequence[float]) -> None:
    held.changed()
    revoked_before_ms = held.revoked_before_ms.get(kind, 0)
    making = _making(_makings(held, kind), revoked_before_ms, clocks_ahead_s)
    held.keys[kind].append(key := derived(held.signing_key, kind, making.salt))
    held.new_keys |= {hashed := credentials.key_hash(key)}
    held.makings[hashed], held.made_here[kind] = making, making.salt


def drop_old(held: Secrets, kind: str) -> None:
    *older, newest = held.hashes(kind)
    passed_over = _unsurpassed(_makings(held, kind))[:-1]
    salt = held.made_here.get(kind, "")
    own = credentials.key_hash(derived(held.signing_key, kind, salt))
    is_revoked_unseen = salt and own not in {*older, newest, *held.dropped_keys}
    if is_revoked_unseen or any(its.salt == salt for its in passed_over):
        raise WakemapError(
            f"this folder and another copy of it have each made a new {kind} key, and either"
            f" may be the one in use. Run `wakemap keys --new {kind}`, hand that key out, and"
            " then drop the old ones"
        )
    old = set(older)
    if newest in held.makings:
        held.revoked_before_ms[kind] = held.makings[newest].ms
    held.makings = {key: its for key, its in held.makings.items() if key not in old}
    held.new_keys, held.dropped_keys = held.new_keys - old, held.dropped_keys | old
    held.keys[kind], held.lost_keys[kind] = held.keys[kind][-1:], []
    held.changed()


def take_in(held: Secrets, joined: Roster, clocks_ahead_s: Sequence[float]) -> None:
    """The keys of a roster that is joined from this folder's and another copy's."""
    held.new_keys, held.dropped_keys = joined.new_keys, joined.dropped_keys
    held.makings, held.revoked_before_ms = joined.makings or {}, joined.revoked_before_ms or {}
    working = joined.sensor_key_hashes, joined.operator_key_hashes
    if working == tuple(map(held.hashes, KEY_KINDS)):
        return
    for kind, hashes in zip(KEY_KINDS, working, strict=True):
        made = _candidates(held.signing_key, kind, held.makings, held.version)
        known = {credentials.key_hash(key): key for key in (*held.keys[kind], *made)}
        held.keys[kind] = [known[each] for each in hashes if each in known]
        held.lost_keys[kind] = [each for each in hashes if each not in known]
        # Release 0.2.0 drew keys at random, and up to 0.7.0 two copies could drop them all.
        if not hashes or hashes[-1] not in known:
            add(held, kind, clocks_ahead_s)


def revoke_unnamed(held: Secrets) -> None:
    """Releases before 0.6.0 did not name those that they dropped, so all without a date go.
    Only a folder that has caught up with most craft may do this, or it would date a dropped
    key. The date is the roster's version, so that a newer copy's prevails."""
    for kind in sorted({*KEY_KINDS} - held.revoked_before_ms.keys()):
        working = held.hashes(kind)
        first = credentials.key_hash(derived(held.signing_key, kind, "1"))
        if first not in {*working, *held.dropped_keys}:
            for ms, key in enumerate(working, held.version):
                held.makings.setdefault(key, Making(ms, f"early {ms}"))
            held.new_keys = held.new_keys.union(working)
            held.revoked_before_ms[kind] = held.version
            held.changed()
