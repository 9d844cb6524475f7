"""Fits `src/wakemap/questions/fitted.json`, one part at a time. It needs `pip install jax`.

    python scripts/fit_questions.py network        then tails, and report

Each vessel of the AIS files is either for tuning or for the report, by its number. Tuning asks only
about the first kind in the week's first four days, and the report only about the second in the last
three. Invented traffic has other seeds for the report. No map has seen the rows that it is asked.
"""

import pickle
from functools import cache
from pathlib import Path
from typing import NamedTuple

import click
import msgspec
import numpy as np
from msgspec.structs import replace

from wakemap import model
from wakemap.area import Area
from wakemap.batch import Batch
from wakemap.lab.accuracy import forecasts, holdout, oddness
from wakemap.lab.accuracy.forecasts import SECONDS, TEN_MINUTES, Trial
from wakemap.lab.accuracy.shares import share_out
from wakemap.lab.worlds import KINDS, make_world, voyages
from wakemap.lab.worlds.estuary import START_T, Estuary
from wakemap.questions import Passes, Sea, fitted, forecasting, matching, weighing
from wakemap.tracks import Tracks, speeds

ROOT = Path(__file__).parents[1]
AIS, CACHE = ROOT.parent / "shared/ais", ROOT / "build/fit_questions"
DAY_S, HIDDEN_UNITS = 86_400, 40
FALSE_ALARMS = np.array([0.0005, 0.007, 0.002, 0.002, 0.001])
"""By reason. Few go to the wrong way, since a harbour's counts hardly ever show it."""
BENDS = {"straight": 0, "arcs": 1, "bends": 5}


class Case(NamedTuple):
    traffic: str
    """`week`, `hour`, `estuary`, one of BENDS, or a kind of world."""
    seed: int
    taught: str = "most"
    """Which rows the fleet learns from: see `split`."""
    craft: int = 12
    asked: str = "rest"
    """The other rows; those with `noisy` or with `backward` velocities; the other vessels of the
    `hour`; `strangers`, from another seed's world; or strangers on routes of one of BENDS."""


# With the number of questions of each.
TUNING = {
    Case("week", 101): 5000,
    Case("week", 102, craft=30): 5000,
    Case("week", 107, craft=9): 5000,
    Case("week", 108, "last days", 30): 5000,
    Case("week", 107, craft=9, asked="backward"): 1500,
    Case("week", 101, asked="hour"): 800,
    Case("week", 103, "few", asked="hour"): 800,
    Case("week", 103, "few"): 1500,
    Case("week", 104, "slow"): 1500,
    Case("week", 105, "two hours"): 1000,
    Case("week", 106, "fast"): 1000,
    Case("hour", 101): 400,
    Case("estuary", 101): 1500,
    Case("estuary", 102, "few"): 700,
    Case("arcs", 101): 500,
    Case("bends", 103, craft=3): 1000,
    Case("straight", 102): 700,
    Case("straight", 104, craft=3): 700,
    Case("mixed", 101, craft=60): 800,
    Case("mixed", 101, craft=60, asked="noisy"): 400,
    Case("mixed", 101, craft=60, asked="strangers"): 1000,
    Case("lanes", 101, craft=60, asked="strangers"): 1000,
    Case("harbour", 101, craft=60, asked="strangers"): 1000,
    Case("harbour", 102, craft=60, asked="strangers"): 1500,
    Case("lanes", 102, craft=60, asked="strangers"): 1500,
    Case("lanes", 101, craft=60, asked="bends"): 800,
    Case("straight", 102, asked="straight"): 500,
    **{Case(on, 101, asked=asked): 700 for on in ("arcs", "estuary") for asked in BENDS},
    Case("harbour", 101, craft=60): 800,
    Case("lanes", 101, craft=60): 600,
}
REPORT = [
    *(Case("week", seed, craft=9) for seed in range(3)),
    Case("week", 3, craft=300),
    Case("week", 0, "first days"),
    *(Case("week", 0, craft=9, asked=asked) for asked in ("backward", "hour")),
    *(Case("week", 1, taught) for taught in ("few", "slow", "fast", "two hours")),
    *(Case(traffic, 1) for traffic in ("hour", "estuary", *BENDS)),
    *(Case(kind, 1, craft=60) for kind in ("lanes", "forks", "fields4", "harbour")),
    *(Case("lanes", 1, craft=60, asked=asked) for asked in ("noisy", "strangers")),
    *(Case(kind, 1, craft=60, asked="strangers") for kind in ("forks", "fields4", "harbour")),
    *(Case(on, 1, asked=asked) for on in ("estuary", "arcs") for asked in ("straight", "arcs")),
]


@cache
def ais(name):
    file = {"week": "2020-12-01_to_07", "hour": "2020-06-30_first_hour"}[name]
    return holdout.load(AIS / f"new_york_{file}.csv.gz", 60_000, (-74.03, 40.64))[0]


def vessels(rows):
    return rows.track & 0xFFFF_FFFF


def as_rows(table):
    table = table[table[:, 0].argsort()]
    return Batch(START_T + table[:, 0], *table.T[1:5].copy(), table[:, 5].astype(np.int64))


def split(rows, taught, seed):
    """The rows to learn from, and those to ask about."""
    ids, vessel = np.unique(vessels(rows), return_inverse=True)
    rank = np.random.default_rng(seed).permutation(len(ids))[vessel] / len(ids)
    day, is_fast = (rows.t - rows.t.min()) / DAY_S, np.hypot(rows.vx, rows.vy) > 7
    slow = (np.bincount(vessel, is_fast) < 0.03 * np.bincount(vessel))[vessel]
    masks = {
        "most": (rank < 0.7, rank >= 0.7),
        "few": ((rank < 0.15) & (day < 3), rank >= 0.15),
        "slow": (slow & (rank < 0.6) & (day < 4), slow & (rank >= 0.6)),
        "fast": (~slow & (day < 2), slow),
        "two hours": ((rank < 0.5) & (day * 12 // 1 == 7), rank >= 0.5),
        "first days": (day < 4, day >= 4),
        "last days": (day >= 4, day < 4),
    }
    return [rows[mask] for mask in masks[taught]]


def world(kind, seed, craft):
    size_m = 40_000 * (craft / 300) ** 0.5
    return make_world(kind, seed, Area(width_m=size_m, height_m=size_m), craft)


def an_hour_later(made):
    """Some of a world's vessels, every 30 s."""
    rng, tables = np.random.default_rng(0), []
    for t, fleet in made.sailing(range(3600, 6000, 30)):
        seen = rng.normal(np.c_[fleet.xy, fleet.velocity], (8, 8, 0.25, 0.25))
        tables.append(np.c_[np.full(len(seen), t), seen, fleet.id][:: len(seen) // 400 + 1])
    return as_rows(np.vstack(tables))


def on_arcs(bend, seed, count, vessels_an_hour):
    rng = np.random.default_rng(seed)
    arcs = [voyages.random_arc(rng, 30_000, vessels_an_hour) for _ in range(count)]
    arcs = [voyages.Arc(**vars(arc) | {"turn": BENDS[bend] * arc.turn}) for arc in arcs]
    return as_rows(np.vstack([arc.voyages(rng, 4 * 3600, 30) for arc in arcs]))


def learn(traffic, seed, taught, craft):
    """The bodies, the rows that they hold if those are few, and other rows."""
    learners, bodies = [model.Learner() for _ in range(craft)], [b""] * craft
    if traffic in KINDS:
        made = world(traffic, seed, craft)
        for scans in made.traffic(range(craft), START_T, range(120)):
            for index, batch, _ in scans:
                bodies[index] = model.publish(bodies[index], learners[index].fold(batch))
        return bodies, None, an_hour_later(made)
    if traffic in BENDS:
        rows = on_arcs(traffic, seed, 8, 10)
    else:
        rows = Estuary(seed).reports(3) if traffic == "estuary" else ais(traffic)
    training, others = split(rows, taught, seed)
    for index, share in enumerate(share_out(training, craft)):
        for batch in share:
            bodies[index] = learners[index].fold(batch)
    return bodies, training, others


@cache
def prepared(case):
    """The map, its training rows, the tracks to ask about, and which of their rows may be asked."""
    path = CACHE / "-".join(map(str, case[:4]))
    if not path.exists():
        CACHE.mkdir(parents=True, exist_ok=True)
        path.write_bytes(pickle.dumps(learn(*case[:4])))
    bodies, training, rows = pickle.loads(path.read_bytes())
    fleet_map = model.Fuser().fuse({f"craft-{k:04}": body for k, body in enumerate(bodies)})
    if case.asked == "hour":
        rows = ais("hour")[~np.isin(vessels(ais("hour")), vessels(training))]
    elif case.asked == "strangers":
        rows = an_hour_later(world(case.traffic, case.seed + 10, case.craft))
    elif case.asked in BENDS:
        rows = on_arcs(case.asked, case.seed + 10, 100, 1)
    tracks, allowed = Tracks(rows), np.ones(len(rows), bool)
    if case.traffic in ("week", "hour"):
        allowed = vessels(rows) % 2 == (case not in TUNING)
        if "hour" not in (case.traffic, case.asked):
            allowed &= (rows.t >= ais("week").t.min() + 4 * DAY_S) == (case not in TUNING)
    return fleet_map.during("all"), training, tracks, allowed[tracks.given_rows]


@cache
def trial(case, count, hard=False):
    """If `hard`, some vessels are at rest, and some have only one or two reports."""
    _, _, tracks, allowed = prepared(case)
    rng = np.random.default_rng(1)
    wanted = (speeds(tracks.table) > 1) | (rng.random(len(allowed)) < 0.07 * hard)
    reports, moved = Trial.of(tracks, count, allowed & wanted)
    if case.asked == "backward":  # The week's velocities know the next position.
        step = reports[:, -1] - reports[:, -2]
        reports[step[:, 0] > 0, -1, 3:] = (step[:, 1:3] / step[:, :1].clip(1))[step[:, 0] > 0]
    elif case.asked == "noisy":
        reports[..., 3:] += rng.normal(0, 0.7, reports[..., 3:].shape)
    for kept, share in (1, 0.12), (2, 0.04):
        cut = rng.random(len(reports)) < share * hard
        reports[cut, :-kept] = reports[cut, -kept, None]
    return Trial(reports, moved)


def guesses(case, asked):
    sea = Sea(prepared(case)[0].cells)
    for some in np.array_split(np.arange(len(asked.reports)), len(asked.reports) // 100 + 1):
        found = weighing.guesses(sea, asked.reports[some], SECONDS)
        yield found, asked.moved[..., some]


def fit_network(steps=18_000):
    """By the likelihood of the true places."""
    import jax
    from jax.example_libraries import optimizers

    def loss(network, moved, run_m, followed, signs, truth):
        found = weighing.Guesses(moved.swapaxes(0, 1), run_m, followed, signs)
        weight, mean, (xx, xy, yy) = weighing.weighed(found, network, jax.numpy)
        (x, y), det = truth.T[..., None] - mean, (xx * yy - xy * xy).clip(4000)
        fit = (yy * x * x - 2 * xy * x * y + xx * y * y) / det + jax.numpy.log(det)
        nats = jax.nn.logsumexp(jax.numpy.log(weight + 1e-12) - fit / 2, axis=1)
        return 3e-4 * sum((each**2).sum() for each in network[:2]) - nats.clip(-40).mean()

    parts = []
    for case, count in TUNING.items():
        for (moved, *others), truth in guesses(case, trial(case, count, True)):
            columns = moved.transpose(1, 2, 0, 3), *others, truth.transpose(1, 2, 0)
            parts.append([each[np.isfinite(truth[0])].astype("f4") for each in columns])
    columns, rng = list(map(np.concatenate, zip(*parts, strict=True))), np.random.default_rng(0)
    direct = np.zeros((signs := columns[3].shape[-1], 5))
    direct[-1, 1:] = -1.5  # The last sign is 1.
    start = rng.normal(0, 0.2, (signs, HIDDEN_UNITS)), rng.normal(0, 0.05, (HIDDEN_UNITS, 5))
    begin, update, weights = optimizers.adam(lambda step: 0.015 * (1 - step / steps))

    @jax.jit
    def improved(step, state, some):
        slope = jax.grad(loss)(weights(state), *some)
        return update(step, optimizers.clip_grads(slope, 3.0), state)

    state = begin([*start, direct])
    for step in range(steps):
        some = rng.integers(len(columns[0]), size=256)
        state = improved(step, state, [column[some] for column in columns])
    return fitted.Network(*(np.array(each, float).round(3).tolist() for each in weights(state)))


def fit_tails():
    """An exponential for each reason, through the surprise that one voyage in 20 reaches and that
    which its share of FALSE_ALARMS does."""
    worst = []
    for case in list(TUNING)[:4]:
        fleet_map, _, tracks, _ = prepared(case)
        (rows, starts), passes = oddness.voyages(tracks), Passes(fleet_map.cells)
        parts = np.array_split(tracks.up_to(rows), len(rows) // 1000)
        surprise = np.vstack(
            [matching.Evidence(fleet_map, passes, each).surprise for each in parts]
        )
        # So rare an event needs all the voyages that there are: only the last days are left out.
        early = tracks.table[rows[starts], 0] < ais("week").t.min() + 4 * DAY_S
        worst.append(np.maximum.reduceat(surprise, starts)[early])
    common = np.quantile(np.vstack(worst), 0.95, axis=0)
    limits = np.quantile(np.vstack(worst), 1 - FALSE_ALARMS, axis=0).diagonal()
    return fitted.Tails(rounded(limits), rounded((limits - common) / np.log(0.05 / FALSE_ALARMS)))


def rounded(values):
    return [float(f"{value:.3g}") for value in values]


def report():
    print("Over dead reckoning's at 2, 5, 10, 20 minutes: medians, means. In the 90% region; nats")
    for case in REPORT:
        asked = trial(case, 1500)
        start, sea = asked.reports[:, -1, 1:3].T[:, None], Sea(prepared(case)[0].cells)
        found = forecasting.forecast(sea, Area(), range(len(start.T)), asked.reports, SECONDS)
        best = np.transpose([(each.x, each.y) for each in found], (1, 2, 0)) - start
        medians = np.divide(asked.medians_m(best), asked.medians_m(asked.reckoned))
        means = asked.errors_m(best).mean(axis=1) / asked.errors_m(asked.reckoned).mean(axis=1)
        pairs = zip(found, (start + asked.moved)[:, TEN_MINUTES].T, strict=True)
        known = [(each, place) for each, place in pairs if np.isfinite(place[0])]
        nats, rank = np.transpose([forecasts.density_and_rank(f, TEN_MINUTES, p) for f, p in known])
        figures = *medians, *means, (rank < 0.9).mean(), nats.mean()
        print(f"{' '.join(map(str, case)):30} {len(found):5}", *(f"{v:5.2f}" for v in figures))


FITS = {"network": fit_network, "tails": fit_tails}


@click.command(help=__doc__)
@click.argument("part", type=click.Choice([*FITS, "report"]))
def main(part):
    if part == "report":
        return report()
    numbers = replace(fitted.FITTED, **{part: FITS[part]()})
    fitted.FILE.write_bytes(msgspec.json.encode(numbers) + b"\n")


if __name__ == "__main__":
    main()
