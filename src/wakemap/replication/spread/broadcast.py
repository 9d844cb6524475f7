"""Spreading on radios of short range, which relay nothing: each craft talks to all in range.

It has no root, tree, common clock or positions. A frame goes out on each `beat`, and between beats
for a save. It carries whatever is due: letters, the steps that `relay` picks, `wants`, and once a
second the change of the sender's vector, which its `neighbours` mirror. `airtime` keeps all but
letters and vectors from filling the channel.
"""

from collections.abc import Callable
from math import inf

from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.spread import OnExchanged, frames, runs
from wakemap.replication.spread.airtime import LATE_AFTER_S, Airtime
from wakemap.replication.spread.beat import Beat
from wakemap.replication.spread.letters import Letters
from wakemap.replication.spread.mirrors import Mirrors
from wakemap.replication.spread.neighbours import Neighbour, Neighbours
from wakemap.replication.spread.pace import TICK_S
from wakemap.replication.spread.relay import Relay
from wakemap.replication.spread.shown import Shown
from wakemap.replication.spread.vectors import COUNTED_TAGS, Vector
from wakemap.replication.spread.wants import Wants
from wakemap.replication.state import landmarks
from wakemap.replication.state.replica import Entry

ANSWER_WITHIN_S = 0.05  # Asks for one step come together, and then share an answer.
BATCH_WITHIN_S = 0.06
"""With a beat for the acknowledgements, a save stays under 400 ms."""
REPEAT_AT_MISSES = 0.8
"""A vector's change goes twice if so many neighbours would miss it: asking would cost more."""
FLOWING_S = 2.0
"""Batches flow if this craft or a neighbour saved one so lately. Steps may be of a backlog."""
_PING_EVERY_S = 5.0  # Often enough to keep a round trip's time current.
_JUST_HEARD_S = 0.5  # Two beats.
_LIST_EVERY_VECTORS = 8  # A change is told twice at once. This only mends the loss of both.
LOSSY_BEAT_BYTES, JAMMED_BEAT_BYTES = 860, 500
"""A burst of frames would collide with every hidden sender's beat."""
_EARLY_RUNS = 8  # A gap that lasts for more of a stream's steps is asked for as one.
_SLIGHT_BYTES = 150  # Two asks with their headers, which the repeat would spare.
_NEWCOMERS_WAIT_S = 3.0  # For the first handshakes, which may find a craft that has caught up.
_LISTED_WITHIN_S = 12.0  # After a boot, by every neighbour that hears it, also through loss.
_TARGET_LASTS_S = 60.0  # Twice the time for agreement. By then it asks for something that is gone.

Deliver = Callable[[int, str, wire.Message], None]


class Broadcasting(Part):
    def __init__(
        self, shared: Shared, on_exchanged: OnExchanged, deliver: Deliver, able: Callable[[], bool]
    ) -> None:
        super().__init__(shared)
        now = shared.io.now
        self._on_exchanged, self._deliver, self._able = on_exchanged, deliver, able
        self._neighbours = Neighbours()
        self._relay = Relay(self._neighbours, shared.codec, shared.members.me)
        self._wants = Wants(self._neighbours, shared.replica, shared.members.me)
        self._letters = Letters()
        self._airtime = Airtime(now)
        self._assembly = frames.Assembly()
        self._shown = Shown(shared.io.random)
        self._early: dict[int, dict[tuple[int, int], list[bytes]]] = {}
        """By slot and start: steps that came before the one that they follow."""
        self._frames = self._vectors = self._lists_due = 0
        self._target: tuple[Neighbour, Vector, bool, float] | None = None
        self._booted_at = self._tick_at = now
        self._beat = Beat(now, shared.io.random)
        self._pinged_at, self._saved_at = -inf, now + LATE_AFTER_S
        """While nobody can save yet, it presumes that batches flow."""
        self._mirrors = Mirrors(self._neighbours, self._assembly, self._airtime, shared.members.me)
        shared.replica.on_step, shared.replica.on_vacated = self._relay.on_change, self._on_vacated
        shared.peers.parcels.on_air = self._post_letter

    @property
    def due_at(self) -> float:
        return min(self._beat.due_at, self._tick_at)

    # Sending.

    def _post_letter(self, address: str, message: wire.Message) -> None:
        neighbour, now = self._neighbours.by_address.get(address), self._io.now
        if neighbour is None:
            return
        if isinstance(message, wire.Ping) and now - neighbour.heard_at < _JUST_HEARD_S:
            if now - self._pinged_at < _PING_EVERY_S:  # Its frames say more; this only times it.
                return
            self._pinged_at = now
        if isinstance(message, wire.Published):
            self._saved_at = now
        if self._letters.post(neighbour.craft, message):
            self._beat.hurry(
                now, now, isinstance(message, wire.Ping | wire.Pong)
            )  # These are timed.
        elif isinstance(message, wire.Append) and self._letters.is_first(message):
            self._beat.hurry(now, now + BATCH_WITHIN_S)

    def _answer_soon(self) -> None:
        if self._airtime.spare:
            self._beat.hurry(self._io.now + ANSWER_WITHIN_S, self._io.now + 2 * ANSWER_WITHIN_S)

    def tick(self, caught_up: bool, ready: bool) -> None:
        now, random, beat = self._io.now, self._io.random, self._beat
        self._tick_at = now + TICK_S * 1.3
        if not ready:
            self._catch_up()
        if (with_vector := beat.strike(now, len(self._neighbours), self._airtime)) is None:
            return
        self._peers.least_timeout_s = beat.period_s + BATCH_WITHIN_S
        budget, tag = self._airtime.budget(now), self._shown.vector.tag
        parts = self._letters.take(now, self._airtime, random.uniform(0.7, 1.3))
        asks: list[frames.Lost | frames.Wants | frames.Missing] = []
        asks += self._mirrors.due(now, len(self._wants.lacks))
        asks += self._wants.due(now, caught_up, self._airtime)
        parts += [(frames.encode_part(ask), [ask.craft]) for ask in asks]  # A tag wakes its reader.
        if beat.lossy:
            most = JAMMED_BEAT_BYTES if self._airtime.jammed else LOSSY_BEAT_BYTES
            budget = min(budget, most * self._airtime.bursts)
        steps, budget = self._relay.take_short(self._shown.vector, self._shown.ranks, budget)
        plain = self._shown.take_repairs(now, budget)
        plain += self._relay.take_long(budget - sum(map(len, plain)))
        if with_vector or not caught_up:
            plain += self._next_vector(caught_up)
        if with_vector and ready:  # Now it only tells how far behind this craft is.
            self._catch_up()
        self._send(tag, steps, parts + [(part, []) for part in plain])
        if (self._relay.backlog or self._shown.pieces) and budget > 0:
            beat.hurry(now + TICK_S * random.uniform(0.5, 1.5), now)

    def _send(self, tag: int, steps: bytes, parts: list[tuple[bytes, list[int]]]) -> None:
        filled: list[bytes] = []
        audience: set[int] = set()
        room = frames.ROOM_BYTES - len(steps)
        for part, to in parts:
            for piece in frames.pieces(part):
                if len(piece) > room or len(audience.union(to)) > frames.MOST_TAGS:
                    self._emit(tag, steps, filled, audience)
                    filled, audience, room, steps = [], set(), frames.ROOM_BYTES, b""
                filled.append(piece)
                audience.update(to)
                room -= len(piece)
        if filled or steps:
            self._emit(tag, steps, filled, audience)

    def _emit(self, tag: int, steps: bytes, parts: list[bytes], audience: set[int]) -> None:
        self._frames += 1
        frame = frames.encode(tag, self._frames, steps, parts)
        self._airtime.on_sent(len(frame))
        self._io.frames.append((frame, sorted(audience)))

    def _next_vector(self, caught_up: bool) -> list[bytes]:
        now, neighbours = self._io.now, self._neighbours
        neighbours.expire(now)
        near = neighbours.by_bit.values()
        crowd = 1 + max([len(neighbours), *(len(n.hears) for n in near)])
        worst = max((n.beacon.load for n in near), default=0)
        flowing = now - self._saved_at < FLOWING_S
        self._airtime.review(len(self._members.others) + 1, crowd, worst, flowing)
        self._relay.review(crowd, self._airtime.loss, now - self._replica.stepped_at < 1)
        self._vectors += 1
        self._lists_due = 2 if neighbours.changed else max(self._lists_due - 1, 0)
        lists = self._lists_due or not self._vectors % _LIST_EVERY_VECTORS
        hears = neighbours.listed() if lists else None
        beacon = frames.Beacon(caught_up, self._able(), self._airtime.load, hears)
        if self._airtime.jammed and self._vectors % 2:  # Two changes in one cost little more.
            return [frames.encode_part(beacon)]
        change = self._shown.advance(self._replica)
        if self._airtime.loss * len(neighbours) > REPEAT_AT_MISSES and len(change) < _SLIGHT_BYTES:
            self._shown.repeat()
        # With nobody to hear it, the first change would be the largest part that a craft sends.
        return [frames.encode_part(beacon), *[change] * bool(neighbours)]

    # Receiving.

    def on_frame(self, craft: int, address: str, frame: bytes, vouched: bool) -> None:
        """`vouched` says that the frame has a pairwise tag for this craft."""
        tag, serial, steps, parts = frames.decode(frame)
        neighbour = self._neighbours.heard(craft, address, self._io.now)
        self._airtime.on_heard(len(frame), neighbour.missed_before(serial), self._io.now)
        if craft < len(self._replica.heard_at):  # On a full channel, its news may be slow to come.
            self._replica.heard_at[craft] = self._io.now
        self._peers.pushed(craft)
        if vouched or self._members.me in neighbour.hears:
            self._peers.heard(craft, address)
            self._peers.answered(craft)
        mirror, self._relay.served = neighbour.mirror, neighbour.reach
        try:
            if mirror and mirror.tag % COUNTED_TAGS == tag:
                if neighbour.lost or neighbour.held:
                    neighbour.regain()
                if steps:
                    self._take_steps(neighbour, mirror, steps)
            else:
                neighbour.awaited = tag
                neighbour.held.append((tag, steps))
            for part in parts:
                self._on_part(neighbour, part, vouched)
        finally:
            self._relay.served = 0

    def _on_part(self, neighbour: Neighbour, part: frames.Part, vouched: bool) -> None:
        me, replica = self._members.me, self._replica
        if isinstance(part, frames.Batch):
            self._saved_at = self._io.now
        match part:
            case frames.Letter() | frames.Ack() | frames.Batch():
                if vouched and (message := self._letters.open(me, neighbour.craft, part)):
                    served, self._relay.served = self._relay.served, 0
                    self._deliver(neighbour.craft, neighbour.address, message)
                    self._relay.served = served
            case frames.Beacon():
                self._airtime.on_links(self._neighbours.on_beacon(neighbour, part))
                if not part.caught_up:
                    self._airtime.newcomer_at = self._io.now
                if me in neighbour.hears:
                    self._deliver(neighbour.craft, neighbour.address, wire.Pong(None, part.able))
            case frames.Change():
                neighbour.hold(part)
                if part.base < 0 and neighbour.awaited == part.base % COUNTED_TAGS:
                    neighbour.follow(Vector.empty(part.base, counted=True))
                    self._neighbours.changed = True  # It has booted, and knows no list.
                self._follow(neighbour)
            case frames.Snapshot() if neighbour.lost:
                neighbour.follow(Vector.unpacked(part.tag, part.names, part.columns))
                self._follow(neighbour, fresh=True)
            case frames.Lost() if part.craft == me:
                self._shown.on_lost(part)
                self._neighbours.changed |= part.tag is None  # It may have booted, with no list.
                self._answer_soon()
            case frames.Wants() if part.craft == me:
                for entry, start in self._wants.read(part):
                    self._relay.on_asked(entry, start, neighbour)
                self._answer_soon()
            case frames.Missing() if part.craft == me:
                self._relay.on_missing(part)
                self._answer_soon()
            case frames.Steps() if known := replica.entries.get(part.key):
                self._take_run(known, part.epoch, part.mark, part.steps)
            case frames.Entire(whole):
                replica.offer_whole(whole)
                if (held := replica.entries.get(whole.key)) and held.epoch == whole.epoch:
                    self._on_leapt(held, 0)
            case frames.Leap() if (known := replica.entries.get(part.key)) and known.is_stream:
                self._take_leap(neighbour, known, part)
            case frames.Piece():
                self._take_piece(neighbour, part, vouched)

    def _take_piece(self, neighbour: Neighbour, piece: frames.Piece, vouched: bool) -> None:
        """A letter needs a tag on every piece. A register's add up, whoever sends them."""
        if piece.register is None:
            for trusted in (True, False)[not vouched :]:
                if entire := self._assembly.add((neighbour.address, trusted), piece):
                    return self._on_part(neighbour, entire, trusted)
            return
        entire = self._assembly.add(key := piece.register[0], piece)
        if self._replica.lacks(*piece.register):  # Else its own repairs would call for it again.
            missing = self._assembly.missing(key, piece.blob, piece.last)
            self._wants.on_piece(neighbour, key, piece.blob, missing, self._io.now)
        if entire:
            self._on_part(neighbour, entire, False)

    def _take_leap(self, sender: Neighbour, entry: Entry, leap: frames.Leap) -> None:
        n = leap.base + leap.rise
        if n > entry.n or (n == entry.n and sender.is_ahead(entry.key, entry)):
            base = entry.landmarks.at(self._codec, leap.base)
            if not (goal := base and landmarks.after_leap(self._codec, base, leap.data)):
                self._wants.on_misfit(sender, entry, leap.base)
                return
            steps = [step for _, run in runs.unpack(leap.steps, 1) for step in run]
            self._replica.offer_chain(goal, steps)
        self._on_leapt(entry, leap.base)

    def _on_leapt(self, entry: Entry, base: int) -> None:
        self._relay.on_leap(entry, base)
        if entry.slot in self._early:
            self._take_early(entry)

    def _follow(self, neighbour: Neighbour, fresh: bool = False) -> None:
        """Takes its mirror as far as the held changes lead, with the steps that waited for it."""
        before = neighbour.mirror
        while mirror := neighbour.mirror:
            tag = mirror.tag % COUNTED_TAGS
            for held in [held for held in neighbour.held if held[0] == tag]:
                neighbour.held.remove(held)
                if held[1]:
                    self._take_steps(neighbour, mirror, held[1])
            if neighbour.awaited == tag:
                neighbour.awaited = None
            if (change := neighbour.changes.pop(mirror.tag, None)) is None:
                if mirror is not before or fresh:
                    neighbour.mirrored_at = self._io.now
                    self._wants.on_vector(neighbour, mirror, self._io.now)
                return
            neighbour.follow(mirror.after(wire.Pull(change.base, change.names, change.counts)))

    def _take_steps(self, neighbour: Neighbour, mirror: Vector, steps: bytes) -> None:
        neighbour.match(self._replica, mirror)
        order, own_slots, slots = neighbour.order, neighbour.own_slots, self._replica.slots
        for rank, offset, run in runs.unpack_from(steps, len(order)):
            if own := own_slots[slot := order[rank]]:
                self._take_run(
                    slots[own - 1], mirror.epochs[slot], mirror.marks[slot] + offset, run
                )

    def _take_run(self, entry: Entry, epoch: int, mark: int, steps: list[bytes]) -> None:
        if self._replica.offer_steps(entry, epoch, mark, steps):
            self._relay.on_copy(entry, (epoch, mark))
            if entry.slot in self._early:
                self._take_early(entry)
        elif mark > entry.mark and epoch == self._replica.epochs[entry.slot]:
            early = self._early.setdefault(entry.slot, {})
            early[epoch, mark] = steps
            self._wants.on_gap(entry, mark, self._io.now)
            if len(early) > _EARLY_RUNS:
                del early[max(early)]

    def _on_vacated(self, slot: int) -> None:
        self._relay.items.pop(slot, None)
        self._early.pop(slot, None)

    def _take_early(self, entry: Entry) -> None:
        for (epoch, mark), steps in sorted(self._early.pop(entry.slot).items()):
            self._take_run(entry, epoch, mark, steps)

    def _is_deaf(self, neighbour: Neighbour) -> bool:
        """It can then be asked for nothing. At first none has had time to list this craft."""
        has_had_time = self._io.now - self._booted_at > _LISTED_WITHIN_S
        return has_had_time and neighbour.is_deaf_to(self._members.me)

    def _catch_up(self) -> None:
        """Reports each time that it has all that one neighbour had at one moment."""
        now = self._io.now
        if self._target:
            neighbour, vector, caught_up, since = self._target
            is_gone = neighbour.bit not in self._neighbours.by_bit or self._is_deaf(neighbour)
            if is_gone or now - since > _TARGET_LASTS_S:
                self._target = None
            elif slots := self._wants.behind(neighbour, vector):
                then = ((vector.keys[s], (vector.epochs[s], vector.marks[s])) for s in slots)
                if any(neighbour.version(key) < version for key, version in then):
                    self._target = None  # It has restarted without that, and perhaps none has it.
            else:
                self._target = None
                self._on_exchanged(
                    wire.Extent.ALL if caught_up else wire.Extent.ALL_OF_A_NEWCOMER, since
                )
            return
        near = [n for n in self._neighbours.by_bit.values() if not self._is_deaf(n)]
        veterans = [n for n in near if n.beacon.caught_up]
        for neighbour in veterans or (near if now - self._booted_at > _NEWCOMERS_WAIT_S else ()):
            if neighbour.mirror and not neighbour.lost:
                since = neighbour.mirrored_at
                self._target = neighbour, neighbour.mirror, neighbour.beacon.caught_up, since
                return
