"""Runs the model on one world without a network, and scores it."""

import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

import numpy as np

from wakemap import model
from wakemap.batch import Batch
from wakemap.lab.accuracy.answers import from_map
from wakemap.lab.accuracy.birth import BirthWatch
from wakemap.lab.accuracy.offline import OfflineFleet, stream_id
from wakemap.lab.accuracy.report import Costs, Report
from wakemap.lab.accuracy.scoring import score_map
from wakemap.lab.worlds import World

START_T = 1_767_600_000.0
_COUNT_EVERY_S, _MOST_COUNTS = 10, 60


def run_offline(
    world: World,
    times_s: Sequence[int],
    processes: int = 1,
    restart_s: int = 0,
    on_second: Callable[[int, dict[str, bytes]], None] | None = None,
) -> Report:
    """Scores the map at each of the rising times. `on_second` is shown every craft's body."""

    def traffic(craft: Sequence[int]) -> Iterator[list[tuple[int, Batch]]]:
        for scans in world.traffic(craft, START_T):
            yield [(sector, batch) for sector, batch, _ in scans]

    cut_s, healed_s = world.recipe.partition_s or (0, 0)
    west = np.flatnonzero(world.sectors.centres[:, 0] < world.area.width_m / 2)
    island = frozenset(map(stream_id, west.tolist()))
    report = Report(world.kind, world.seed, len(world.sectors), [])
    birth, fuser, ids = BirthWatch(world, healed_s), model.Fuser(), set[str]()
    samples, before = defaultdict[str, list[float]](list), dict[str, bytes]()
    count_every_s = max(_COUNT_EVERY_S, times_s[-1] // _MOST_COUNTS)
    with OfflineFleet(report.craft, traffic, processes, restart_s) as fleet:
        for now_s in range(1, times_s[-1] + 1):
            before = dict(fleet.bodies)
            fleet.step(island if cut_s < now_s <= healed_s else frozenset())
            if now_s > times_s[-1] / 2:
                for name, values in fleet.costs.items():
                    samples[name] += values
            if birth.due(now_s) and birth.is_listed(from_map(fuser.fuse(fleet.bodies))):
                birth.note_listed(now_s)
            if now_s % count_every_s == 0:
                fleet_map = fuser.fuse(fleet.bodies)
                report.pattern_counts.append(len(fleet_map.patterns))
                report.lost_ids += sum(fleet_map.resolve(name) is None for name in ids)
                ids = {pattern.id for pattern in fleet_map.patterns}
            if now_s in times_s:
                present = fuser.fuse(fleet.bodies)
                sources = from_map(present), from_map(present.during("all"))
                report.scores.append(score_map(world, now_s, *sources))
            if on_second:
                on_second(now_s, fleet.bodies)
    report.listing_limit_s, report.listed_after_s = birth.limit_s(times_s[-1]), birth.listed_after_s
    if samples:
        report.costs = _costs(world, samples, before, fleet.bodies)
    return report


def _costs(
    world: World, samples: dict[str, list[float]], before: dict[str, bytes], after: dict[str, bytes]
) -> Costs:
    fuser, bodies, fuse_ms = model.Fuser(), dict(before), []
    for changed in ([], *(list(after.items())[fifth::5] for fifth in range(5))):
        bodies.update(changed)
        started_s = time.process_time()
        fuser.fuse(bodies).velocity(*world.sectors.centres[:1].T)
        fuse_ms.append(1e3 * (time.process_time() - started_s))
    return Costs(
        delta_bytes=float(np.mean(samples["delta_bytes"])),
        whole_bytes=float(np.mean([len(model.diff(b"", body)) for body in after.values()])),
        fold_ms=float(np.mean(samples["fold_ms"])),
        fold_p99_ms=float(np.percentile(samples["fold_ms"], 99)),
        fuse_ms=float(np.mean(fuse_ms[1:])),
        cold_fuse_ms=fuse_ms[0],
    )
