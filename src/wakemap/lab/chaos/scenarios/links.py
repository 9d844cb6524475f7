"""Sparse and uneven direct links that stay, while the load goes on. All must keep up over them."""

from asyncio import sleep
from collections.abc import Collection, Mapping
from itertools import combinations, pairwise, permutations

from wakemap.lab.chaos.delays import delayed
from wakemap.lab.chaos.means import CannotRun, Means
from wakemap.lab.chaos.scenarios._registry import scenario
from wakemap.lab.chaos.stage import Stage

Pair = tuple[int, int]
_FALLING_SILENT_S = 10


async def _keep_up(
    stage: Stage, rtts_s: Mapping[Pair, float], one_way: Collection[Pair] = ()
) -> None:
    """Only these links are left. What is saved on them must reach all, twice."""
    if stage.plan.range_km:
        raise CannotRun("needs direct links")
    ways = {way: rtt_s / 2 for (a, b), rtt_s in rtts_s.items() for way in ((a, b), (b, a))}
    cut = set(permutations(stage.living, 2)).difference(ways, one_way)
    slow = {(stage.host(a), stage.host(b)): its for (a, b), its in ways.items() if its}
    port = int(stage.fleet.running.craft[0].peer.rpartition(":")[2])
    async with delayed(stage.means.network(), port, slow):
        await stage.cut((([a], [b]) for a, b in cut), f"{len(rtts_s)} links")
        for _ in range(2):
            await sleep(_FALLING_SILENT_S)
            await stage.expect("heal", stage.living)
    stage.links.lose(0)
    await stage.heal()


@scenario(Means.network)
async def lone_links(stage: Stage) -> None:
    """Three groups in a line, joined by one link of 2 s and one of 0.3 s. Others work one way."""
    groups = [stage.living[first::3] for first in range(3)]
    rtts_s = {pair: 0.0 for group in groups for pair in combinations(group, 2)}
    rtts_s |= {(a[-1], b[0]): its for (a, b), its in zip(pairwise(groups), (2, 0.3), strict=True)}
    await _keep_up(stage, rtts_s, [*zip(groups[0], groups[2], strict=False)])


@scenario(Means.network)
async def hub(stage: Stage) -> None:
    """All reach one craft, and each one other. 15% of all datagrams are lost."""
    middle, *rest = stage.living
    stage.links.lose(15)
    pairs = [*((middle, craft) for craft in rest), *zip(rest[::2], rest[1::2], strict=False)]
    await _keep_up(stage, dict.fromkeys(pairs, 0.0))


@scenario(Means.network)
async def slow_links(stage: Stage) -> None:
    """Each craft has three links or so, with round trips of 0.1 to 0.6 s."""
    craft, random = stage.living, stage.random
    pairs = [
        *pairwise([*craft, craft[0]]),
        *zip(craft, random.sample(craft, len(craft) // 2), strict=False),
    ]
    await _keep_up(stage, {(a, b): random.uniform(0.1, 0.6) for a, b in pairs if a != b})
