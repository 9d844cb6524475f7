"""What it costs that only a square's owner sends its AIS: real rules and learners, and no network.

    PYTHONPATH=tests python benchmarks/shared_ais_model.py lanes --craft 24 --motion roam --faults
    PYTHONPATH=tests python benchmarks/shared_ais_model.py AIS_FILE --craft 6

The receivers and faults are those of tests/feeder/receivers.py. Lanes run for an hour. A file gives
one day for each seed, and the next day tests the velocities. With `--rule first`, each report goes
to the first craft that heard it, and is learned from if that craft follows its vessel.
"""

import json
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import click
import numpy as np
from feeder.receivers import Receivers, Totals, lanes, run

from wakemap import model
from wakemap.area import KNOT_M_S, Area
from wakemap.batch import ONLY_COUNTED, Watch
from wakemap.feeder import hearing
from wakemap.feeder.lookout import joined
from wakemap.lab.accuracy import holdout
from wakemap.lab.accuracy.answers import from_map

START_T, DAY_S, FOLD_S = 1_767_600_000, 86_400, 60


def traffic(world, seed):
    """Rows from time 0, rows to test on, and the area's size."""
    if world == "lanes":
        return lanes(seed, 3600), lanes(seed, 600), 20_000
    rows, area = holdout.load(Path(world), 40_000)
    rows = rows[area.distance_m(rows.x, rows.y) == 0]
    rows = replace(rows, t=rows.t - rows.t[0] - seed * DAY_S)
    return rows[rows.t // DAY_S == 0], rows[rows.t // DAY_S == 1], 40_000


def by_owners(rows, receivers, faults, totals):
    """Each craft's batches, a minute at a time."""
    waiting, owned = {}, {}
    for step, (feeds, sent, heard) in enumerate(run(rows, receivers, faults=faults)):
        totals.heard += heard.any(axis=0).sum()
        for feed in feeds:
            totals.changes += len(feed.ownership.owned.items() ^ owned.get(feed.name, {}).items())
            owned[feed.name] = dict(feed.ownership.owned)
        for craft, span in sent:
            totals.add(span)
            waiting.setdefault(craft, []).append(span)
        if step % (FOLD_S // 10) == 0:
            for craft, spans in waiting.items():
                for span in joined(spans):
                    water = hearing.water(sorted(span.squares))
                    watch = Watch(START_T + span.t, span.seconds, water, "ais", ais=True)
                    yield craft, replace(span.rows, t=span.rows.t + START_T, watch=watch)
            waiting = {}


def by_first(rows, receivers, _faults, totals):
    left_t = [{} for _ in range(receivers.count)]
    for part in np.split(np.arange(len(rows)), np.flatnonzero(np.diff(rows.t // FOLD_S)) + 1):
        some, taken = rows[part], np.zeros(len(part), bool)
        for craft, heard in enumerate(receivers.hear(some.t[0], some)):
            left_t[craft] |= dict(
                zip(some.track[heard & taken], some.t[heard & taken], strict=True)
            )
            own = some[heard & ~taken]
            follows = own.t - [left_t[craft].get(vessel, -np.inf) for vessel in own.track] > 270
            track = np.where(follows, own.track, ONLY_COUNTED)
            totals.rows += len(own)
            totals.heard += len(own)
            taken |= heard
            if len(own):
                yield craft, replace(own, t=own.t + START_T, track=track)


def trial(world, craft, motion, faults, rule, seed):
    rows, test, size_m = traffic(world, seed)
    ranges = (0.4, 0.8) if motion == "stand" else (0.2, 0.4)
    receivers, totals = Receivers(seed, craft, size_m, motion, ranges), Totals()
    totals.heard = totals.changes = 0
    learners, fine, published, sent_bytes = {}, {}, {}, 0
    for one, batch in {"owner": by_owners, "first": by_first}[rule](
        rows, receivers, faults, totals
    ):
        name = f"craft-{one:03}"
        fine[name] = learners.setdefault(name, model.Learner()).fold(batch, model.Hint())
        old = published.get(name, b"")
        published[name] = model.publish(old, fine[name])
        sent_bytes += len(model.diff(old, published[name]))
    fused, seconds = model.Fuser().fuse(fine).during("all"), rows.t[-1]
    moving = np.hypot(rows.vx, rows.vy) >= KNOT_M_S
    weights, true = (
        hearing.Hearing(Area()).hear(rows, None, rows.t + 1e9) * moving / seconds,
        Counter(),
    )
    for square, weight in zip(hearing.squares_of(rows).tolist(), weights, strict=True):
        true[square] += weight
    test = test[np.hypot(test.vx, test.vy) >= KNOT_M_S]
    answers = from_map(fused)(np.c_[test.x, test.y])
    likely = np.exp(answers.log_densities(np.c_[test.vx, test.vy]))
    likely = np.bincount(answers.point, likely, len(test))
    found, everywhere = totals.vessels(), true.total()
    return {
        "nats": np.log(0.99 * likely + 0.01 / (np.pi * 15**2)).mean(),
        "patterns": len(fused.patterns),
        "vessels_on_patterns": sum(pattern.vessels for pattern in fused.patterns) / everywhere,
        "vessels": sum(found.values()) / everywhere,
        "error_by_square": sum(abs(found.get(at, 0) - true[at]) for at in true) / everywhere,
        "rows_of_those_heard": totals.rows / totals.heard,
        "squares_changed_s": totals.changes / seconds,
        "bytes_s": sent_bytes / seconds,
    }


@click.command()
@click.argument("world")
@click.option("--craft", default=6)
@click.option("--motion", type=click.Choice(["stand", "patrol", "roam"]), default="stand")
@click.option("--faults", is_flag=True)
@click.option("--rule", type=click.Choice(["owner", "first"]), default="owner")
@click.option("--seed", "first_seed", default=0, help="The first of three.")
def main(first_seed, **options):
    with ProcessPoolExecutor(3) as pool:
        given = options.pop("world"), *map(options.get, ("craft", "motion", "faults", "rule"))
        results = list(pool.map(partial(trial, *given), range(first_seed, first_seed + 3)))
    print(json.dumps({name: [round(one[name], 3) for one in results] for name in results[0]}))


if __name__ == "__main__":
    main()
