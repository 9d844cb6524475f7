"""Decides which rows of a batch are from before their craft's last discard, as it is folded.

A craft dates a discard as it hears of it, by its uptime. After a reboot its wall clock does, or the
sensor's if that one has plainly gone back. It is also dated by the uptime of each sensor's machine,
for the rows that such a machine sends after it has rebooted and lost the time.

Where this disk has no such date, the command's own in the roster serves, as far as the craft's
clock and the sensor's both bear it out. Where nothing dates it, a backlog is learned: a second
discard mends that mistake, and nothing would mend the other. See journal/dating-a-discard.md.
"""

import time
from collections.abc import Mapping
from math import inf

from msgspec import Struct, msgpack

from wakemap.batch import Batch
from wakemap.node.host import kernel
from wakemap.node.storage.batch_log import Write
from wakemap.node.writing.received import Received
from wakemap.replication import Face, Fold, owner

_RECORD, _LEARNED, _MOST_BOOTS = "place/discard", "place/learned", 64


class _Heard(Struct, frozen=True, array_like=True):
    generation: int
    boot: int = 0
    uptime_s: float = -inf
    t: float = -inf
    ahead_s: dict[int, float] = {}
    sensor_t: float = inf
    """By the sensor whose clock was furthest ahead, if any had called."""


class LastDiscard:
    def __init__(self, craft: Face, records: Mapping[str, bytes], write: Write) -> None:
        """`records` are the ledger's, or none if that may be old."""
        self._craft, self._write = craft, write
        self._ahead_s = {kernel.BOOT_ID: 0.0}
        """By the boots of sensors' machines, how far their uptime is ahead of this one's."""
        self._sensors_ahead_s = -inf
        """The most by which a sensor's clock has been ahead of this uptime."""
        self._known_since: dict[tuple[int, int], float] = {}
        """By craft and generation, an uptime at which that discard had been given."""
        record = records.get(_RECORD)
        self._heard = msgpack.decode(record, type=_Heard) if record else None
        self.is_restored = not records
        self.has_learned = bool(records.get(_LEARNED))
        """Whether it has folded rows of its own since this disk was made, or put back."""
        for name in _RECORD, _LEARNED:
            if not records.get(name):  # An old one must not pass for current at the next boot.
                write(name, b"")

    def note(self, by_command: bool = False) -> None:
        """Call it whenever the roster may have changed, or the craft may have caught up."""
        roster, me, heard = self._craft.roster, self._craft.me, self._heard
        generation = roster.generation(me)
        self._known_since.setdefault((me, generation), kernel.uptime())
        has_risen = heard and generation > heard.generation
        if by_command or (has_risen and not roster.has_confirmed_discard(me)):
            now = kernel.BOOT, kernel.uptime(), time.time()
            sensor_t = now[1] + self._sensors_ahead_s if self._sensors_ahead_s > -inf else inf
            self._heard = _Heard(generation, *now, dict(self._ahead_s), sensor_t)
        elif has_risen or (heard is None and self._craft.ready):
            self._heard = _Heard(generation)
        if self._heard is not heard:
            self._write(_RECORD, msgpack.encode(self._heard))

    def on_received(self, received: Received) -> None:
        """Even a batch that is then refused tells how its sensor's clocks compare."""
        self._sensors_ahead_s = max(self._sensors_ahead_s, received.clocks[1] - received.uptime_s)
        if received.sensor_uptime:
            boot, its_uptime_s = received.sensor_uptime
            self._ahead_s = dict(list(self._ahead_s.items())[-_MOST_BOOTS:])
            self._ahead_s[boot] = its_uptime_s - received.uptime_s

    def judged(self, fold: Fold) -> Fold:
        """For `Learners.fold`, at once: that learns the rest under the roster's generation."""
        return fold._replace(rows=self.judge(owner(fold.stream), fold.rows))

    def judge(self, craft: int, received: Received) -> Batch:
        """`craft` is this one, or a retired one whose call was in doubt."""
        if craft == self._craft.me:
            self.note()
            if len(received.batch) and not self.has_learned:
                self.has_learned = True
                self._write(_LEARNED, b"1")
            if (age_s := self._age_as_heard_s(received)) < inf:
                return received.since(age_s)
        return received.since(self._age_as_given_s(craft, received))

    def _age_as_heard_s(self, received: Received) -> float:
        """The discard's age when the batch came. It is negative if the batch came first."""
        heard, uptime_s = self._heard or _Heard(0), received.uptime_s
        if heard.boot == kernel.BOOT:
            age_s = uptime_s - heard.uptime_s
        else:
            ages_s = (now - heard.t for now in received.clocks)
            age_s = next((each for each in ages_s if each >= uptime_s), inf)
            age_s = max(age_s, received.clocks[1] - heard.sensor_t)  # Its own may have stood still.
        if received.sensor_uptime:
            boot, its_uptime_s = received.sensor_uptime
            age_s = min(age_s, its_uptime_s - heard.uptime_s - heard.ahead_s.get(boot, -inf))
        return age_s

    def _age_as_given_s(self, craft: int, received: Received) -> float:
        """Likewise, by the command's dates. The pair of clocks that takes fewest rows counts."""
        roster = self._craft.roster
        if not (moment := roster.last_discard(craft)):
            return inf
        if moment.boot == kernel.BOOT_NAME:  # Release 0.6.0 named its boot, and often no time.
            return received.uptime_s - moment.uptime_s
        known = self._known_since.setdefault((craft, roster.generation(craft)), kernel.uptime())
        ages_s = [now - moment.t for now in received.clocks]
        if moment.craft_t is not None:
            ages_s.append(received.clocks[0] - moment.craft_t)
        return max((each for each in ages_s if each >= received.uptime_s - known), default=inf)
