"""When this craft heard of its last discard, which takes what its feeds still held then.

The machine's uptime dates it. After a reboot its wall clock does, or the sensor's if that one has
plainly gone back. It is also dated by the uptime of each sensor's machine, for the rows that such a
machine sends after it has rebooted and lost the time.

A craft whose disk may be old cannot tell news of a discard from one that it once knew, so until it
has caught up only the command itself dates one. Where nothing does, a backlog is learned: a second
discard mends that mistake, and nothing would mend the other.
"""

import time
from collections.abc import Mapping
from math import inf

from msgspec import Struct, msgpack

from wakemap.node.host import kernel
from wakemap.node.storage.batch_log import Write
from wakemap.replication import Face

_RECORD, _MOST_BOOTS = "place/discard", 64


class _Heard(Struct, frozen=True, array_like=True):
    generation: int
    boot: int = 0
    uptime_s: float = -inf
    t: float = -inf
    ahead_s: dict[int, float] = {}


class LastDiscard:
    def __init__(self, craft: Face, records: Mapping[str, bytes], write: Write) -> None:
        """`records` are the ledger's, or none if that may be old."""
        self._craft, self._write = craft, write
        self._ahead_s = {kernel.BOOT_ID: 0.0}
        """By the boots of sensors' machines, how far their uptime is ahead of this one's."""
        record = records.get(_RECORD)
        self._heard = msgpack.decode(record, type=_Heard) if record else None
        if not record:  # An old one must not pass for current at the next boot.
            write(_RECORD, b"")

    def note(self, by_command: bool = False) -> None:
        """Call it whenever the roster may have changed, or the craft may have caught up."""
        generation, heard = self._craft.roster.generation(self._craft.me), self._heard
        if by_command or (heard and generation > heard.generation):
            now = kernel.BOOT, kernel.uptime(), time.time()
            self._heard = _Heard(generation, *now, dict(self._ahead_s))
        elif heard is None and self._craft.ready:
            self._heard = _Heard(generation)
        if self._heard is not heard:
            self._write(_RECORD, msgpack.encode(self._heard))

    def age_s(self, sensor_t: float = -inf, booted: tuple[int, float] | None = None) -> float:
        """`sensor_t` is the present, by the sensor's clock. Given a boot of its machine, and when
        that began by the same clock, only its uptime is used."""
        self.note()
        heard, uptime_s = self._heard or _Heard(0), kernel.uptime()
        if booted:
            boot, its_uptime_s = booted[0], sensor_t - booted[1]
            self._ahead_s = dict(list(self._ahead_s.items())[-_MOST_BOOTS:])
            self._ahead_s[boot] = its_uptime_s - uptime_s
            return its_uptime_s - heard.uptime_s - heard.ahead_s.get(boot, -inf)
        if heard.boot == kernel.BOOT:
            return uptime_s - heard.uptime_s
        ages_s = (now - heard.t for now in (time.time(), sensor_t))
        return next((age_s for age_s in ages_s if age_s >= uptime_s), inf)
