"""How much a standing sensor tells its craft of what it watched."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Literal

import numpy as np
from msgspec import structs

from wakemap.batch import Batch
from wakemap.feeder.watches import Stretch
from wakemap.lab.accuracy.observers import CRAFT, Observer
from wakemap.lab.accuracy.shares import share_out

Way = Literal["states", "says nothing", "shares out", "comes as files"]
WAYS: Sequence[Way] = "states", "shares out", *2 * ("says nothing", "comes as files")
_MMSI = 367_000_000


def live(observer: Observer, way: Way, batch: Batch) -> Iterator[tuple[str, Batch]]:
    """The craft that get a live sensor's batch. Two may each get half of its vessels."""
    if way == "states":
        yield observer.craft, batch
    elif way == "shares out" and batch.track is not None:
        first = CRAFT.index(observer.craft)
        for half in 0, 1:
            yield CRAFT[first - half], replace(batch[batch.track % 2 == half], watch=None)
    elif way != "comes as files":
        yield observer.craft, replace(batch, watch=None)


def files(
    rng: np.random.Generator, observer: Observer, batches: Sequence[Batch]
) -> Iterator[tuple[str, Batch]]:
    """Its rows, cut into one to four files that one ledger feeds to one to three craft."""
    if not (parts := [batch.columns() for batch in batches if len(batch)]):
        return
    rows = (rows := Batch.joined(parts))[rows.t.argsort(kind="stable")]
    if observer.kind == "ais" and rows.track is not None:
        rows = replace(rows, track=rows.track + _MMSI)
    count, craft, ledger = rng.integers(1, 5), int(rng.integers(1, 4)), list[Stretch]()
    number = (rows.t - rows.t[0]) * count // (np.ptp(rows.t) + 1)
    for each in range(count):
        for name, share in zip(
            CRAFT, share_out(rows[number == each], craft, ledger=ledger), strict=False
        ):
            for batch in share:
                watch = batch.watch and structs.replace(
                    batch.watch, source=f"file {observer.source}"
                )
                yield name, replace(batch, watch=watch)
