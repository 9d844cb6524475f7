"""Craft that join, leave, move, or run twice."""

import shlex
import time
from asyncio import sleep

from msgspec.structs import replace

from wakemap.client import session
from wakemap.client._http import Endpoint
from wakemap.credentials import API_PORT, PEER_PORT
from wakemap.fleet import RunningCraft
from wakemap.lab.chaos.checker import PROGRESS_S
from wakemap.lab.chaos.means import Means
from wakemap.lab.chaos.scenarios._registry import scenario
from wakemap.lab.chaos.scenarios.partitions import halves
from wakemap.lab.chaos.stage import Stage

_MOST_TURNS = 8
"""How often the histories of two copies can be mended within a scenario."""


def _option(command: list[str], name: str) -> str:
    return command[command.index(name) + 1]


def _with(craft: RunningCraft, **options: str) -> RunningCraft:
    command = craft.command.copy()
    for name, value in options.items():
        command[command.index(f"--{name}") + 1] = value
    return described(craft.name, command)


def described(name: str, command: list[str]) -> RunningCraft:
    api, peer, data = (_option(command, option) for option in ("--api", "--peer", "--data"))
    return RunningCraft(name, 0, f"http://{api}", peer, data, command)


def _spare_host(stage: Stage, number: int) -> str:
    return f"{stage.host(0).rsplit('.', 2)[0]}.254.{number}"


def _enlist(stage: Stage, craft: RunningCraft) -> int:
    stage.fleet.running.craft.append(craft)
    index = len(stage.fleet.running.craft) - 1
    stage.living.append(index)
    stage.trial.attend(index)
    return index


@scenario()
async def add(stage: Stage) -> None:
    """A craft is added while another is down, and both then start."""
    away = stage.living[:1]
    stage.kill(away)
    said = await stage.administer("add", "--name", "newcomer")
    newcomer = _enlist(stage, described("newcomer", shlex.split(said.splitlines()[-1])))
    await stage.restart([newcomer])
    await stage.restart(away, "restart")
    await sleep(3)


async def _until_named(stage: Stage, craft: int, field: str, name: str) -> None:
    running, until_s = stage.fleet.running, time.monotonic() + PROGRESS_S
    async with session() as http:
        endpoint = Endpoint(http, running.craft[craft].api, running.operator_key)
        while name not in (await endpoint.call("GET", "/v1/status", 5)).reply.get(field, ()):
            if time.monotonic() > until_s:
                stage.mark("failure", [craft], f"never listed {name} as {field}")
                return
            await sleep(0.2)


@scenario(Means.network)
async def retire(stage: Stage) -> None:
    """A craft is retired while cut off. It returns, restarts and goes on trying, in vain.

    Meanwhile a craft with an empty disk waits for it, and must answer once it has handed over.
    """
    gone, waiting = stage.living[:1], stage.living[1:2]
    rest, (name,) = stage.others(gone), stage.trial.witness.names(gone)
    await stage.split(gone, rest)
    stage.kill(waiting)
    stage.replace_disk(waiting[0])
    stage.start(waiting)
    await _until_named(stage, rest[-1], "unreachable", name)
    await _until_named(stage, waiting[0], "waiting_for", name)
    await stage.administer("retire", name)
    await _until_named(stage, waiting[0], "error", "A retired craft must hand over")
    ready = stage.others([*gone, *waiting])
    await stage.trial.patiently(stage.trial.readers.poll(ready, lambda _, s: name in s["retired"]))
    stage.mark("retired", gone)
    await stage.cut([], "heal")
    await stage.expect("recover", rest)
    await sleep(4)
    stage.kill(gone)
    stage.start(gone)
    await sleep(5)
    await stage.trial.abandon(gone)


@scenario()
async def new_address(stage: Stage) -> None:
    """A craft returns at another address; then two others return at each other's."""
    craft, (one, two, three) = stage.fleet.running.craft, stage.living[:3]
    stage.kill([one])
    craft[one] = _with(craft[one], peer=f"{_spare_host(stage, 1)}:{PEER_PORT}")
    await stage.restart([one], "restart")
    await stage.expect("heal", stage.living)
    stage.kill([two, three])
    peers = craft[two].peer, craft[three].peer
    craft[two], craft[three] = _with(craft[two], peer=peers[1]), _with(craft[three], peer=peers[0])
    await stage.restart([two, three])
    await stage.expect("heal", stage.living)


def _twin(stage: Stage, craft: int) -> int:
    host, original = _spare_host(stage, 1), stage.fleet.running.craft[craft]
    addresses = {"api": f"{host}:{API_PORT}", "peer": f"{host}:{PEER_PORT}"}
    twin = _with(original, data=str(stage.copy_disk(craft)), **addresses)
    stage.note_fork(craft, "a second copy", _MOST_TURNS)
    return _enlist(stage, replace(twin, name=f"{original.name}-twin"))


async def _drop(stage: Stage, twin: int) -> None:
    stage.kill([twin])
    await stage.trial.abandon([twin])
    await stage.expect("recover", stage.living)


@scenario()
async def twins(stage: Stage) -> None:
    """Two copies of one craft run at once for 12 s, each with its sensors."""
    twin = _twin(stage, stage.living[0])
    stage.start([twin])
    await sleep(12)
    await _drop(stage, twin)


@scenario(Means.network)
async def parted_twins(stage: Stage) -> None:
    """Two copies of one craft run on the two sides of a partition, which then heals."""
    near, far = halves(stage)
    twin = _twin(stage, near[0])
    await stage.split(near, [*far, twin])
    stage.start([twin])
    await sleep(10)
    await stage.cut([], "heal")
    await sleep(5)
    await _drop(stage, twin)


@scenario(Means.network)
async def twins_on_one_feed(stage: Stage) -> None:
    """As parted-twins, and a sensor makes each call at both. Every such call must count once."""
    near, far = halves(stage)
    extra = stage.trial.extra_sensor(near[0])
    await extra.send()
    twin = _twin(stage, near[0])
    await stage.split(near, [*far, twin])
    stage.start([twin])
    await stage.expect("cut", [twin])
    for _ in range(5):
        await extra.send()
        await stage.trial.patiently(extra.repeat_at(twin))
    await stage.cut([], "heal")
    await sleep(5)  # Neither copy answers reads while it hears the other.
    await _drop(stage, twin)
    await stage.expect("heal", stage.living)
