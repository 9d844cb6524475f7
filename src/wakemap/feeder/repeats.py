"""Finds the rows that a pipe has saved before, or that a pipe gives after a file has saved them.

A download may be slow, and `tail -n +1 -f` begins anew at each start.

1. A row is *known* only if the fleet says now that it counts a batch that holds it, or this feeder
   is itself carrying such a batch. In any doubt it is sent.
2. A sensor that has saved any of a run's rows is its *kin*. The hours and water that it stated are
   not stated again, unless they were discarded.
3. Recordings of AIS with no vessel in common are kin too, at the craft that both reach.
   Rows in water that kin has stated go to the same craft, so that a discard takes both.
4. Their other rows are set aside where another ledger has fed a file (see `coverage`).
5. Live feeds that run together share their water out instead (see `ownership`).
"""

import asyncio
import os
import re
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass, field, replace
from functools import cache
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

import msgspec
import numpy as np
import shapely

from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import SQUARE_M, Batch, Watch
from wakemap.client import body_of, repeat
from wakemap.errors import WakemapError
from wakemap.feeder import coverage, shapes
from wakemap.feeder.fleet import TIMEOUT_S, Fleet
from wakemap.feeder.outbox import explained
from wakemap.feeder.parcel import Parcel, encoded, unpacked
from wakemap.feeder.receipts import VESSELS, Receipts, Sent
from wakemap.feeder.watches import Stated, Stretch
from wakemap.readers._mixing import Keys
from wakemap.readers.reports import Mask

FED_ELSEWHERE = "in hours and water that another account or machine has fed"
_JITTER_S = 10.0
"""Between the ends of a live sensor's watches, by its source's clock."""
_THINNED_S = 600.0
_SOURCE = re.compile(r"file [0-9a-f]{1,16} (ais|radar) \d+")
_COLUMNS = "t", "x", "y", "vx", "vy", "track"
_WATER = "polygon", "squares", "x", "y", "range_m"


class Found(NamedTuple):
    known: Mask
    kin: list[Sent]
    """The batches whose watches stand."""


@dataclass(slots=True)
class Repeats:
    fleet: Fleet
    folder: Path
    notes: dict[str, str]
    run: str = ""
    """The name of a pipe's backlog. A file has none."""
    as_new: bool = False
    again: bool = False
    elsewhere: int = 0
    """The rows that the last `sift` skipped by rule 4."""
    _kin: set[tuple[str, str]] = field(default_factory=set)
    _known_t: dict[float, float] = field(default_factory=dict)
    """Of each vessel's last known row, lately."""
    _heard_t: dict[int, float] = field(default_factory=dict)
    """Of each vessel's last batch in its own recording of AIS, lately."""
    _gaps_s: list[float] = field(default_factory=list)

    async def piped(self, first_t: float, last_t: float) -> list[Sent]:
        receipts = Receipts(self.folder, self.fleet.id)
        hours = first_t - _THINNED_S, last_t + _THINNED_S
        return await self._read(lambda: receipts.during(*hours, self.run))

    async def find(
        self,
        names: Keys,
        telling: Mask,
        saved: list[Sent],
        carried: Sequence[Sent],
        vessels: set[int],
    ) -> Found:
        """Only the `telling` rows show kin, and the `vessels` of recorded AIS. Raises `Unavailable`
        if no craft can tell now."""
        ordered = np.sort(names[telling])
        holders = {its for its in (*saved, *carried) if _has_any(ordered, its.names)}
        likely = self._kin | {its.sensor for its in holders}
        apart = _of_other_vessels([*saved, *carried], vessels)
        apart = {its for its in apart if its.craft in self.fleet.reached}
        saved = [its for its in saved if (its.sensor in likely or its in apart) and its.token]
        counted = await coverage.counted(self.fleet, {its.token or "" for its in saved})
        saved = [its for its in saved if its.token in counted]
        self._kin |= {its.sensor for its in holders.intersection([*saved, *carried])}
        kin = [its for its in (*saved, *carried) if its.sensor in self._kin or its in apart]
        known = np.isin(names, np.concatenate([names[:0], *(its.names for its in kin)]))
        sends = self.again or not (known.all() and len(known))
        gone = await coverage.unwatched(self.fleet, saved) if sends else set()
        return Found(known, [its for its in kin if its not in gone])

    async def sift(
        self, parcels: list[Parcel], carried: Sequence[Sent], is_running: Callable[[str], bool]
    ) -> list[Parcel]:
        """What is left to send of a pipe's next batches."""
        if not (own := [Sent.of(self.run, parcel) for parcel in parcels]):
            return []
        hours = min(its.first_t for its in own), max(its.last_t for its in own)
        saved = await self.piped(*hours)
        if all("age_s" in its.watch for its in own):
            running = set(filter(is_running, {its.run for its in saved}))
            saved = [its for its in saved if its.run not in running]
        names = np.concatenate([its.names for its in own])
        saved += await self._filed(hours[0] - _THINNED_S, hours[1] + _THINNED_S, np.sort(names))
        self._heard_t |= {v: it.last_t for it in own if it.is_recorded_ais for v in it.vessels}
        self._heard_t = {v: t for v, t in self._heard_t.items() if t > hours[0] - _THINNED_S}
        vessels = {*self._heard_t} if any(its.is_recorded_ais for its in own) else set()
        telling = np.concatenate(list(map(_telling, parcels)))
        known, kin = await self.find(names, telling, saved, carried, vessels)
        elsewhere = await self._fed_elsewhere(parcels, own, ~known)
        self.elsewhere = int(elsewhere.sum())
        stated, left = cache(lambda is_ais: Stated(stretches(kin, is_ais))), list[Parcel]()
        watchers = Watchers(kin)
        for parcel, its in zip(parcels, own, strict=True):
            fresh, known = ~known[: len(parcel)], known[len(parcel) :]
            skipped, elsewhere = elsewhere[: len(parcel)], elsewhere[len(parcel) :]
            if skipped.any():
                parcel, fresh = _without(parcel, skipped), fresh[~skipped]
                if not fresh.any():
                    continue
            if fresh.all() and not any(_overlap(its, other) for other in kin):
                left.append(parcel)
                continue
            self._known_t = {k: t for k, t in self._known_t.items() if t > its.first_t - _THINNED_S}
            self._unweigh(parcel.body, fresh, stated(its.watch["ais"]) if fresh.any() else None)
            if fresh.any():
                craft = watchers.of(parcel.body)
                for name in sorted({*craft[fresh]}):
                    left.append(
                        replace(_only(parcel, fresh & (craft == name), seconds=0), craft=name)
                    )
                left += _unstated(parcel, stated(its.watch["ais"]))
        return left

    async def _fed_elsewhere(self, parcels: list[Parcel], own: list[Sent], fresh: Mask) -> Mask:
        is_recorded = [its.is_recorded_ais for its in own]
        found: Mask = fresh & np.repeat(is_recorded, [*map(len, parcels)]) & (not self.as_new)
        if found.any():
            query = "SELECT DISTINCT source FROM batches WHERE source GLOB 'file * * *'"
            sources = [name for (name,) in await self._of_ledger(query) if _SOURCE.fullmatch(name)]
            rows = {
                name: np.hstack([its.body[name] for its in parcels])[found] for name in _COLUMNS
            }
            found[found] = theirs = await coverage.fed_by_others(self.fleet, rows, sources)
            if theirs.any():
                await asyncio.to_thread(self._set_aside, np.transpose([*rows.values()])[theirs])
        return found

    def _set_aside(self, rows: Floats) -> None:
        """A pipe may not be able to give them again. A ledger knows a row by its degrees."""
        path = (self.folder / self.run.replace("live", "skipped")).with_suffix(".csv")
        rows[:, -1] %= VESSELS
        rows[:, 1], rows[:, 2] = self.fleet.area.to_lonlat(rows[:, 1], rows[:, 2])
        with explained(path), path.open("a") as file:
            header = "" if file.tell() else "t,lon,lat,vx,vy,mmsi"
            np.savetxt(file, rows, "%.3f,%.13f,%.13f,%.3f,%.3f,%d", header=header, comments="")
            file.flush()
            os.fsync(file)
        self.notes[path.name] = f"Rows {FED_ELSEWHERE} are not sent, but written to {path}."

    def _unweigh(self, body: dict[str, Any], fresh: Mask, stated: Stated | None) -> None:
        """A known row stands for its vessel's time in the stated water, for their usual gap."""
        for row in np.argsort(body["t"]) if "seconds" in body else ():
            track, t = body["track"][row], body["t"][row]
            gap_s = t - self._known_t.get(track, -np.inf)
            if not fresh[row]:
                self._known_t[track] = t
                if 0 < gap_s <= _THINNED_S:
                    self._gaps_s = [*self._gaps_s[-30:], gap_s]
            elif gap_s < median(self._gaps_s or [_THINNED_S]) and stated:
                body["seconds"][row] *= not stated.holds(t, body["x"][row], body["y"][row])

    async def _filed(self, first_t: float, last_t: float, ordered: Keys) -> list[Sent]:
        """A call that a killed feeder left in doubt is asked about. Its number may meanwhile have
        gone to another batch, but the ledger says so first."""
        query = """SELECT id, craft, api, feed, number, token, columns FROM batches
            WHERE last_t >= ? AND first_t <= ? AND state IN ('sent', 'saved')
            AND watch IS NOT NULL AND columns IS NOT NULL"""

        async def ask(craft: str, api: str, feed: str, number: int) -> str | None:
            said = await repeat(self.fleet.endpoint(craft, api), {}, feed, number, TIMEOUT_S)
            return said.token if said.state == "saved" else None

        found = {
            call[:5]: Sent.of("", Parcel(call[1], unpacked(call[6]), token=call[5]))
            for call in await self._of_ledger(query, first_t, last_t)
        }
        if doubted := [
            c for c, it in found.items() if not it.token and _has_any(ordered, it.names)
        ]:
            tokens = await asyncio.gather(*(ask(*call[1:]) for call in doubted))
            still = {call[:5] for call in await self._of_ledger(query, first_t, last_t)}
            for call, token in zip(doubted, tokens, strict=True):
                found[call].token = token if call in still else None
        return list(found.values())

    async def _of_ledger(self, query: str, *values: float) -> list[tuple[Any, ...]]:
        def read() -> list[tuple[Any, ...]]:
            if not (path := self.folder / f"feed-{self.fleet.id}.sqlite").exists():
                return []
            with explained(path), closing(sqlite3.connect(path, timeout=10)) as db:
                has_bodies = db.execute("PRAGMA user_version").fetchone()[0] >= 3
                return db.execute(query, values).fetchall() if has_bodies else []

        return await self._read(read)

    async def _read(self, records: Callable[[], list[Any]]) -> list[Any]:
        """A record that cannot be read refuses a file, but stops no live source."""
        try:
            return await asyncio.to_thread(records)
        except WakemapError as error:
            if not (self.run or self.again):
                raise
            self.notes["repeats"] = f"Rows that were fed before may count twice: {error}"
            return []


class Watchers:
    """The craft at which some batches stated their hours and water."""

    def __init__(self, batches: list[Sent]) -> None:
        self._batches = [its for its in batches if its.watch.get("seconds")]
        self._hours = np.reshape([(its.first_t, its.last_t) for its in self._batches], (-1, 2))
        self._water = cache(lambda its: stretches([its], its.watch["ais"])[0].water)

    def of(self, body: dict[str, Any]) -> np.ndarray:
        """For each of its rows. Empty where there is none."""
        t, x, y = (np.asarray(body[name], float) for name in "txy")
        craft, (from_t, until_t) = np.full(len(t), "", object), self._hours.T
        for at in np.flatnonzero((from_t <= t.max(initial=0)) & (t.min(initial=np.inf) <= until_t)):
            if (its := self._batches[at]).watch["ais"] == body["watch"]["ais"]:
                then = (its.first_t <= t) & (t <= its.last_t)
                craft[then & shapely.contains_xy(self._water(its), x, y)] = its.craft
        return craft


def stretches(batches: Iterable[Sent], is_ais: bool) -> list[Stretch]:
    """What those of one kind of sensor have stated."""
    found: list[Stretch] = []
    watches = (its.watch for its in batches if its.watch.get("ais") == is_ais)
    water_of = cache(_water)
    for watch in sorted(watches, key=lambda watch: watch["t"]):
        if not watch["seconds"]:
            continue
        water = water_of(encoded({name: watch[name] for name in _WATER if name in watch}))
        from_t = watch["t"] - watch["seconds"]
        if found and "age_s" in watch and 0 < from_t - found[-1].until_t < _JITTER_S:
            from_t = found[-1].until_t
        found.append(Stretch(from_t, watch["t"], water))
    return found


def _water(said: bytes) -> shapely.Geometry:
    water = msgspec.msgpack.decode(said)
    if corners := water.get("polygon"):
        return shapely.Polygon(zip(corners["x"], corners["y"], strict=True))
    if squares := water.get("squares"):
        x, y = SQUARE_M * np.array([squares["column"], squares["row"]])
        return shapely.union_all(shapely.box(x, y, x + SQUARE_M, y + SQUARE_M)).simplify(0)
    return shapely.Point(water["x"], water["y"]).buffer(water["range_m"], quad_segs=6)


def _has_any(ordered: Keys, names: Keys) -> bool:
    return bool(
        len(ordered) and (ordered[ordered.searchsorted(names) % len(ordered)] == names).any()
    )


def _overlap(one: Sent, other: Sent) -> bool:
    is_alike = one.watch["ais"] == other.watch.get("ais")
    return is_alike and min(one.last_t, other.last_t) - max(one.first_t, other.first_t) > 0.01


def _of_other_vessels(batches: list[Sent], vessels: set[int]) -> set[Sent]:
    recorded = [its for its in batches if its.is_recorded_ais and vessels]
    alike = {its.sensor for its in batches if not vessels.isdisjoint(its.vessels)}
    alike |= {its.sensor for its in recorded if len(its.names) and not its.vessels}
    return {its for its in recorded if its.sensor not in alike}


def _without(parcel: Parcel, skipped: Mask) -> Parcel:
    """Its watch loses the time before or after the other rows that the skipped ones stood for."""
    watch, t = parcel.body["watch"], parcel.body["t"]
    first_t, last_t = t[~skipped].min(initial=np.inf), t[~skipped].max(initial=0)
    from_t = float(t[skipped & (t < first_t)].max(initial=watch["t"] - watch["seconds"]))
    until_t = float(last_t if t.max() > last_t else watch["t"])
    return _only(parcel, ~skipped, t=until_t, seconds=max(until_t - from_t, 0))


def _only(parcel: Parcel, some: Mask, **watched: float) -> Parcel:
    body = parcel.body
    rows = {name: its[some] for name, its in body.items() if isinstance(its, np.ndarray)}
    return replace(parcel, body=body | rows | {"watch": body["watch"] | watched})


def _telling(parcel: Parcel) -> Mask:
    """A live source's clock may begin anew at each boot, and a moored vessel's rows with it."""
    moves = np.hypot(parcel.body["vx"], parcel.body["vy"]) >= KNOT_M_S
    return np.logical_or(moves, "age_s" not in parcel.body["watch"])


def _unstated(parcel: Parcel, stated: Stated) -> Iterator[Parcel]:
    """Its hours and water that are new."""
    body, watch = parcel.body, parcel.body["watch"]
    for whole in stretches([Sent.of("", parcel)], watch["ais"]):
        for from_t, until_t, new, *_ in stated.unstated(whole):
            age_s = watch["age_s"] + watch["t"] - until_t if "age_s" in watch else None
            for part in shapes.polygons(new):
                said = Watch(until_t, until_t - from_t, part, watch["source"], watch["ais"], age_s)
                yield Parcel("", body_of(Batch.empty(said)) | {"heard": body["heard"]})
