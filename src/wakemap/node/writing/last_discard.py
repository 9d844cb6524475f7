"""Decides each row's generation, as its batch is folded. A discarded one is only counted.

A craft dates a discard as it hears of it, by its uptime. After a reboot its wall clock does, or the
sensor's if that one has plainly gone back. It is also dated by the uptime of each sensor's machine,
for the rows that such a machine sends after it has rebooted and lost the time.

Where this disk has no such date, the command's own in the roster serves, as far as the craft's
clock and the sensor's both bear it out. Where nothing dates it, a backlog is learned: a second
discard mends that mistake, and nothing would mend the other. See journal/dating-a-discard.md.
"""

from collections.abc import Callable, Iterator, Mapping
from math import inf

import numpy as np
from msgspec import Struct, msgpack, structs

from wakemap import model
from wakemap.batch import Batch
from wakemap.node.bodies import put_back
from wakemap.node.host import kernel
from wakemap.node.storage.batch_log import Write
from wakemap.node.writing.clocks import Clocks
from wakemap.node.writing.received import Received
from wakemap.node.writing.sparing import Sparing, Sums
from wakemap.replication import Craft, Face, Fold, Folded, Summary, owner, provisioned, remember
from wakemap.roster import Moment

_RECORD, _MOST_BOOTS = "place/discard", 64
_NAMED_FEEDS = 4  # Each takes 14 bytes of a roster, for each craft that was discarded.
_NO_ROWS = Received(Batch(*np.zeros((5, 0))), 0.0)
_MODEL, _MACHINE = Sums(model.generation, model.renewed, put_back), Clocks()


class _Heard(Struct, frozen=True, array_like=True):
    generation: int
    boot: int = 0
    uptime_s: float = -inf
    t: float = -inf
    ahead_s: dict[int, float] = {}
    sensor_t: float = inf
    """By the sensor whose clock was furthest ahead, or by the craft's if none had called."""
    name: str = ""
    given_t: float = inf
    """By the command's own date, if the craft heard of it only later."""


class LastDiscard:
    def __init__(
        self,
        craft: Face,
        records: Mapping[str, bytes],
        write: Write,
        copied: bool = False,
        sums: Sums = _MODEL,
        clocks: Clocks = _MACHINE,
    ) -> None:
        """`records` are the ledger's, which may be old if it was `copied`."""
        self._craft, self._write, self._sums, self._clocks = craft, write, sums, clocks
        self._ahead_s = {kernel.BOOT_ID: 0.0}
        """By the boots of sensors' machines, how far their uptime is ahead of this one's."""
        self._sensors_ahead_s = -inf
        """The most by which a sensor's clock has been ahead of this uptime."""
        self._known_since: dict[tuple[int, int], float] = {}
        """By craft and generation, an uptime at which that discard had been given."""
        record = records.get(_RECORD)
        self._heard = msgpack.decode(record, type=_Heard) if record and not copied else None
        self.sparing = Sparing(records, write, sums, clocks)
        is_lost = records.keys().isdisjoint(provisioned())
        self.is_restored = copied or is_lost
        if self.is_restored:
            self.sparing.on_restored(has_run=is_lost or bool(record))
        if not self._heard:  # An old one must not pass for current at the next boot.
            write(_RECORD, b"")

    def tick(self, core: Craft) -> None:
        self.note()
        self.sparing.ask(core, _NO_ROWS)

    def note(self, by_command: bool = False) -> None:
        """Call it whenever the roster may have changed, or the craft may have caught up."""
        roster, me, heard, clocks = self._craft.roster, self._craft.me, self._heard, self._clocks
        generation, moment = roster.generation(me), roster.last_discard(me)
        self._known_since.setdefault((me, generation), clocks.uptime_s())
        self.sparing.note(generation, moment, by_command)
        self.sparing.inherit(self._own_heads(), moment)
        if by_command:
            self._heard = self._heard_now(generation, moment)
        elif heard and generation > heard.generation:
            self._heard = self._overheard(heard, generation, moment)
        elif heard is None and self._craft.ready:
            self._heard = _Heard(generation)
        if self._heard is not heard:
            self._write(_RECORD, msgpack.encode(self._heard))

    def _overheard(self, last: _Heard, generation: int, moment: Moment | None) -> _Heard:
        """One that this craft has obeyed before is no news."""
        last_t = min(last.t, last.given_t)
        if moment and (moment.name == last.name or (moment.confirmed and moment.fleet_t < last_t)):
            return structs.replace(last, generation=generation)
        if (moment and moment.confirmed) or self.sparing.was_restored_after(moment):
            return _Heard(generation)
        given_t = moment.fleet_t if moment and moment.fleet_t > -inf else inf
        return structs.replace(self._heard_now(generation, moment), given_t=given_t)

    def _heard_now(self, generation: int, moment: Moment | None) -> _Heard:
        now = _, uptime_s, t = self._clocks.boot(), self._clocks.uptime_s(), self._clocks.t()
        sensor_t = uptime_s + self._sensors_ahead_s if self._sensors_ahead_s > -inf else t
        name = moment.name if moment else ""
        return _Heard(generation, *now, dict(self._ahead_s), sensor_t, name)

    def _own_heads(self) -> Iterator[Summary]:
        craft = self._craft
        yield from (head for key, head in craft.summaries.items() if owner(key) == craft.me)

    def last_feeds(self) -> list[tuple[int, int, int]]:
        """For a discard to name: if their calls come again after a restore, they have no age."""
        last = dict[tuple[int, int], int]()
        for link in (link for head in self._own_heads() for link in head.counts.links):
            calls = [(run.stream, run.serial, run.first + len(run.rows) - 1) for run in link.guests]
            for stream, serial, number in (*calls, *((link.stream, *its) for its in link.feeds)):
                feed = stream, serial
                remember(last, feed, max(number, last.get(feed, 0)), _NAMED_FEEDS)
        return [(*feed, number) for feed, number in last.items()]

    def on_received(self, received: Received) -> None:
        """Even a batch that is then refused tells how its sensor's clocks compare."""
        self._sensors_ahead_s = max(self._sensors_ahead_s, received.clocks[1] - received.uptime_s)
        if received.sensor_uptime:
            boot, its_uptime_s = received.sensor_uptime
            self._ahead_s = dict(list(self._ahead_s.items())[-_MOST_BOOTS:])
            self._ahead_s[boot] = its_uptime_s - received.uptime_s

    def fold(self, learn: Callable[[Fold, int], Folded], fold: Fold) -> Folded | None:
        """`learn` gets it with a `Batch` for its `Received`, and the generation of the new sums."""
        self.note()
        roster, craft, received = self._craft.roster, owner(fold.stream), fold.rows
        moment, generation = roster.last_discard(craft), self._sums.generation(fold.fine)
        is_named = moment and moment.names(*fold.call)  # It is repeated after a restore.
        fold = fold._replace(rows=received.since(-inf) if is_named else self.judge(craft, received))
        if craft != self._craft.me:  # A discard that a retired craft never heard of takes all.
            has_heard = moment and (moment.confirmed or moment.t == -inf)  # Or 0.7.0 gave it.
            known = roster.generation(craft) if has_heard else received.feeds_generation
            return learn(fold, max(generation, min(known, roster.generation(craft))))
        generation = max(generation, roster.generation(craft))
        spared = self.sparing.spared(fold, generation, moment)
        return learn(spared, generation) if spared else None

    def judge(self, craft: int, received: Received) -> Batch:
        """`craft` is this one, or a retired one whose call was in doubt."""
        if craft == self._craft.me and (age_s := self._age_as_heard_s(received)) < inf:
            return received.since(age_s)
        return received.since(self._age_as_given_s(craft, received))

    def _age_as_heard_s(self, received: Received) -> float:
        """The discard's age when the batch came. It is negative if the batch came first."""
        heard, uptime_s = self._heard or _Heard(0), received.uptime_s
        if heard.boot == self._clocks.boot():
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
        discard = craft, roster.generation(craft)
        known = self._known_since.setdefault(discard, self._clocks.uptime_s())
        ages_s = [now - moment.t for now in received.clocks]
        if moment.craft_t is not None:
            ages_s.append(received.clocks[0] - moment.craft_t)
        return max((each for each in ages_s if each >= received.uptime_s - known), default=inf)
