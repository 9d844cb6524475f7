"""The bytes of a stream's steps, coarse and fine, and the time that a reader takes for one.

python benchmarks/steps.py fields12 lanes mixed
python benchmarks/steps.py fields12 --moving    # from craft that patrol, with uneven batches
python benchmarks/steps.py --fit    # fits the codec's priors afresh, and so changes the format
"""

import base64
import math
import multiprocessing
import re
import textwrap
import time
import zlib
from itertools import islice, pairwise
from pathlib import Path

import click
import numpy as np

from wakemap import model
from wakemap.area import Area
from wakemap.kernels import codec
from wakemap.lab.accuracy.trial import START_T
from wakemap.lab.worlds import KINDS, make_world
from wakemap.model.publish import priors

CRAFT, SECTORS, SECONDS = 48, (9, 20, 27, 38), 2400
SPANS_S, LEAP_S = (0, 10, 60, 300, 900, SECONDS), 1500
UNEVEN = {"report_hz": (0.3, 3.5)}
MOVING = UNEVEN | {"motion": "patrol", "off": 0}
FITTED = [(kind, {}) for kind in ("fields12", "harbour", "slow", "clutter", "untracked", "roam")]
FITTED += [(kind, UNEVEN) for kind in ("fields4", "lanes", "mixed")]
FITTED += [(kind, MOVING) for kind in ("fields12", "lanes", "mixed")]
COARSE_WORTH = 30
"""How many fine steps one coarse step counts for in the fit."""


def streams(kind: str, knobs: dict, seed: int) -> list[tuple[list[bytes], list[bytes]]]:
    """The coarse and the fine bodies of some sectors, from none on."""
    size_m = 40_000 * math.sqrt(CRAFT / 300)
    world = make_world(kind, seed, Area(width_m=size_m, height_m=size_m), CRAFT, **knobs)
    held = {sector: (model.Learner(), [b""], [b""]) for sector in SECTORS}
    for scans in islice(world.traffic(SECTORS, START_T), SECONDS):
        hint = model.Hint(model.fleet_stamp(coarse[-1] for _, coarse, _ in held.values()))
        for sector, batch, _ in scans:
            learner, coarse, fine = held[sector]
            fine.append(learner.fold(batch, hint))
            coarse.append(model.publish(coarse[-1], fine[-1]))
    return [(coarse, fine) for _, coarse, fine in held.values() if len(fine) > 1]


def report(kind: str, knobs: dict, seed: int) -> str:
    runs, columns = streams(kind, knobs, seed), []
    for side in (0, 1):
        sizes = [[len(model.diff(*pair)) for pair in pairwise(run[side])] for run in runs]
        spans = ([n for own in sizes for n in own[a:b]] for a, b in pairwise(SPANS_S))
        columns.append(" ".join(f"{np.mean(span or 0):6.1f}" for span in spans))
        columns.append(f"{np.mean([len(model.diff(b'', run[side][-1])) for run in runs]):6.0f}")
    settling = [len(model.diff(*(side[:301][-1] for side in run))) for run in runs]
    columns.append(f"{np.mean(settling):6.0f}")
    leaps = [len(model.diff(coarse[-LEAP_S:][0], coarse[-1])) for coarse, _ in runs]
    columns.append(f"{np.mean(leaps):6.0f}")
    steps = [(old, model.diff(old, new)) for run in runs for old, new in pairwise(run[0][60:])]
    started_s = time.process_time()
    for step in steps:
        model.patch(*step)
    patch_us = 1e6 * (time.process_time() - started_s) / len(steps)
    return f"{kind:10} {' | '.join(columns)} | {patch_us:.1f} us"


def tally(kind: str, knobs: dict, seed: int) -> np.ndarray:
    coarse_seen, fine_seen = np.zeros((2, *codec.PRIORS_SHAPE, 2), np.int64)
    for coarse, fine in streams(kind, knobs, seed):
        leaps = [*pairwise(coarse[::120]), (coarse[-LEAP_S:][0], coarse[-1])]
        for old, new in [*pairwise(coarse), *leaps, *((b"", body) for body in coarse[30::900])]:
            model.diff(old, new, 1, coarse_seen)
        for old, new in [*pairwise(fine), *zip(coarse[5::100], fine[5::100], strict=True)]:
            model.diff(old, new, 1, fine_seen)
        model.diff(b"", fine[-1], 1, fine_seen)
    return coarse_seen + fine_seen / COARSE_WORTH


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
@click.option("--moving", is_flag=True)
@click.option("--fit", "fitting", is_flag=True)
def main(kinds: tuple[str, ...], seed: int, moving: bool, fitting: bool) -> None:
    with multiprocessing.Pool(4) as pool:
        if fitting:
            fit(sum(pool.starmap(tally, [(*each, 100 + k) for k, each in enumerate(FITTED)], 1)))
            return
        click.echo(f"Coarse steps between {SPANS_S} batches | whole | the same, fine |")
        click.echo(f"settling after 300 batches | a leap over the last {LEAP_S} | patch")
        knobs = MOVING if moving else {}
        click.echo("\n".join(pool.starmap(report, [(kind, knobs, seed) for kind in kinds])))


if __name__ == "__main__":
    main()
