"""The bytes of a stream's steps, coarse and fine, and the time that a reader takes for one.

python benchmarks/steps.py fields12 lanes mixed
python benchmarks/steps.py fields12 --motion patrol --age 24    # with uneven batches, a day old
python benchmarks/steps.py --fit    # fits the codec's priors afresh, and so changes the format
"""

import base64
import math
import multiprocessing
import re
import textwrap
import time
import zlib
from collections import Counter
from itertools import pairwise
from pathlib import Path

import click
import numpy as np

from wakemap import model
from wakemap.area import Area
from wakemap.kernels import codec
from wakemap.lab.bench import ageing
from wakemap.lab.worlds import KINDS, make_world
from wakemap.model.publish import priors

CRAFT, SECTORS, SECONDS = 48, (9, 20, 27, 38), 2400
SPANS_S, LEAP_S, DAY_S = (0, 12, 60, 300, 900, SECONDS), 1500, 86_400
UNEVEN = {"report_hz": (0.3, 3.5)}
MOVING = UNEVEN | {"motion": "patrol"}
FITTED = [(kind, {}) for kind in ("fields12", "harbour", "slow", "clutter", "untracked", "roam")]
FITTED += [(kind, UNEVEN) for kind in ("fields4", "lanes", "mixed")]
FITTED += [(kind, MOVING) for kind in ("fields12", "lanes", "mixed")]
FITTED = [(*each, 0, 1 + k % 2 * 2) for k, each in enumerate(FITTED)]
FITTED += [("mixed", UNEVEN, DAY_S, 4), ("fields12", UNEVEN, DAY_S, 3)]
FITTED += [("fields12", MOVING, DAY_S // 8, 4), ("fields12", MOVING, DAY_S, 3)]
FITTED += [("patrol", {}, DAY_S, 3)]
"""Each is a kind of world, its settings, its age, and the batches in a step."""
COARSE_WORTH, OLD_WORTH = 30, 8
"""How many fine steps one coarse step counts for in the fit, and how many young ones an old one."""

Run = tuple[list[bytes], list[bytes]]


def streams(kind: str, knobs: dict, age_s: int, batches: int, seed: int) -> list[Run]:
    """The coarse and the fine bodies of some sectors from that age on, so many batches apart."""
    size_m = 40_000 * math.sqrt(CRAFT / 300)
    world = make_world(kind, seed, Area(width_m=size_m, height_m=size_m), CRAFT, **knobs)
    held = {sector: (model.Learner(), [b""], [b""]) for sector in SECTORS}
    for sector, aged in ageing.age_here(world, age_s, SECTORS).items():
        held[sector] = model.Learner.restore(aged.learner), [aged.coarse], [aged.fine]
    folded = Counter()
    for scans in world.traffic(SECTORS, ageing.START_T, range(age_s, age_s + SECONDS)):
        hint = model.Hint(model.fleet_stamp(coarse[-1] for _, coarse, _ in held.values()))
        for sector, batch, _ in scans:
            learner, coarse, fine = held[sector]
            body = learner.fold(batch, hint)
            folded[sector] += 1
            if not folded[sector] % batches:
                fine.append(body)
                coarse.append(model.publish(coarse[-1], body))
    return [(coarse, fine) for _, coarse, fine in held.values() if len(fine) > 1]


def report(kind: str, knobs: dict, age_s: int, batches: int, seed: int) -> str:
    runs, columns = streams(kind, knobs, age_s, batches, seed), []
    edges = [seconds // batches for seconds in SPANS_S]
    for side in (0, 1):
        sizes = [[len(model.diff(*pair, batches)) for pair in pairwise(run[side])] for run in runs]
        spans = ([n for own in sizes for n in own[a:b]] for a, b in pairwise(edges))
        columns.append(" ".join(f"{np.mean(span or 0):6.1f}" for span in spans))
        columns.append(f"{np.mean([len(model.diff(b'', run[side][-1])) for run in runs]):6.0f}")
    settling = [len(model.diff(*(side[: edges[3] + 1][-1] for side in run))) for run in runs]
    columns.append(f"{np.mean(settling):6.0f}")
    leaps = [len(model.diff(coarse[-LEAP_S // batches :][0], coarse[-1])) for coarse, _ in runs]
    columns.append(f"{np.mean(leaps):6.0f}")
    steps = [(old, model.diff(old, new)) for run in runs for old, new in pairwise(run[0][60:])]
    started_s = time.process_time()
    for step in steps:
        model.patch(*step)
    patch_us = 1e6 * (time.process_time() - started_s) / len(steps)
    return f"{kind:10} {' | '.join(columns)} | {patch_us:.1f} us"


def tally(kind: str, knobs: dict, age_s: int, batches: int, seed: int) -> np.ndarray:
    coarse_seen, fine_seen = np.zeros((2, *codec.PRIORS_SHAPE, 2), np.int64)
    for coarse, fine in streams(kind, knobs, age_s, batches, seed):
        for side, seen in (coarse, coarse_seen), (fine, fine_seen):
            for old, new in pairwise(side):
                model.diff(old, new, batches, seen)
            model.diff(b"", side[-1], 1, seen)
        marks = coarse[:: 300 // batches]
        firsts = [] if age_s else [(b"", body) for body in coarse[: 100 // batches : 30 // batches]]
        for old, new in [*((mark, coarse[-1]) for mark in marks), *pairwise(marks), *firsts]:
            model.diff(old, new, 1, coarse_seen)
        for old, new in zip(coarse[5::100], fine[5::100], strict=True):
            model.diff(old, new, 1, fine_seen)
    return (coarse_seen + fine_seen / COARSE_WORTH) * (OLD_WORTH if age_s else 1)


def fit(seen: np.ndarray) -> None:
    steps = 48 + 4 * np.log2((seen[..., 0] + 0.5) / (seen[..., 1] + 0.5))
    table = np.rint(steps.clip(8, 92)).astype(np.uint8).tobytes()
    text = base64.b85encode(zlib.compress(table, 9)).decode()
    lines = textwrap.indent("\n".join(re.findall(".{1,92}", text)), '    b"').replace("\n", '"\n')
    path = Path(priors.__file__)
    head, _, tail = re.split(r"(?ms)^TABLE = (.*?)\n\n\ndef", path.read_text())
    path.write_text(f'{head}TABLE = (\n{lines}"\n)\n\n\ndef{tail}')


@click.command(help=__doc__)
@click.argument("kinds", nargs=-1, type=click.Choice(list(KINDS)))
@click.option("--seed", default=3)
@click.option("--motion", type=click.Choice(["stand", "patrol", "roam"]))
@click.option("--age", default=0, help="Hours in service.")
@click.option("--batches", default=1, help="In a step.")
@click.option("--fit", "fitting", is_flag=True)
def main(
    kinds: tuple[str, ...], seed: int, motion: str | None, age: int, batches: int, fitting: bool
) -> None:
    with multiprocessing.Pool(4) as pool:
        if fitting:
            runs = [(*each, 100 + k) for k, each in enumerate(FITTED)]
            fit(sum(pool.starmap(tally, runs[::-1], 1)))
            return
        click.echo(f"Coarse steps between {SPANS_S} batches | whole | the same, fine |")
        click.echo(f"settling after 300 batches | a leap over the last {LEAP_S} | patch")
        knobs = UNEVEN | {"motion": motion} if motion else {}
        runs = [(kind, knobs, 3600 * age, batches, seed) for kind in kinds]
        click.echo("\n".join(pool.starmap(report, runs)))


if __name__ == "__main__":
    main()
