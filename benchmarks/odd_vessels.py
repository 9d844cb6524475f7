"""Sets `match` beside the best test of each planted fault, in invented estuaries. See `--help`.

That test is the ratio of two densities of place and velocity: of the fault's reports, and of
ordinary ones (Neyman and Pearson). Nearest neighbours give both, from raw rows: those of so many
days that they stand for the truth, and those that the fleet was taught. Unlike `match`, it is told
how the faults are made, and its limits are fitted to the very voyages on which it is scored.
"""

import click
import numpy as np
from scipy.spatial import KDTree

from wakemap import model, questions
from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.lab.accuracy import oddness
from wakemap.lab.accuracy.shares import share_out
from wakemap.lab.worlds.estuary import START_T, Estuary
from wakemap.tracks import Tracks

TAUGHT_DAYS, ASKED_DAYS, ALL_DAYS = (1, 7), (7, 10), 60
FALSE_ALARMS = 0.007, 0.002, 0.002
"""For speeding, straying and drifting, as `scripts/fit_questions.py` shares them out."""
SCALE, NEIGHBOURS = np.array([100, 100, 0.7, 0.7]), 8


def matched(taught: Batch, ordinary: Floats, starts: Floats, faults: list[Floats]) -> list[float]:
    """The share of false alarms, and those of each fault that are found."""
    fine = {}
    for craft, batches in enumerate(share_out(taught, 3)):
        *_, fine[str(craft)] = map(model.Learner().fold, batches)
    ever = model.Fuser().fuse(fine).during("all")
    passes = questions.Passes(ever.cells)

    def alarms(runs: Floats) -> list[bool]:
        parts = np.array_split(runs, len(runs) // 1000 + 1)
        found = (questions.match(ever, passes, range(len(part)), part) for part in parts)
        return [each.rarity < oddness.ALARM for own in found for each in own]

    false = np.logical_or.reduceat(alarms(ordinary), starts)
    return [float(np.mean(own)) for own in (false, *map(alarms, faults))]


def best(known: Batch, ordinary: Floats, starts: Floats, faults: list[Floats]) -> list[float]:
    """The same. No test is made of a run whose reports are too few."""
    tracks = Tracks(known)

    def distances(rows: Floats, runs: Floats) -> Floats:
        found = KDTree(rows[:, 1:] / SCALE).query(runs[:, -4:, 1:] / SCALE, [NEIGHBOURS])[0]
        return np.log(found[..., 0] + 1e-9).mean(axis=1)

    is_whole, false, found = (np.diff(ordinary[:, -4:, 0]) > 0).all(axis=1), [], []
    usual, examples = distances(tracks.table, ordinary), oddness.planted(tracks, len(known))[1:]
    for runs, own, share in zip(faults, examples, FALSE_ALARMS, strict=True):
        ratios = np.where(is_whole, usual - distances(own[:, -1], ordinary), -np.inf)
        worst = np.maximum.reduceat(ratios, starts)
        false.append(worst > (limit := np.quantile(worst, 1 - share)))
        found.append(np.mean(distances(tracks.table, runs) - distances(own[:, -1], runs) > limit))
    return [float(np.any(false, axis=0).mean()), *map(float, found)]


@click.command(help=__doc__)
@click.argument("seeds", nargs=-1, type=int, required=True)
def main(seeds: list[int]) -> None:
    scores: dict[str, list[list[float]]] = {}
    for seed in seeds:
        rows = Estuary(seed).reports(ALL_DAYS)
        day = (rows.t - START_T) // 86_400
        asked = Tracks(rows[(day >= ASKED_DAYS[0]) & (day < ASKED_DAYS[1])])
        at, starts = oddness.voyages(asked)
        trial = asked.up_to(at), starts, oddness.planted(asked, 1000)[1:]
        for days in TAUGHT_DAYS:
            for name, test in ("match", matched), ("best", best):
                scores.setdefault(f"{name}, {days} d", []).append(test(rows[day < days], *trial))
        scores.setdefault("best, truth", []).append(best(rows[day >= ASKED_DAYS[1]], *trial))
    click.echo(f"{'':12}" + "".join(f"{name:>10}" for name in ("false", *oddness.FAULTS[1:])))
    for name, own in scores.items():
        click.echo(f"{name:12}" + "".join(f"{share:10.1%}" for share in np.mean(own, axis=0)))


if __name__ == "__main__":
    main()
