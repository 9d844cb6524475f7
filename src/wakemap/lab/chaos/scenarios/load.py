"""Too much of everything: batches, sensors and restarts."""

import asyncio
import os
import time
from asyncio import sleep
from dataclasses import replace

from wakemap.lab.chaos.checker import CONVERGENCE_S
from wakemap.lab.chaos.means import Means
from wakemap.lab.chaos.scenarios._registry import USUAL_PACE, scenario
from wakemap.lab.chaos.stage import Craft, Stage
from wakemap.lab.worker import sleep_until

_TENFOLD = replace(USUAL_PACE, load=10, load_from_s=8, load_until_s=28, unsummed=0)
_STARVED_DRAIN_S = 900
"""A sensor holds 64 batches, and one is let in each 10 s at the worst."""
_STARVED = replace(_TENFOLD, load_from_s=20, load_until_s=80, drain_s=_STARVED_DRAIN_S)
_STARVED_CRAFT_PER_CORE = 50
_FLOODING_SENSORS = 48
_FLOOD_S = 12
_FLAT_PERCENT = 10


def _growth(stage: Stage, name: str, before: float, after: float) -> None:
    stage.figure(name, 100 * (after / before - 1), "%", _FLAT_PERCENT)


async def _hold_memory(stage: Stage, craft: Craft, from_s: float, until_s: float) -> None:
    await sleep_until((from_s + until_s) / 2)
    halfway_mb = max(stage.memory_mb(craft))
    await sleep_until(until_s)
    _growth(stage, "memory, second half of an overload", halfway_mb, max(stage.memory_mb(craft)))


@scenario(pace=_TENFOLD)
async def overload(stage: Stage) -> None:
    """Every sensor sends ten times as much for 20 s."""
    began_s = stage.trial.sim.started_s
    span_s = began_s + _TENFOLD.load_from_s, began_s + _TENFOLD.load_until_s
    await _hold_memory(stage, stage.living, *span_s)
    stage.mark("relief", stage.living)
    await sleep(8)
    await stage.expect("recover", stage.living)


@scenario(Means.strace, pace=_STARVED)
async def starved(stage: Stage) -> None:
    """Fifty craft to a core: a minute at ten times the load, then --seconds with other faults."""
    trial, witness, (crashing, slow, asked) = stage.trial, stage.trial.witness, stage.living[:3]
    every_core = sorted(os.sched_getaffinity(0))
    cores = every_core[-len(stage.living) // _STARVED_CRAFT_PER_CORE :]
    stage.confine(stage.living, cores)
    since_s, began_s = witness.clock(), trial.sim.started_s + _STARVED.load_until_s

    async def ask() -> None:
        while True:
            await asyncio.gather(
                trial.readers.visit(asked, "velocity grid", timeout_s=30), sleep(1)
            )

    asking, rounds = trial.spawn(ask()), 1 + stage.plan.seconds // 120
    for number in range(rounds):
        await sleep_until(began_s + number * stage.plan.seconds / rounds)
        stage.kill([crashing])
        stage.start([crashing])
        stage.confine([crashing], cores)
        async with stage.tampered_fsync(slow, "delay_enter=2000000"):
            await sleep(7)
    await sleep_until(began_s + stage.plan.seconds)
    asking.cancel()
    stage.mark("starved", stage.living, since_s=since_s)
    trial.stop_inputs()
    await trial.drain(_STARVED_DRAIN_S)
    await trial.patiently(trial.readers.poll(stage.living, lambda *_: False), CONVERGENCE_S + 2)
    stage.confine(stage.living, every_core)  # The last check has every craft build its map.


@scenario()
async def flood(stage: Stage) -> None:
    """48 more sensors send to one craft as fast as it lets them, and repeat their calls."""
    craft, until_s = stage.living[:1], time.monotonic() + _FLOOD_S

    async def send() -> None:
        extra = stage.trial.extra_sensor(craft[0])
        while time.monotonic() < until_s:
            await asyncio.gather(extra.send(), extra.repeat_soon(0))

    since_s = stage.mark("fault", craft, "flood")
    sending = [stage.trial.spawn(send()) for _ in range(_FLOODING_SENSORS)]
    await _hold_memory(stage, craft, until_s - _FLOOD_S, until_s)
    stage.mark("slow", stage.others(craft), since_s=since_s)
    stage.mark("relief", craft)
    await sleep(6)
    for task in sending:
        task.cancel()


@scenario()
async def resend(stage: Stage) -> None:
    """Calls old and new are repeated twenty times a second, across two restarts."""
    craft = stage.living[:1]
    extra = stage.trial.extra_sensor(craft[0])

    async def stutter() -> None:
        while True:
            extra.send()
            await asyncio.gather(sleep(0.2), *(extra.repeat_soon(i / 500) for i in range(4)))

    task = stage.trial.spawn(stutter())
    for _ in range(2):
        await sleep(3)
        stage.kill(craft)
        await stage.restart(craft, "restart")
    await sleep(3)
    task.cancel()


@scenario()
async def many_feeds(stage: Stage) -> None:
    """100 sensors, more than a stream remembers, send to one craft while it dies twice."""
    craft = stage.living[:1]

    async def send() -> None:
        extra = stage.trial.extra_sensor(craft[0])
        while True:
            await sleep(stage.random.uniform(0, 4))
            await asyncio.gather(asyncio.shield(extra.send()), extra.repeat_soon(0))

    sending = [stage.trial.spawn(send()) for _ in range(100)]
    for _ in range(2):
        await sleep(5)
        stage.kill(craft)
        await stage.restart(craft)
    await sleep(3)
    for task in sending:
        task.cancel()


@scenario()
async def restarts(stage: Stage) -> None:
    """--restarts restarts in a healthy fleet, a tenth of it at a time. One craft stays up."""
    steady, *rest = stage.living[::-1]
    at_once = max(1, len(stage.living) // 10)
    rounds = max(1, stage.plan.restarts // at_once // 2)
    sizes = []
    for _ in range(2):
        for _ in range(rounds):
            craft = stage.random.sample(rest, at_once)
            stage.kill(craft)
            await stage.restart(craft, "restart")
        status = await stage.trial.readers.visit(steady)
        sizes.append(
            {
                "memory": (stage.memory_mb([steady])[0], "MB"),
                "disk": (stage.fullest_disk_mb("*[!w]"), "MB"),
                "version vector": (len(status["version"]) if status else float("nan"), "streams"),
            }
        )
    for name, (size, unit) in sizes[1].items():
        stage.figure(f"{name} after the restarts", size, unit)
        _growth(stage, f"{name}, second half of the restarts", sizes[0][name][0], size)
