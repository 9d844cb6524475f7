"""A fleet at work: a part of it is always off, to recharge."""

from asyncio import sleep
from collections import deque
from collections.abc import Callable

from wakemap.lab.chaos.checker import CONVERGENCE_S, PROGRESS_S
from wakemap.lab.chaos.groups import is_connected
from wakemap.lab.chaos.means import CannotRun
from wakemap.lab.chaos.readers import Reply
from wakemap.lab.chaos.scenarios._registry import scenario
from wakemap.lab.chaos.stage import Stage

_STEADY_S = 10.0
"""By then a craft has published all that it held back."""
_ROUNDS_BETWEEN_DISASTERS = 20
_STREAMS_A_CRAFT = 3
_MOST_DRAWS = 100


async def _pause(stage: Stage, after: str, may_refuse: set[int]) -> None:
    """No batch comes, until all running craft have shown one digest for a while.

    The input has stopped with the last save of the sensors' backlogs, as at the end of a run."""
    trial, clock = stage.trial, stage.trial.witness.clock
    running = stage.others(list(stage.down))
    trial.hold_inputs(stage.living)
    paused_s = stage.mark("fault", [], "a pause in the input")
    digests: dict[int, str | None] = dict.fromkeys(set(running) - may_refuse)
    changed_s, latest = paused_s, Reply()

    def note(craft: int, status: Reply) -> None:
        nonlocal changed_s, latest
        if digests.get(craft) != status["digest"]:
            digests[craft], changed_s, latest = status["digest"], clock(), status

    def stopped_s() -> float:
        return min(max(paused_s, trial.witness.saved_s), paused_s + PROGRESS_S)

    polling = trial.spawn(trial.readers.poll(running, note))
    while clock() - changed_s < _STEADY_S or (
        len({*digests.values()}) > 1 and clock() - stopped_s() < CONVERGENCE_S
    ):
        await sleep(0.2)
    polling.cancel()
    took_s = max(changed_s - stopped_s(), 0)
    if len({*digests.values()}) > 1 or not latest or took_s > CONVERGENCE_S:
        apart = [craft for craft, digest in digests.items() if digest != latest.get("digest")]
        stage.mark("failure", apart or running, f"did not agree within 30 s, {after}")
    stage.figure(f"identical {after}", took_s, "s", CONVERGENCE_S)
    streams = len(latest.get("version", ())) / len(stage.living)
    stage.figure(f"streams a craft {after}", streams, "streams", _STREAMS_A_CRAFT)
    trial.hold_inputs(list(stage.down))


def _dispensable(stage: Stage, *draws: Callable[[], list[int]]) -> deque[int]:
    """The first draw that leaves the others connected, since only then can they agree."""
    in_range = stage.in_range()
    for draw in (*draws, *draws[-1:] * _MOST_DRAWS):
        if is_connected(stage.others(off := draw()), in_range):
            return deque(off)
    raise CannotRun("needs a longer range: with a quarter off, the fleet is not connected")


@scenario()
async def quarter_off(stage: Stage) -> None:
    """A quarter is always off, for --seconds at a time. A disk is lost; then the power goes."""
    plan, random, quarter = stage.plan, stage.random, len(stage.living) // 4

    def any_quarter() -> list[int]:
        return random.sample(stage.living, quarter)

    def next_shift() -> list[int]:
        return [*off, random.choice(stage.others(off))][1:]

    off, wiped = _dispensable(stage, lambda: stage.living[:quarter], any_quarter), set[int]()
    stage.kill(off)
    for done in range(plan.rounds):
        if disasters := done % _ROUNDS_BETWEEN_DISASTERS == 0:
            wiped = {off[0]}
            stage.replace_disk(off[0])
        for _ in range(quarter):
            stage.trial.hold_inputs(off)
            await sleep(plan.seconds / quarter)
            back, off = off[0], _dispensable(stage, next_shift)
            stage.kill([off[-1]])
            stage.start([back])
        if disasters or done == plan.rounds - 1:
            await _pause(stage, f"after {(done + 1) * quarter} flights", wiped)
        if disasters:
            await sleep(5)
            stage.kill(stage.others(off))
            off = _dispensable(stage, any_quarter)
            stage.trial.hold_inputs(off)
            since_s = stage.trial.witness.clock()
            stage.start(stage.others(off))
            await stage.expect("recover", stage.others([*off, *wiped]), since_s)
            await _pause(stage, f"after power cut {done // _ROUNDS_BETWEEN_DISASTERS + 1}", wiped)
    stage.trial.hold_inputs(())
    stage.start(off)
    await stage.expect("recover", stage.living)


@scenario(docks=True)
async def sorties(stage: Stage) -> None:
    """For --seconds, each craft loses power at its dock, and boots as it leaves. Then all boot."""
    world, sim = stage.plan.make_world(stage.plan.area, docks=True), stage.trial.sim
    if not world.patrols:
        raise CannotRun("needs craft that move, as with --world patrol")
    for _ in range(stage.plan.seconds):
        on = world.places(sim.world_seconds)[1]
        docked = {craft for craft in stage.living if not on[craft]}
        stage.trial.hold_inputs(sorted(docked))
        if landing := sorted(docked - stage.down):
            stage.kill(landing)
        if leaving := sorted(stage.down - docked):
            stage.trial.spawn(stage.restart(leaving))
        await sleep(1)
    await _pause(stage, "with craft at their docks", set())
    stage.trial.hold_inputs(())
    await stage.restart(sorted(stage.down))
