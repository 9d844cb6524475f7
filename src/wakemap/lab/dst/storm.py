"""One seed: rounds of random faults under load, each followed by healing and a demand for progress.

Crashes, pauses, slow disks and the network are unlimited. Bad disks (wiped, restored, retired, or
copied to a second running craft) are limited to two among a stream's origin and any term's keepers.
With a bad origin, they are also fewer than the voters that any two quorums share. That
budget is renewed when every craft has the stream in its checkpoint.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from itertools import combinations, permutations
from math import inf

from wakemap.lab.dst.checker import Checker, Violation
from wakemap.lab.dst.clients import Reader, Sensor
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.footprint import footprint_bytes
from wakemap.lab.dst.hosts import Disk, Host
from wakemap.lab.dst.world import CALM, InRange, Trace, Weather, is_kind
from wakemap.replication import wire
from wakemap.replication.craft import Craft
from wakemap.replication.saving.keeper import RESIGN_AFTER_S
from wakemap.replication.saving.placement import votes_needed
from wakemap.replication.state.registers import Answer, Bid, Dismissal, Resignation, Term, Vote
from wakemap.replication.state.streams import owner, round_of

BAD_DISKS = 2
_MAX_CRAFT = 9
_FRESH_SAVE_S = 5.0
_ANSWER_S = 2.5
_FINISH_S = 60
_STREAMS_PER_ROUND = 10
_SKIPPED_ROUNDS = 1024
_BASE_BYTES = 400_000
_BYTES_PER_REGISTER = 30_000
_FLEETS: list[tuple[int, InRange | None]] = [
    *((size, None) for size in (3, 4, 4, 5, 5, 6, 7, 4, 3, 4, 5, 6, 12)),
    (6, lambda a, b: True),
    (12, lambda a, b: min((a - b) % 12, (b - a) % 12) <= 4),
]
_KINDS: list[tuple[type, ...]] = [
    (wire.News, wire.Published),
    (wire.News, wire.Published, wire.Keep),
    (wire.Keep,),
    (wire.Append,),
    (wire.Kept,),
    (Dismissal,),
    (Resignation,),
    (Bid,),
    (Vote,),
    (Answer,),
    (wire.Fetch, wire.Push),
]


def _survives(stream: int, term: Term, bad: set[int]) -> bool:
    shared_voters = 2 * votes_needed(len(term.voters)) - len(term.voters)
    return len(bad & {owner(stream), *term.keepers}) <= BAD_DISKS and (
        owner(stream) not in bad or len(bad.intersection(term.voters)) < shared_voters
    )


class Storm:
    checker: type[Checker] = Checker
    host: type[Host] = Host
    moves_folders = False

    def __init__(self, seed: int, trace: Trace | None = None) -> None:
        size, in_range = _FLEETS[seed % len(_FLEETS)]
        self.fleet = fleet = Fleet(size, seed, trace, in_range, self.checker, self.host)
        self.faults: Counter[str] = Counter()
        self._clock, self._random = fleet.clock, fleet.clock.random
        self._readers = [Reader(), Reader()]
        self._backups: defaultdict[int, list[Disk]] = defaultdict(list)
        self._bad: defaultdict[int, set[int]] = defaultdict(set)
        """For each stream, the craft whose disks went bad in this round."""
        self._lasting: set[int] = set()
        """Craft that are bad for streams yet to be made too: copied, or retired unawares."""
        self._round = 0
        self._cuts = 0

    def run(self) -> None:
        """Raises Violation, or whatever the core raised."""
        for _ in range(self._random.choice((1, 1, 2))):
            self._rage(self._random.uniform(8, 25))
            self._heal()
        if self._random.random() < 0.25:
            self._finish_streams()
            if self.fleet.roster.handing_over:
                self._shut_out()
                self._finish_streams()

    def _shut_out(self) -> None:
        for craft in sorted(self.fleet.roster.handing_over):
            self.fleet.retire(craft, self.fleet.serving[0], stolen=True)

    def _finish_streams(self) -> None:
        """While batches flow in a healthy fleet, each craft comes down to one stream."""
        fleet = self.fleet
        for _ in range(_FINISH_S // 3):
            fleet.save(*fleet.serving, within_s=_FRESH_SAVE_S)
            self._clock.run(3)
            rounds = defaultdict[int, list[int]](list)
            records = {name for host in fleet.serving for name in host.disk.records}
            known = {key for h in fleet.serving if h.craft for key in h.craft.replica.summaries}
            known |= {whole.key for host in fleet.serving for whole in host.disk.checkpoint}
            known |= {key for its in fleet.checker.absorbed.values() for key, _ in its.listed}
            for key, stream in fleet.checker.streams.items():
                # An empty stream may have gone with the only copies of craft that knew it.
                names = {f"{kind}/{key}" for kind in ("own", "floor", "kept", "bids")}
                exists = stream.history or key in known or names & records
                if exists and round_of(key) >= fleet.checker.absorbed[owner(key)].before:
                    rounds[owner(key)].append(round_of(key))
            listing = [
                host.me
                for host in fleet.serving
                if len(rounds[host.me]) > 1 and not self._awaits_retired(host, max(rounds[host.me]))
            ]
            if not listing:
                return
        raise Violation(f"unbounded: craft {listing} have not finished their streams")

    def _awaits_retired(self, host: Host, last_round: int) -> bool:
        """Until they are shut out, if its roll call has skipped them, or it has skipped rounds."""
        awaited, finished = self.fleet.roster.handing_over, self.fleet.checker.absorbed[host.me]
        skipped = last_round // _SKIPPED_ROUNDS > finished.before // _SKIPPED_ROUNDS
        unasked = host.disk.doubted_at > -inf and awaited & host.disk.state.unasked
        return bool(awaited if skipped else unasked)

    def _after(self, delay_s: float, event: Callable[[], object]) -> None:
        """Healing cancels it."""
        began = self._round
        self._clock.after(delay_s, lambda: began == self._round and event())

    def _repeat(self, mean_gap_s: float, event: Callable[[], object]) -> None:
        def again() -> None:
            event()
            self._repeat(mean_gap_s, event)

        self._after(self._random.expovariate(1 / mean_gap_s), again)

    def _span_s(self) -> float:
        return self._random.choice((0.05, 0.5, 2.0, 6.0)) * self._random.uniform(0, 2)

    def _rage(self, span_s: float) -> None:
        random, fleet = self._random, self.fleet
        for host in fleet.hosts:
            host.checkpoint_every_s = random.choice((2.0, 15.0))
            self._load(fleet.sensors[host.me])
        self._repeat(0.3, self._read)
        self._repeat(0.5, self._back_up)
        self._repeat(5.0, lambda: random.choice(fleet.hosts).step(Craft.amend))
        self._clock.run(random.choice((0.0, 3.0, 3.0)))
        # Each seed has its own few kinds of fault, so that rare pairs of them meet often.
        kinds = [
            *(self._crash, self._crash_mid_step, self._power_cut, self._pause, self._move),
            *(self._partition, self._partition, self._flap, self._weather, self._disk_trouble),
            *(self._wipe, self._restore, self._restore, self._clone, self._retire, self._add),
            *(self._burst, self._censor, self._censor),
        ]
        chosen = random.sample(kinds, random.randint(3, len(kinds)))
        if random.random() < 0.25:
            chosen.append(self._recharge)
            span_s += RESIGN_AFTER_S
        chosen += [self._move_folders] * self.moves_folders
        victims = random.sample(fleet.hosts, random.randint(2, len(fleet.hosts)))

        def strike() -> None:
            host, fault = random.choice(victims), random.choice(chosen)
            if host in fleet.hosts:
                self.faults[fault.__name__.strip("_")] += 1
                fault(host)

        self._repeat(random.choice((0.3, 0.8, 2.0)), strike)
        self._clock.run(span_s)

    def _load(self, sensor: Sensor) -> None:
        random = self._random
        sensor.parallel_feeds = random.choice((1, 1, 3))
        sensor.feed_churn = random.choice((0.0, 0.0, 0.1, 1.0))
        sensor.mishaps = random.choice((0.0, 0.03, 0.2))
        self._repeat(random.choice((0.15, 0.5, 1.0, 8.0)), sensor.submit)

    def _read(self) -> None:
        reader = self._random.choice(self._readers)
        if self._random.random() < 0.1:
            for stream, n in self._random.choice(self.fleet.sensors).token.items():
                reader.token[stream] = max(n, reader.token.get(stream, 0))
        self._random.choice(self.fleet.hosts).step(reader.read)

    def _back_up(self) -> None:
        host = self._random.choice(self.fleet.hosts)
        self._backups[host.me].append(self.fleet.backup(host))

    def _crash(self, host: Host) -> None:
        host.crash()
        self._after(self._span_s(), partial(self.fleet.boot, host))

    def _recharge(self, host: Host) -> None:
        """Off, or paused, for so long that its keepers resign."""
        span_s = RESIGN_AFTER_S + self._random.uniform(0, 6)
        if self._random.random() < 0.5:
            host.paused_until = self._clock.now + span_s
        else:
            host.crash()
            self._after(span_s, partial(self.fleet.boot, host))

    def _crash_mid_step(self, host: Host) -> None:
        self.fleet.boot(host)
        host.steps_to_live = self._random.randint(1, 120)
        self._after(self._random.uniform(1, 4), partial(self.fleet.boot, host))

    def _power_cut(self, _: Host) -> None:
        if self._random.random() < 0.4:
            for host in self.fleet.hosts:
                self._crash(host)

    def _pause(self, host: Host) -> None:
        host.paused_until = max(host.paused_until, self._clock.now + self._span_s())
        self._clock.log(f"{host} is paused until {host.paused_until:.3f}")

    def _move(self, host: Host) -> None:
        self.fleet.move(host)
        self._crash(host)

    def _draw_cut(self, host: Host) -> list[tuple[Host, Host]]:
        random, hosts = self._random, self.fleet.hosts
        ways = list(permutations(hosts, 2))
        side = {other: random.randrange(2) for other in hosts}
        match random.choice(("sides", "island", "one way", "bridged", "graph", "scatter")):
            case "island":
                island = [host, *random.sample(hosts, random.randrange(3))]
                return [(a, b) for a, b in ways if (a in island) != (b in island)]
            case "one way":
                return [(a, b) for a, b in ways if side[a] < side[b]]
            case "bridged":
                return [(a, b) for a, b in ways if side[a] != side[b] and host not in (a, b)]
            case "graph":
                order = random.sample(hosts, len(hosts))
                links = [{b, random.choice(order[:i])} for i, b in enumerate(order) if i]
                links += [{*pair} for pair in combinations(hosts, 2) if random.random() < 0.3]
                return [(a, b) for a, b in ways if {a, b} not in links]
            case "scatter":
                return [way for way in ways if random.random() < 0.3]
        return [(a, b) for a, b in ways if side[a] != side[b]]

    def _partition(self, host: Host) -> None:
        self._cut_for([(self._draw_cut(host), 2 * self._span_s())])

    def _flap(self, host: Host) -> None:
        cut, period_s = self._draw_cut(host), self._random.uniform(0.1, 1.5)
        self._cut_for([(cut, period_s), ([], period_s)] * 5)

    def _cut_for(self, plan: list[tuple[list[tuple[Host, Host]], float]]) -> None:
        self._cuts = mine = self._cuts + 1
        cut, span_s = plan[0] if plan else ([], inf)
        self.fleet.cut(cut)
        if plan:
            self._after(span_s, lambda: self._cut_for(plan[1:]) if mine == self._cuts else None)

    def _weather(self, _: Host) -> None:
        choose = self._random.choice
        weather = Weather(
            delay_s=choose((0.001, 0.04, 0.2)),
            jitter_s=choose((0.002, 0.05, 0.5)),
            loss=choose((0.0, 0.02, 0.15, 0.5)),
            repeats=choose((0.0, 0.3)),
            stragglers=choose((0.0, 0.05, 0.3)),
        )
        weather = choose((weather, weather, CALM))
        self._clock.log(str(weather))
        self.fleet.network.set_weather(weather)

    def _censor(self, host: Host) -> None:
        """Loses whole kinds of message, which holds open windows that otherwise last a moment."""
        random, network = self._random, self.fleet.network
        kinds = tuple(
            kind for group in random.sample(_KINDS, random.randint(1, 3)) for kind in group
        )
        at = random.choice((None, host.address))

        def drops(source: str, target: str, message: wire.Message) -> bool:
            return is_kind(message, kinds) and at in (None, source, target)

        def end() -> None:
            if network.drops is drops:
                network.drops = None

        self._clock.log(f"losing {[kind.__name__ for kind in kinds]} at {at or 'all craft'}")
        network.drops = drops
        self._after(1 + self._span_s(), end)

    def _disk_trouble(self, host: Host) -> None:
        host.disk_full = self._random.random() < 0.3
        host.fsync_s = self._random.choice((0.05, 0.4, 2.0))
        self._clock.log(f"{host} has a {'full' if host.disk_full else 'slow'} disk")
        self._after(2 * self._span_s(), partial(self._mend_disk, host))

    def _mend_disk(self, host: Host) -> None:
        host.disk_full, host.fsync_s = False, 0.002

    def _burst(self, host: Host) -> None:
        """Enough feeds at once to turn the feed table over."""
        sensor = self.fleet.sensors[host.me]
        if sensor.parallel_feeds < 70:
            sensor.parallel_feeds, sensor.feed_churn = 70, 0.7
            for _ in range(90):
                sensor.submit()

    def _spend(self, craft: int, lasting: bool = False) -> bool:
        """Takes a bad disk out of the budget, if it has room for one."""
        streams = self.fleet.checker.streams
        if (lasting and len(self._lasting | {craft}) > BAD_DISKS) or not all(
            _survives(key, term, self._bad[key] | self._lasting | {craft})
            for key, stream in streams.items()
            for term in stream.terms.values()
        ):
            return False
        for key in streams:
            self._bad[key].add(craft)
        if lasting:
            self._lasting.add(craft)
        return True

    def _wipe(self, host: Host) -> None:
        if self._spend(host.me):
            self._backups[host.me].append(self.fleet.backup(host))
            self.fleet.wipe(host)
            self._crash(host)

    def _restore(self, host: Host) -> None:
        """Any copy ever taken, so also one from a history that an earlier restore abandoned."""
        backups = self._backups[host.me]
        if backups and self._spend(host.me):
            backup = self._random.choice(backups)
            backups.append(self.fleet.backup(host))
            self.fleet.restore(host, backup)
            self._crash(host)

    def _move_folders(self, host: Host) -> None:
        """To another file system, which makes each a copy, but no bad disk."""
        hosts = self.fleet.hosts
        for moved in (host, *self._random.sample(hosts, self._random.choice((0, 2, len(hosts))))):
            moved.crash()
            moved.disk.copied = True
            self._crash(moved)

    def _clone(self, host: Host) -> None:
        alone = sum(other.me == host.me for other in self.fleet.hosts) == 1
        if alone and self._spend(host.me, lasting=True):
            backups = [self.fleet.backup(host), *self._backups[host.me][-2:]]
            self.fleet.clone(host, self._random.choice(backups))

    def _retire(self, host: Host) -> None:
        fleet = self.fleet
        others = [other for other in fleet.serving if other.me != host.me]
        spare = host in fleet.serving and len({other.me for other in others}) >= 3
        if spare and self._spend(host.me, lasting=True):
            if self._random.random() < 0.5:
                fleet.destroy(host)
            fleet.retire(host.me, self._random.choice(others))

    def _add(self, _: Host) -> None:
        if len(self.fleet.roster.names) < _MAX_CRAFT and self._random.random() < 0.5:
            self._load(self.fleet.sensors[self.fleet.add().me])

    def _heal(self) -> None:
        fleet = self.fleet
        self._round += 1
        fleet.mend()
        for sensor in fleet.sensors:
            sensor.mishaps = 0.0
            copies = [host for host in fleet.hosts if host.me == sensor.me]
            if len(copies) > 1:
                fleet.destroy(self._random.choice(copies))
        for host in fleet.hosts:
            self._mend_disk(host)
            host.steps_to_live = inf
            host.end_pause()
            if fleet.is_lost(host):
                host.crash()
            fleet.boot(host)
        fleet.announce_roster(self._random.choice(fleet.serving))
        fleet.settle()
        for sensor in fleet.sensors:
            sensor.drop_feeds_that_may_be_unknown()
        fleet.save(*fleet.serving, within_s=_FRESH_SAVE_S)
        fleet.settle(finely=True)
        for host in list(fleet.hosts):
            if host not in fleet.serving:
                fleet.destroy(host)
            elif craft := host.craft:
                host.write_checkpoint()
                fleet.checker.check_all_answered(craft, self._clock.now - _ANSWER_S)
                size = footprint_bytes(craft)
                if size > _BASE_BYTES + _BYTES_PER_REGISTER * len(craft.replica.entries):
                    raise Violation(f"unbounded: {host} holds {size} bytes")
        made = Counter(map(owner, fleet.checker.streams))
        if max(made.values()) > _STREAMS_PER_ROUND * self._round:
            raise Violation(f"unbounded: streams by craft are {dict(made)}")
        self._bad.clear()
        self._lasting.clear()


class Moves(Storm):
    moves_folders = True

    def _heal(self) -> None:
        """A moved origin's stream is barred by two retired keepers, until they are shut out."""
        if len(self.fleet.roster.handing_over) > 1:
            self._shut_out()
        super()._heal()


def attempt(seed: int, kind: type[Storm] = Storm) -> tuple[str | None, Counter[str]]:
    """What went wrong in this seed, if anything, and counts of what happened in it."""
    storm, failure = kind(seed), None
    try:
        storm.run()
    except Exception as error:
        failure = f"at {storm.fleet.clock.now:.3f} s, {type(error).__name__}: {error}"
    checker = storm.fleet.checker
    counts = Counter(str(call.outcome.state) for call in checker.calls if call.outcome)
    counts.update(
        streams_absorbed=sum(map(checker.absorbed.cover, checker.streams)),
        streams_finished=sum(
            round_of(s) < checker.absorbed[owner(s)].before for s in checker.streams
        ),
    )
    counts.update(
        storm.faults, failed=bool(failure), seeds_with_the_unsolvable_case=checker.excused_reads > 0
    )
    return failure, counts
