"""Asks a fleet what it holds of a file's hours and water.

A file is refused if a fresh row lies where some file was watched, unless this ledger itself stated
that watch. A name proves nothing: a copy of the ledger has the same, and what was fed before
batches named their source has none. Where the fleet does not know of the other file yet, the rows
count twice, as does the time watched, which keeps densities right.

It is also refused if it may be the log of a live source: of any that the craft show, or of this
ledger's (see `hours`).
"""

from collections.abc import AsyncIterator, Sequence
from typing import Any

import numpy as np

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.client import ClientError, Unavailable
from wakemap.errors import WakemapError
from wakemap.feeder import hours
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.ledger import Call, History, Ledger, stated_by
from wakemap.feeder.parcel import unpacked
from wakemap.readers.reports import Mask, track_number
from wakemap.readers.sectors import Rows

_SAMPLED, _ASKED_CRAFT, _WATCHES_A_CALL, _ROWS_A_CALL = 1000, 8, 2000, 5000
NO_ROWS: dict[str, Any] = {"t": [], "x": [], "y": []}


async def refuse_if_covered(
    fleet: Fleet, ledger: Ledger, rows: Batch, is_ais: Mask, past: History, doubted: list[Call]
) -> int:
    """Another ledger may also have fed the rows that a restore took, or that are in doubt. Returns
    how many craft are out of reach of those that it asked."""
    fresh, unheard = past.fresh, 0
    if (own := fresh & hours.heard(ledger.path.parent, fleet.id, fleet.area, rows, is_ais)).any():
        raise _may_be_a_log(rows.t[own])
    lost = past.rows_in(call for call in doubted if call.watch and call in past.calls)
    for own_past in False, True:
        if len(some := np.flatnonzero((fresh | lost) & (past.unsaid == own_past))):
            every, some = some, some[_sample(rows.t[some])]
            replies = await _refuse(fleet, ledger, rows[some], is_ais[some], past, own_past)
            live = some[[row for reply in replies for row in reply.get("live", ())]]
            if len(live := live[fresh[live]]):
                raise _may_be_a_log(rows.t[live])
            unheard = min(reply.get("unheard", 0) for reply in replies)
            async for craft, rest in _among_files(fleet, rows.t, np.setdiff1d(every, some)):
                await _refuse(fleet, ledger, rows[rest], is_ais[rest], past, own_past, [craft])
    return unheard


async def _among_files(fleet: Fleet, t: Floats, some: Rows) -> AsyncIterator[tuple[str, Rows]]:
    """A sample may miss a short file. These are all the rows between the first file and the last,
    in calls, for one of each set of craft that agree on when those are."""
    asked, craft = NO_ROWS | {"sources": [], "is_live": True}, witnesses(fleet) * bool(len(some))
    polled = await fleet.poll(craft, "/v1/covered", asked) if craft else {}
    hours = {(*its.reply["filed_t"],): c for c, its in polled.items() if its.reply.get("filed_t")}
    for (first_t, last_t), one in hours.items():
        among = some[(first_t - 1 <= t[some]) & (t[some] <= last_t + 1)]
        for start in range(0, len(among), _ROWS_A_CALL):
            yield one, among[start : start + _ROWS_A_CALL]


def _may_be_a_log(t: Floats) -> WakemapError:
    first, last = np.rint([t.min(), t.max()]).astype("datetime64[s]")
    return WakemapError(
        f"a live source has given rows of the same water, from {first} to {last} UTC, so these "
        "would count twice if they are its log: leave those hours out, or give --as-new if they "
        "are other rows"
    )


async def discarded(fleet: Fleet, ledger: Ledger, calls: list[Call]) -> set[Call]:
    """Those of these batches that a `discard` has taken. The ledger notes all discards so
    far, for the batches of this run."""
    found, calls = set[Call](), [call for call in calls if call.feed]
    for start in range(0, len(calls) or 1, _WATCHES_A_CALL):
        some, places = calls[start : start + _WATCHES_A_CALL], dict[bytes, int]()
        then = [ledger.generations(call) for call in some]
        watches = [
            (
                call.token or call.feed,
                call.first_t,
                call.last_t,
                places.setdefault(its, len(places)) if its else -1,
            )
            for call, its in zip(some, then, strict=True)
        ]
        asked = {
            "sources": ledger.sources(),
            "watches": watches,
            "generations": list(map(unpacked, places)),
        }
        replies = await ask(fleet, NO_ROWS | asked)
        found |= {some[index] for reply in replies for index in reply.get("discarded", ())}
    said = (its for reply in replies for its in reply.get("generations", ()))
    ledger.note_generations(sorted({(craft, (*last,)) for craft, last in said}))
    return found


def witnesses(fleet: Fleet) -> list[str]:
    """The craft to ask. Feeders that reach nearly the same choose nearly the same."""
    return sorted(fleet.reached, key=track_number)[:_ASKED_CRAFT]


def _sample(t: Floats) -> Rows:
    """Rows that are evenly spread in number and in time, and those at both ends."""
    evenly = np.linspace(0, len(t) - 1, _SAMPLED).astype(int)
    in_time = t.searchsorted(np.linspace(t[0], t[-1], _SAMPLED))
    ends = np.geomspace(1, len(t), _SAMPLED // 4).astype(int)
    return np.unique(np.r_[evenly, in_time, ends - 1, len(t) - ends].clip(0, len(t) - 1))


async def _refuse(
    fleet: Fleet,
    ledger: Ledger,
    rows: Batch,
    is_ais: Mask,
    past: History,
    own_past: bool,
    first: Sequence[str] = (),
) -> list[dict[str, Any]]:
    """Returns the replies, unless they show a file."""
    own = {"sources": ledger.sources(), "own_past": own_past}
    replies = await ask(fleet, {"t": rows.t, "x": rows.x, "y": rows.y, "ais": is_ais} | own, first)
    covered = {row for reply in replies for row in reply["rows"]}
    who = "another account or machine" if covered else "a copy of this ledger"
    stated = stated_by([call for call in past.during if call.watch])
    for stay in (stay for reply in replies for stay in reply.get("own", ())):
        beyond = {k for k in stay["rows"] if not stated.holds(rows.t[k], rows.x[k], rows.y[k])}
        if beyond - covered and not ledger.has_stated(stay):
            covered |= beyond
    if covered:
        first, last = np.rint(rows.t[[min(covered), max(covered)]]).astype("datetime64[s]")
        raise WakemapError(
            f"{who} has fed a file of the same water, from {first} to {last} UTC, so these rows "
            "may count twice: feed this file there, or give --as-new if they are other rows"
        )
    return replies


async def ask(
    fleet: Fleet, body: dict[str, Any], first: Sequence[str] = ()
) -> list[dict[str, Any]]:
    for craft in first or witnesses(fleet), fleet.target.craft:
        polled = list((await fleet.poll(craft, "/v1/covered", body)).values())
        if replies := [attempt.reply for attempt in polled if attempt.status == 200]:
            return replies
    failure = ClientError if all(a.status in (403, 404) for a in polled) else Unavailable
    raise failure(f"cannot learn whether these rows were fed before. {polled[0].error}")
