"""Holds back a live source's doubted AIS reports, and no others.

They go into batches of their own, which state no time, and wait on disk like any that is planned.
So the watch goes out on time, and a square's owner is known before its reports wait.
"""

import numpy as np

from wakemap.feeder.parcel import Parcel
from wakemap.readers.doubts import Fate
from wakemap.readers.live import LiveSource
from wakemap.readers.live_motion import CONTRADICTED


class Doubted:
    def __init__(self, source: LiveSource) -> None:
        self._source = source
        self.waiting: list[Parcel] = []

    def parted(self, parcels: list[Parcel]) -> list[Parcel]:
        """The same rows, with one fate in each batch."""
        found = []
        for parcel in parcels:
            fates = np.array(self._fates(parcel), object)
            found.append(parcel.with_rows(fates == Fate.SOUND, of=parcel))
            doubted = (its for fate in (Fate.WAITING, Fate.WRONG) if (its := fates == fate).any())
            found += [parcel.emptied().with_rows(rows, of=parcel) for rows in doubted]
        return found

    def settled(self, parted: list[Parcel], is_ending: bool) -> tuple[list[Parcel], list[Parcel]]:
        """Of these and those that wait: the batches to send, and those that are wrong."""
        parcels, self.waiting = self.waiting + parted, []
        sound, wrong = list[Parcel](), list[Parcel]()
        for parcel in parcels:
            if Fate.WRONG in (fates := self._fates(parcel)):
                self._source.skipped.add(CONTRADICTED, count=len(parcel))
                wrong.append(parcel)
            else:
                (self.waiting if Fate.WAITING in fates and not is_ending else sound).append(parcel)
        return sound, wrong

    def _fates(self, parcel: Parcel) -> list[Fate]:
        if not parcel.body["watch"]["ais"]:
            return [Fate.SOUND] * len(parcel)
        keys = zip(*(parcel.body[name] for name in ("t", "vx", "vy")), strict=True)
        return self._source.motion.sentences.doubts.fates(list(keys))
