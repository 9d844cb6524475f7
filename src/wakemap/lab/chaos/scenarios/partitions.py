"""Links that fail. Sensors and operators still reach every craft."""

from asyncio import sleep

from wakemap.admin.authority import Authority
from wakemap.credentials import Bundle
from wakemap.lab.chaos.groups import clique, sides
from wakemap.lab.chaos.means import Means
from wakemap.lab.chaos.scenarios._registry import scenario
from wakemap.lab.chaos.stage import Craft, Stage
from wakemap.lab.worlds import make_world
from wakemap.node.storage.store import Store
from wakemap.replication import ROSTER_KEY


def halves(stage: Stage) -> tuple[Craft, Craft]:
    near, far = sides(stage.living, 2, stage.in_range())
    return near, far


def _west_and_east(stage: Stage) -> tuple[Craft, Craft]:
    plan = stage.plan
    centres = make_world(plan.world, plan.seed, plan.area, plan.craft).sectors.centres
    eastwards = centres[:, 0].argsort().tolist()
    return eastwards[: plan.craft // 2], eastwards[plan.craft // 2 :]


async def _part(stage: Stage, *parts: Craft, length_s: float = 6) -> None:
    await stage.split(*parts)
    await stage.expect("cut", [craft for side in parts if len(side) >= 3 for craft in side])
    await sleep(length_s)
    await stage.heal()


@scenario(Means.network)
async def geographic(stage: Stage) -> None:
    """The west loses the east."""
    await _part(stage, *_west_and_east(stage))


@scenario(Means.network)
async def random_sides(stage: Stage) -> None:
    """Two random halves, then up to five other sides."""
    await _part(stage, *halves(stage), length_s=3)
    count = min(5, len(stage.living) // 3)
    shuffled = stage.random.sample(stage.living, len(stage.living))
    await _part(stage, *sides(shuffled, count, stage.in_range()), length_s=3)


@scenario(Means.network)
async def many_cuts(stage: Stage) -> None:
    """A random third is cut off, --rounds times. What the new streams cost must level off."""
    cuts = stage.plan.rounds
    for cut in range(1, cuts + 1):
        shuffled = stage.random.sample(stage.living, len(stage.living))
        third = sides(shuffled, 3, stage.in_range())[0]
        await _part(stage, third, stage.others(third), length_s=0)
        await sleep(6)
        if cut * 5 % cuts < 5:
            await _weigh(stage, f"after {cut} cuts")


async def _weigh(stage: Stage, when: str) -> None:
    """What streams cost one craft, from its status and a copy of its disk."""
    craft = stage.living[0]
    if status := await stage.trial.readers.visit(craft):
        rounds = sum(its["before"] for its in status["finished"].values())
        stage.figure(f"rounds finished {when}", rounds, "rounds")
        stage.figure(f"version vector {when}", len(status["version"]), "streams")
        stage.figure(f"token {when}", len(status["token"]), "characters", 8000)
    stage.figure(f"fullest disk {when}", stage.fullest_disk_mb(), "MB")
    bundle = Bundle.load(Authority(stage.fleet.folder).bundle_folder(craft))
    with Store(stage.copy_disk(craft), f"{bundle.fleet}/{craft}") as store:
        cards = [len(whole.data) for whole in store.read_checkpoint() if whole.key < ROSTER_KEY]
        # The others hold recent batches, up to fixed numbers.
        lasting = [key for key in store.records if key.count("/") < 2]
    stage.figure(f"largest card {when}", max(cards, default=0), "bytes")
    stage.figure(f"ledger {when}", len(lasting), "records")


@scenario(Means.network)
async def one_way(stage: Stage) -> None:
    """One half is not heard by the other; then one craft is deaf and another mute."""
    await stage.cut([halves(stage)], "one way")
    await stage.expect("cut", stage.living)
    await sleep(4)
    await stage.heal()
    deaf, mute = stage.living[:1], stage.living[1:2]
    await stage.cut([(stage.living, deaf), (mute, stage.living)], "deaf and mute")
    await stage.expect("cut", stage.living[2:])
    await sleep(4)
    await stage.heal()


@scenario(Means.network)
async def flapping(stage: Stage) -> None:
    """A partition comes and goes ten times, every 0.2 to 2 s."""
    for _ in range(10):
        await stage.split(*halves(stage))
        await sleep(stage.random.uniform(0.2, 2))
        await stage.cut([], "heal")
        await sleep(stage.random.uniform(0.2, 1))
    await stage.heal()


@scenario(Means.network)
async def lossy(stage: Stage) -> None:
    """A quarter of all datagrams are lost, and a craft restarts meanwhile."""
    stage.links.lose(25)
    await sleep(5)
    stage.kill(stage.living[:1])
    await stage.restart(stage.living[:1])
    await stage.expect("recover", stage.living)
    stage.links.lose(0)
    await stage.heal()


@scenario(Means.network)
async def bridged(stage: Stage) -> None:
    """Two sides reach each other only through one craft, and must still keep up."""
    await stage.split(*sides(stage.living, 2, stage.in_range(), bridge=stage.living[:1]))
    await stage.expect("cut", stage.living)
    await sleep(6)
    await stage.expect("heal", stage.living)
    await stage.heal()


@scenario(Means.network)
async def islands(stage: Stage) -> None:
    """Islands of one, two and three craft. Only the last can save."""
    taken: list[int] = []
    for size in (1, 2, 3):
        taken += clique(stage.others(taken), size, stage.in_range())
    await _part(stage, taken[:1], taken[1:3], taken[3:], stage.others(taken), length_s=8)


@scenario(Means.network)
async def restarts_in_partition(stage: Stage) -> None:
    """One side of a partition loses its power, and must then save with nobody else in reach."""
    near, far = halves(stage)
    await stage.split(near, far)
    await stage.expect("cut", stage.living)
    stage.kill(near)
    await stage.restart(near)
    await stage.heal()


@scenario(Means.network)
async def long_partition(stage: Stage) -> None:
    """West and east stay apart for --seconds. Inputs stop as they meet again."""
    west, east = _west_and_east(stage)
    network = stage.links
    network.count_between(map(stage.host, west))
    await stage.split(west, east)
    await stage.expect("cut", stage.living)
    await sleep(stage.plan.seconds)
    stage.trial.stop_inputs()
    before = network.crossed_bytes()
    await stage.cut([], "heal")
    stage.mark("reunion", stage.living)
    await stage.expect("heal", stage.living)
    stage.figure("crossed until caught up", (network.crossed_bytes() - before) / 1e3, "kB")
