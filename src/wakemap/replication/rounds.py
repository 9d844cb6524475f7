"""Push in rounds: on a shared clock, all craft swap their new steps, one level of trees at a time.

A level goes as soon as the one before it has arrived, so a step waits only for the round to begin.
Every round also tells each craft whether any other missed something. If so, all go back to pulling,
and try an empty round now and then until one is clean.
"""

from wakemap.replication import wire
from wakemap.replication.frames import Frames
from wakemap.replication.part import Part, Shared

ROUND_S = 0.75
_SIDE = 2
_TRY_EVERY_ROUNDS = 6
_CLEAN_ROUNDS = 3
_LATE_S = 0.6


class Rounds(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self._frames = Frames(shared, _SIDE)
        self._round = -1
        self._level = 0
        self._heard: dict[int, set[int]] = {}
        self.running = self._clean = False
        self._clean_rounds = 0
        self.ended = False
        """A round has ended since the reader last cleared this."""

    @property
    def suffice(self) -> bool:
        """Whether pulls are only for repair. They go on at first, for what was in transit."""
        return self._clean_rounds >= _CLEAN_ROUNDS

    @property
    def next_s(self) -> float:
        """Until the next round, or until this one is late."""
        into_s = (self._io.now + self._io.clock_s) % ROUND_S
        return (_LATE_S if self.running and into_s < _LATE_S else ROUND_S) - into_s + 0.001

    def tick(self) -> None:
        number, into_s = divmod(self._io.now + self._io.clock_s, ROUND_S)
        if self.running and into_s >= _LATE_S:
            self._end(clean=False)
        if number > self._round and (self._clean_rounds or number % _TRY_EVERY_ROUNDS == 0):
            self._begin(int(number))

    def _begin(self, number: int) -> None:
        if self.running:
            self._end(clean=False)
        self._round, self._level, self.running = number, 0, True
        self._heard = {}
        self._clean = not self._frames.arrange()
        if not self._clean_rounds:
            self._frames.skip()
        self._go_on()

    def _go_on(self) -> None:
        frames = self._frames
        while self.running:
            level = self._level
            if level and self._heard.get(level - 1) != frames.parents[level - 1]:
                return
            if level == len(frames.levels):
                self._end(self._clean)
                return
            for branch in frames.levels[level]:
                frame = frames.pack(branch) if self._clean_rounds else wire.Frame(0, 0, b"", b"")
                self._clean &= frame is not None
                push = wire.Push(self._round & 127, level, frame if self._clean else None)
                self._peers.tell(branch.to, push)
            self._level += 1

    def _end(self, clean: bool) -> None:
        self.running, self.ended = False, True
        self._clean_rounds = self._clean_rounds + 1 if clean else 0

    def on_push(self, craft: int, push: wire.Push) -> None:
        soonest = round((self._io.now + self._io.clock_s) / ROUND_S)
        if soonest > self._round and push.round == soonest & 127:
            self._begin(soonest)  # The sender's clock or timer is a little ahead.
        whole = push.frame is not None and self._frames.unpack(push.frame)
        if self.running and push.round == self._round & 127:
            self._clean &= whole or (push.frame is not None and not self.suffice)
            self._heard.setdefault(push.level, set()).add(craft)
            self._go_on()
