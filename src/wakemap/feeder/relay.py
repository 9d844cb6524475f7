"""Takes a live source's reports to the fleet: into a backlog, past a lookout, and into batches.

The backlog is read only as fast as batches are saved, so a slow link or disk gets fewer and fuller
ones. They all go to the first craft given that can save.
"""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager, AsyncExitStack, ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

import aiohttp
from msgspec import structs

from wakemap.batch import MAX_ROWS
from wakemap.client import Attempt, ClientError, Target
from wakemap.feeder import next_calls
from wakemap.feeder.ages import uptime_s
from wakemap.feeder.backlog import Backlog, Label
from wakemap.feeder.courier import Courier, Tally
from wakemap.feeder.discards import Discards, recall
from wakemap.feeder.doubted import Doubted
from wakemap.feeder.fleet import Fleet, Replaced
from wakemap.feeder.lookout import Lookout
from wakemap.feeder.memo import Memo, machine
from wakemap.feeder.next_calls import TRUSTED_S, BacklogTurn, Call, Calls, Overtaken, Stranded
from wakemap.feeder.owners import Owners
from wakemap.feeder.parcel import Parcel
from wakemap.feeder.recorder import Recorder
from wakemap.feeder.repeats import Repeats, lasting
from wakemap.feeder.sieve import Sieve
from wakemap.feeder.stop import Stop
from wakemap.readers import _locks, ports
from wakemap.readers.live import LiveSource
from wakemap.readers.reports import track_number

_MOST_TWINS = 256
_FEW_BATCHES = 2
"""With so many on their way, no more of the backlog is read."""
_FORMER_S = 600.0
"""By then its last run's claims have lapsed. One that still stands is a clone's."""
_ASK_EVERY_S, _LAST_WORD_S, _INHERIT_EVERY_S = 2.0, 3.0, 30.0
_MOST_DOUBTED = 16
"""Claims at one craft. One that opens feeds and saves nothing would get ever more."""
IN_A_COPY = "in an old copy of a backlog"


def _command(label: Label) -> int:
    return track_number(ascii([label.url, *sorted(label.apis), label.twin]))


class Relay:
    def __init__(
        self,
        http: aiohttp.ClientSession,
        target: Target,
        source: LiveSource,
        tally: Tally,
        folder: Path,
        range_m: float | None,
        as_new: bool = False,
        again: bool = False,
    ) -> None:
        """With `as_new`, it does not ask whether old rows were fed before. With `again`, it also
        sends those that its source has given before."""
        self._sends_all, self._again = as_new or again, again
        self._http, self._target, self._source, self._tally = http, target, source, tally
        self._folder = folder
        source.detach()
        apis = frozenset(target.apis)
        self._machine, self._began_s = machine(), time.monotonic()
        self._holder = f"{track_number(ascii([self._machine, folder.resolve()])):x}"
        self._label = Label(source.url, apis, range_m=range_m)
        self._turns: dict[Backlog, BacklogTurn] = {}
        self._lookouts: dict[Backlog, Lookout] = {}
        self._claiming: dict[asyncio.Task[None], tuple[Backlog, str]] = {}
        self._like: Parcel | None = None
        """A batch of its own backlog, from which claims are made."""
        self._ask_now, self._remembering = asyncio.Event(), asyncio.Lock()
        self._moved_s, self._settled = time.monotonic(), 0
        """When a row was last settled, or none was waiting; and how many were settled by then."""

    @property
    def track_breaks(self) -> int:
        return sum(lookout.tracker.breaks for lookout in self._lookouts.values())

    async def run(
        self, stop: Stop, on_tick: Callable[[], Any], receiving: AbstractAsyncContextManager[None]
    ) -> None:
        """Delivers until `stop` is set. What is then not saved stays on disk. It begins `receiving`
        once a backlog can take the rows."""
        async with AsyncExitStack() as held:
            self._beginning = [partial(held.enter_async_context, receiving)]
            self._repeats = Repeats(self._folder, lasting(self._label.url), held)
            if self._repeats and not self._again:
                self._source.take_old_reports()
            for twin in range(_MOST_TWINS * self._source.is_pipe):
                if lock := _locks.take(self._name(self._label), str(twin)):
                    held.enter_context(lock)
                    self._label = structs.replace(self._label, twin=twin)
                    break
            Backlog.heed_restored(self._folder)
            self._memo_path = self._folder / f"{_command(self._label):x}.memo"
            self._memo = Memo.read(self._memo_path)
            self._source.fleet, self._former = self._memo.fleet, self._memo.name
            self._label = structs.replace(self._label, met=self._memo.fleet)
            await self._run_for_each_fleet(stop, on_tick)
            if self._source.is_pipe:  # Its writer may rely on the exit, and a tally may miss rows.
                left = await asyncio.to_thread(Backlog.rows_left, self._folder, self._heir)
                self._tally.total += max(left - self._tally.waiting, 0)

    @property
    def _heir(self) -> Label:
        """A text that goes on from another's takes that one's backlog, whatever its craft were."""
        apis = self._source.piped.spools[-1].state.apis if self._source.piped else ()
        return structs.replace(self._label, apis=self._label.apis.union(apis))

    async def _run_for_each_fleet(self, stop: Stop, on_tick: Callable[[], Any]) -> None:
        while True:
            try:
                return await self._run_for_one_fleet(stop, on_tick)
            except Replaced as error:
                left = f"so {self._tally.waiting:,} rows that were heard before stay on disk"
                self._source.skipped.notes[self._label.fleet] = f"{error}, {left}."
                self._tally.total -= self._tally.waiting
                self._label, self._lookouts = structs.replace(self._label, fleet=""), {}
                self._memo = Memo()
            except (Overtaken, Stranded):  # It goes on as their heir.
                self._tally.total -= self._tally.waiting
                self._lookouts = {}

    async def _run_for_one_fleet(self, stop: Stop, on_tick: Callable[[], Any]) -> None:
        label = structs.replace(self._label, claims=next_calls.unused(self._memo.feeds))
        self._own = await asyncio.to_thread(Backlog.new, self._folder, label)
        recall(self._memo, self._own)
        self._recorder = recorder = Recorder(self._source, self._own, self._tally)
        tasks = list[asyncio.Task[None]]()
        try:
            while self._beginning:
                await self._beginning.pop()()
            tasks += map(
                asyncio.create_task, [self._run(stop), recorder.sync(), recorder.keep_hours()]
            )
            while not (ended := [task for task in tasks if task.done()]):
                recorder.tick()
                await asyncio.wait(tasks, timeout=0.5, return_when=asyncio.FIRST_COMPLETED)
                on_tick()
            ended[0].result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            if stop.is_set():
                self._source.stop()
                recorder.tick()
            self._source.detach()
            recorder.close()
            with ExitStack() as stack:
                for backlog in {self._own, *self._lookouts}:
                    stack.callback(backlog.close)

    def _name(self, label: Label) -> str:
        """Of its sensors, at its craft. It is the same in every run on one machine."""
        return f"{track_number(ascii([self._machine, self._folder.absolute(), _command(label)])):x}"

    def _selves(self, label: Label) -> set[str]:
        """The sources whose claims to water are not to hold up that backlog."""
        is_new = time.monotonic() - self._began_s < _FORMER_S
        former = [self._former] * (is_new and _command(label) == _command(self._label))
        return {f"ais {name}" for name in (self._name(label), *former) if name}

    async def _run(self, stop: Stop) -> None:
        while time.monotonic() < stop.last_s:
            try:
                fleet = await Fleet.find(self._http, self._target)
            except ClientError as error:  # A certificate, a key or a proxy may yet be mended.
                self._tally.trouble = str(error)
                await asyncio.sleep(0.25)
            else:
                return await self._deliver(fleet, stop)

    async def _deliver(self, fleet: Fleet, stop: Stop) -> None:
        fellows = self._source.meet(fleet.id)
        self._label = structs.replace(self._label, fleet=fleet.id, fellows=fellows)
        self._own.meet(fleet.id)
        self._own.amend(fellows=fellows)
        self._memo = self._memo if self._memo.fleet == fleet.id else Memo(fleet.id)
        self._memo.name = self._name(self._label)
        await self._remember()
        self._turns, skipped = {}, self._source.skipped
        self._sieve = Sieve(
            fleet, self._own, skipped, self._tally, self._repeats, self._sends_all, self._again
        )
        self._doubted = Doubted(self._source)
        self._lookouts[self._own] = self._lookout(fleet, self._label)
        self._turns[self._own] = self._turn_of(fleet, self._own)
        owners = Owners(fleet, f"ais {self._name(self._label)}")
        prelude, self._like = partial(self._before_feed, fleet), None
        self._discards = Discards(fleet, self._own, self._memo, self._remember)
        hooks = self._hold_turn, prelude, self._discards.measured_for
        async with Courier(fleet, self._tally, True, *hooks) as courier:
            courier.spawn(self._keep_turns(courier))
            courier.spawn(self._keep_naming(fleet, courier))
            source = f"ais {self._name(self._label)}"
            courier.spawn(self._discards.follow_first(courier, source, self._news))
            await self._ask(courier, owners)
            courier.spawn(self._keep_asking(courier, owners))
            inherited_s, is_ending = -math.inf, False
            while time.monotonic() < stop.last_s:
                if time.monotonic() - inherited_s >= _INHERIT_EVERY_S:
                    await self._inherit(fleet, courier, stop)
                    self._ask_now.set()
                    inherited_s = time.monotonic()
                if stop.is_set() and not is_ending:
                    self._source.stop()
                    self._recorder.tick()
                    self._own.on_trial.clear()  # Its last rows too may be an owner's.
                    await self._read(courier, owners, stop, is_ending=False)
                    if time.monotonic() >= stop.last_s:
                        return
                    await self._await_owners(owners, stop)
                    is_ending = True
                if is_ending:
                    self._own.on_trial.clear()
                await self._read(courier, owners, stop, is_ending)
                courier.check()
                unread = sum(backlog.unread for backlog in self._lookouts)
                if is_ending and not (unread or courier.batches or self._doubted.waiting):
                    return
                await stop.pause(0.05 if unread >= MAX_ROWS and not self._own.on_trial else 1.0)

    def _lookout(self, fleet: Fleet, label: Label) -> Lookout:
        name, is_pipe = self._name(label), ports.is_pipe(label.url)
        return Lookout(fleet.area, name, label.range_m, self._source.skipped, is_pipe)

    async def _await_owners(self, owners: Owners, stop: Stop) -> None:
        """For a few seconds, until they have shown that they outlast this feed."""
        stopped_s, last_s = uptime_s(), min(time.monotonic() + _LAST_WORD_S, stop.last_s - 4)
        while time.monotonic() < last_s and any(its.kept_rows for its in self._lookouts.values()):
            if not any(0 < stopped_s - owner.until_s < _LAST_WORD_S + 2 for owner in owners.all):
                return
            self._ask_now.set()
            await asyncio.sleep(0.25)

    async def _keep_asking(self, courier: Courier, owners: Owners) -> None:
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(_ASK_EVERY_S):
                    await self._ask_now.wait()
            self._ask_now.clear()
            await self._ask(courier, owners)

    async def _ask(self, courier: Courier, owners: Owners) -> None:
        craft, news = courier.able[0], self._news()
        await self._discards.hear(craft, await owners.ask(craft, news))

    async def _inherit(self, fleet: Fleet, courier: Courier, stop: Stop) -> None:
        """Lets go of the backlogs that it has drained, and takes those of feeds that have ended."""
        for drained in self._lookouts.keys() - {self._own, *dict(self._claiming.values())}:
            if await drained.in_thread(drained.is_empty):
                del self._lookouts[drained], self._turns[drained]
                await asyncio.to_thread(drained.close)
        found = Backlog.left_to(self._folder, self._heir, self._source.skipped.notes)
        while backlog := await asyncio.to_thread(next, found, None):
            lookout = self._lookouts[backlog] = self._lookout(fleet, backlog.label or self._label)
            lookout.ownership.kept, parcels = await backlog.in_thread(backlog.resume)
            rows = backlog.unread + lookout.kept_rows + sum(map(len, parcels))
            self._tally.total += rows
            is_old = await self._is_old_copy(fleet, courier, backlog, stop)
            if is_old is None:
                del self._lookouts[backlog]
                self._tally.total -= rows
                await asyncio.to_thread(backlog.close)
                if not rows:
                    self._source.skipped.notes.pop(backlog.path.stem, None)
                continue
            if is_old:
                path = await backlog.in_thread(backlog.set_aside, parcels, fleet.area)
                lookout.ownership.kept, parcels = [], []
                self._tally.total -= rows
                if rows:
                    self._source.skipped.add(IN_A_COPY, count=rows)
                    self._source.skipped.notes[path.name] = (
                        f"The backlog in {backlog.path} is a copy, of which some or all may have "
                        f"been sent. So its {rows:,} rows are not sent again, but kept in {path}."
                    )
            backlog.adopt()
            self._discards.inherit(backlog)
            self._turns[backlog] = self._turn_of(fleet, backlog)
            if backlog.given_up:
                self._tally.total += backlog.given_up
                self._tally.outcomes["unknown"] += backlog.given_up
                self._tally.errors["unknown"] = "Damage has taken the record of what was sent."
            courier.send(backlog, parcels)

    async def _before_feed(
        self, fleet: Fleet, courier: Courier, backlog: Backlog, like: Parcel, craft: str, call: Call
    ) -> None:
        backlog.amend(nexts=(backlog.label or self._label).nexts | {craft: call})
        self._like = like if backlog is self._own else self._like
        fresh = await next_calls.opened(fleet, {craft, *self._unnamed(courier, backlog)})
        await self._make_claim(fleet, courier, backlog, like, craft, fresh)

    def _unnamed(self, courier: Courier, backlog: Backlog) -> set[str]:
        first = courier.able[: next_calls.CLAIMED_CRAFT]
        return {*first} - (backlog.label or self._label).claims.keys()

    async def _keep_naming(self, fleet: Fleet, courier: Courier) -> None:
        """A stand-in may start after the feed has."""
        while True:
            await asyncio.sleep(_ASK_EVERY_S)
            unnamed, like = self._unnamed(courier, self._own), self._like
            if like is not None and unnamed and (fresh := await next_calls.opened(fleet, unnamed)):
                await self._make_claim(fleet, courier, self._own, like, courier.able[0], fresh)

    async def _make_claim(
        self, fleet: Fleet, courier: Courier, backlog: Backlog, like: Parcel, at: str, fresh: Calls
    ) -> None:
        """For as long as it takes, before rows go to that craft. The `fresh` calls then become
        claims, by rule 9 of `next_calls`."""
        backlog.name(fresh)
        made = dict[str, asyncio.Task[None]]()
        while (claims := (backlog.label or self._label).claims) and "watch" in like.body:
            if not (claimed := await next_calls.to_claim(fleet, at, claims)):
                self._memo.feeds |= fresh
                await self._remember()
                raise Stranded
            doubted = [task for task, (_, its) in self._claiming.items() if its == claimed]
            if claimed not in made and len(doubted) < _MOST_DOUBTED:
                following = fresh.pop(claimed, None) or next_calls.unused(claims)[claimed]
                task = courier.spawn(self._claim(courier, backlog, like, claimed, following))
                made[claimed], self._claiming[task] = task, (backlog, claimed)
                task.add_done_callback(self._claiming.pop)
            awaited = made.values() or doubted
            await asyncio.wait(awaited, timeout=_ASK_EVERY_S, return_when=asyncio.FIRST_COMPLETED)
            if any(task.done() for task in made.values()):
                break
        courier.check()
        backlog.promote(fresh)
        claims = (backlog.label or self._label).claims
        feeds = {craft: claims[craft] for craft in courier.able if craft in claims}
        if backlog is self._own and not feeds.items() <= self._memo.feeds.items():
            self._memo.feeds = feeds
            courier.spawn(self._remember())

    async def _claim(
        self, courier: Courier, backlog: Backlog, like: Parcel, craft: str, fresh: Call | None
    ) -> None:
        """And its marks, by rule 8 of `next_calls`."""
        turn, call = self._turns[backlog], (backlog.label or self._label).claims[craft]
        owed = 1 if backlog is self._own and turn.breaks <= 0 else 2
        while owed:
            breaks, parcel = max(turn.breaks, 0), backlog.claim(craft, call, like, fresh)
            await backlog.flush()
            courier.send(backlog, [parcel])
            while not parcel.is_settled and parcel.feed == call.feed:  # Or that feed has ended.
                await asyncio.sleep(0.01)
            if craft not in courier.able:  # A call at an earlier address has no ticket.
                await turn.hold(courier.able[0], renews=True)
            owed, call, fresh = 2 if turn.breaks > breaks else owed - 1, call.following(), None

    async def _remember(self) -> None:
        async with self._remembering:
            await asyncio.to_thread(self._memo.write, self._memo_path)

    def _turn_of(self, fleet: Fleet, backlog: Backlog) -> BacklogTurn:
        return BacklogTurn(
            fleet, backlog.path, self._holder, lambda: (backlog.label or self._label).named
        )

    async def _hold_turn(self, backlog: Backlog, craft: str) -> Attempt | str | None:
        return await self._turns[backlog].hold(craft) if backlog in self._turns else None

    async def _keep_turns(self, courier: Courier) -> None:
        while True:
            renewals = (its.hold(courier.able[0], renews=True) for its in self._turns.values())
            await asyncio.gather(*renewals, asyncio.sleep(TRUSTED_S / 2))

    async def _is_old_copy(
        self, fleet: Fleet, courier: Courier, backlog: Backlog, stop: Stop
    ) -> bool | None:
        """None for a copy that is in doubt, and must wait. A craft that has just booted cannot
        tell, so it asks once one can save."""
        if not ((label := backlog.label) and label.named):
            return bool(label and label.lock and backlog.is_copy)
        able, notes = courier.able, self._source.skipped.notes
        while not stop.is_set():
            polled = await fleet.poll(fleet.target.craft, "/v1/feeds", None, 5)
            if able := [craft for craft, attempt in polled.items() if attempt.status == 201]:
                break
            self._tally.trouble = next(iter(polled.values())).error
            await stop.pause(0.5)
        named = fleet.target.craft.keys() & dict(label.named).keys()
        turn, asked = self._turn_of(fleet, backlog), [*named.union(able[:1])]
        has_turn = await turn.take(asked)
        doubted = await next_calls.in_doubt(fleet, able, label.named)
        if doubted is not None and not has_turn:
            notes[backlog.path.stem] = (
                f"Another feeder has a copy of the backlog in {backlog.path}, so this one waits."
            )
            return None
        if doubted and backlog.is_copy:
            unsure = [its for its in label.named if its[0] in doubted]
            if able and await next_calls.are_retired(fleet, able[0], unsure):  # None can ever tell.
                notes.pop(backlog.path.stem, None)
                return True
            notes[backlog.path.stem] = (
                f"The backlog in {backlog.path} is a copy, and may have been sent. It waits until "
                f"{doubted[0]} answers or is retired."
            )
            return None
        if (
            doubted is not None
            and able
            and await next_calls.is_stranded(fleet, able[0], label.claims)
        ):
            notes[backlog.path.stem] = (
                f"The backlog in {backlog.path} waits on disk, since only "
                f"{' or '.join(label.claims)} can record that it was sent. Start that craft, or "
                "retire it if it is lost."
            )
            return None
        notes.pop(backlog.path.stem, None)
        return doubted is None

    async def _read(self, courier: Courier, owners: Owners, stop: Stop, is_ending: bool) -> None:
        """Its own reports wait for those that it has inherited."""
        for backlog in sorted(self._lookouts, key=lambda backlog: backlog is self._own):
            if courier.on_their_way >= _FEW_BATCHES:
                return
            entries, lookout = await backlog.read(), self._lookouts[backlog]
            label = backlog.label or self._label
            heard, name = [entry for _, entry in entries], self._name(label)
            if not await self._sieve.sift(backlog, heard, name, courier, stop):
                return
            lookout.ownership.join(owners.name, owners.craft)
            others = owners.besides(self._selves(label))
            parcels = lookout.take(entries, others, is_ending and not backlog.unread)
            parcels = self._doubted.parted(parcels) if backlog is self._own else parcels
            backlog.plan(parcels, lookout.ownership.kept)
            if backlog is self._own:
                parcels, wrong = self._doubted.settled(parcels, is_ending)
                for parcel in wrong:
                    backlog.note(parcel, "invalid")
                    lookout.rejected += len(parcel)
            courier.send(backlog, parcels)
            self._tally.total -= lookout.rejected
            if left := lookout.ownership.left:
                self._tally.outcomes["left"] += left
                self._source.skipped.add("in water that another feed owns", count=left)
            lookout.rejected = lookout.ownership.left = 0
            if backlog.unread:
                return

    def _news(self) -> dict[str, Any]:
        """Mostly for the craft's metrics."""
        tally, now_s, reported_s = self._tally, time.monotonic(), self._recorder.reported_s
        backlog = max(tally.waiting - sum(its.kept_rows for its in self._lookouts.values()), 0)
        if (settled := tally.outcomes.total() + tally.earlier) != self._settled or not backlog:
            self._moved_s, self._settled = now_s, settled
        return {
            "inherited": [
                *{name for its in self._lookouts for name in self._selves(its.label or self._label)}
            ],
            "backlog": backlog,
            "silent_s": now_s - self._source.heard_s,
            "has_heard": self._source.has_heard,
            "report_s": reported_s and now_s - reported_s,
            "stalled_s": now_s - self._moved_s,
        }
