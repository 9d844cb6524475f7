"""Makes API keys, and finds them again for a folder that was restored from before them."""

import base64
import hmac
import secrets
import time
from collections.abc import Iterator, Mapping, Sequence
from statistics import median_high

from wakemap.roster import Making


def derived(signing_key: bytes, kind: str, salt: str) -> str:
    secret = hmac.digest(signing_key, f"{kind} key {salt}".encode(), "sha256")
    return f"{kind}-{base64.urlsafe_b64encode(secret[:24]).decode()}"


def candidates(
    signing_key: bytes, kind: str, makings: Mapping[str, Making], version: int
) -> Iterator[str]:
    """A fleet's first key, and any made up to release 0.7.0, has its roster's version as a salt."""
    for salt in (*map(str, range(1, version + 1)), *(its.salt for its in makings.values())):
        yield derived(signing_key, kind, salt)


def making(
    working: Sequence[Making], revoked_before_ms: int, clocks_ahead_s: Sequence[float]
) -> Making:
    """Of a key that is newer than all that this folder knows of, whatever any clock says.

    Against the keys of other copies only its date counts, so the craft's clocks vote on that.
    They can only make it later: a clock that has lost its time is behind.
    """
    known_ms = max([revoked_before_ms, *(its.ms for its in working)])
    ahead_s = max(median_high([0, *clocks_ahead_s]), 0)
    ms = max(int(1000 * (time.time() + ahead_s)), known_ms + 1)
    return Making(ms, secrets.token_hex(8), tuple(its.salt for its in unsurpassed(working)))


def unsurpassed(working: Sequence[Making]) -> list[Making]:
    """Those that no other was made to replace. Of two, only clocks tell which is the newer."""
    replaced = {salt for its in working for salt in its.after}
    return [its for its in working if its.salt not in replaced]
