"""For `air_model.py`: the real model's bodies, recorded from a few sectors and reused."""

import os
import pickle
from functools import partial
from itertools import accumulate, count, pairwise
from pathlib import Path
from random import Random

from draft_cost import Recording, sightings

from wakemap import model
from wakemap.lab.air import area_for
from wakemap.lab.bench import ageing
from wakemap.lab.worlds import make_world
from wakemap.node.writing.budget import Budget

SECTORS = range(1, 48, 3)
REPORT_HZ = 2.5, 3.5
"""Of each vessel. Batches then have about 150 rows, and are uneven."""


def cached(make, cache, *arguments):
    path = Path(cache, "-".join(map(str, ("tape", *arguments))) + ".pickle")
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        (draft := path.with_suffix(f".{os.getpid()}")).write_bytes(pickle.dumps(make(*arguments)))
        draft.replace(path)
    return pickle.loads(path.read_bytes())


def packed(bodies):
    return [model.diff(*pair) for pair in pairwise([b"", *bodies])]


def unpacked(changes):
    return [*accumulate(changes, model.patch, initial=b"")][1:]


def fine_bodies(kind, motion, age_s, span_s):
    """For each of the sectors: its coarse body at that age, and its fine ones from then on.

    One that moves has flown real sorties. Its tape leaves out the time at its dock.
    """
    world = make_world(kind, 5, area_for(48), 48, motion=motion, report_hz=REPORT_HZ)
    aged = ageing.age(world, SECTORS, age_s) if age_s else {}
    learners = {
        s: model.Learner.restore(aged[s].learner) if aged else model.Learner() for s in SECTORS
    }
    made = {s: [aged[s].fine if aged else b""] for s in SECTORS}
    traffic = world.traffic(SECTORS, ageing.START_T, count(age_s))
    while short := {sector for sector, fines in made.items() if len(fines) <= span_s}:
        for sector, batch, _ in next(traffic):
            if sector in short:
                made[sector].append(learners[sector].fold(batch))
    return [(aged[s].coarse if aged else b"", packed(made[s])) for s in SECTORS]


def with_coarse(cache, kind, motion, age_s, span_s, detail_bytes_s):
    made, random = [], Random(0)
    for coarse, fines in cached(fine_bodies, cache, kind, motion, age_s, span_s):
        tape, budget = [coarse], Budget(detail_bytes_s, 0, random)
        for second, fine in enumerate(unpacked(fines)[1:]):
            tape.append(budget.publish(tape[-1], fine, second))
        made.append((packed(tape), fines))
    return made


def day_so_far(kind, motion, hour, span_s):
    """For each sector: its recorder's records and draft at that hour, and its next scans."""
    world = make_world(kind, 5, area_for(48), 48, motion=motion, report_hz=REPORT_HZ)
    crafts, first_s = {sector: Recording(sector) for sector in SECTORS}, round(3600 * hour)
    for sector, seen in sightings(world, SECTORS, range(10, first_s + 1, 10), 10):
        crafts[sector].add(seen)
    scans = {sector: [] for sector in SECTORS}
    for sector, seen in sightings(world, SECTORS, range(first_s + 1, first_s + 1800 + span_s), 1):
        scans[sector] += [seen] * (len(scans[sector]) < span_s)
    for its in crafts.values():
        its.recorder.checkpoint()
    return [(crafts[sector].records, crafts[sector].draft, scans[sector]) for sector in SECTORS]


def tapes(span_s, kind, motion, detail_bytes_s, cache, age_s):
    """Pairs of a coarse body, under that budget of detail, and its fine one."""
    made = cached(partial(with_coarse, cache), cache, kind, motion, age_s, span_s, detail_bytes_s)
    return [[*zip(*map(unpacked, both), strict=True)] for both in made]
