"""Times the reads of one craft among 300 patrols, on four cores.

    python benchmarks/asked_craft.py patrols.pickle [--pages 20] [--large] [--core-share 0.2]

Four craft run. One is offered the others' recorded steps in real time, and spreads them. Another is
watched, and asked five times a second. The first run makes the recording, which takes long.
"""

import argparse
import asyncio
import math
import os
import pickle
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
import psutil
import uvloop
from replaying_craft import ORDERS

from wakemap import model
from wakemap.area import Area
from wakemap.client import AsyncOperator, AsyncSensor, ClientError, body_of, session
from wakemap.lab.bench import ageing, operators, quota
from wakemap.lab.bench.figures import Latency
from wakemap.lab.launcher import LocalFleet, host
from wakemap.lab.worker import Worker, sleep_until
from wakemap.lab.worlds import make_world
from wakemap.replication import owner, stream_name

RUNNING, RECORDED_S, MOMENTS_PER_S = 4, 100, 5


def steps_of(world, age_s, aged):
    """For each second, the step of each craft that is on."""
    learners = {craft: model.Learner.restore(its.learner) for craft, its in aged.items()}
    bodies, seconds = {craft: its.coarse for craft, its in aged.items()}, []
    for scans in world.traffic([*aged], ageing.START_T, range(age_s, age_s + RECORDED_S)):
        seconds.append({})
        for craft, batch, _ in scans:
            body = model.publish(bodies[craft], learners[craft].fold(batch))
            seconds[-1][craft], bodies[craft] = model.diff(bodies[craft], body, 0), body
    return seconds


def record(craft, age_s, seed):
    world, cores = make_world("patrol", seed, Area(), craft), len(os.sched_getaffinity(0))
    aged = ageing.age(world, range(craft), age_s)
    with ProcessPoolExecutor(cores) as pool:
        shares = (dict([*aged.items()][first::cores]) for first in range(cores))
        parts = [*pool.map(partial(steps_of, world, age_s), shares)]
    seconds = [
        {c: s for part in same for c, s in part.items()} for same in zip(*parts, strict=True)
    ]
    real = [craft for craft in aged if all(craft in steps for steps in seconds)][:RUNNING]
    aged = {c: its if c in real else its._replace(learner=b"") for c, its in aged.items()}
    return (craft, age_s, seed), aged, real, seconds


class Fleet(LocalFleet):
    def __init__(self, folder, craft, real):
        super().__init__(folder, craft, Area(), idle=True)
        self._real = real

    def _describe(self, block, craft):
        described = super()._describe(block, craft)
        described.command[described.command.index("-m") + 1] = "replaying_craft"
        for other in {*self._real} - {craft}:
            described.command.extend(["--seed", f"{host(block, other)}:7403"])
        return described


def order_replay(folder, real, seconds, started_s):
    """Returns when each craft's steps are offered."""
    moments, offered_s = defaultdict(list), defaultdict(list)
    for second, steps in enumerate(seconds):
        for craft in steps.keys() - real:
            offered_s[craft].append(at_s := started_s + second + craft % 5 / MOMENTS_PER_S)
            moments[at_s].append((craft, steps[craft]))
    draft = folder / "draft"
    draft.write_bytes(pickle.dumps(real[-1]) + pickle.dumps(dict(sorted(moments.items()))))
    draft.replace(folder / ORDERS)
    return offered_s


async def fly(running, real, scans, watched, started_s, options, times):
    asked, until_s = running.craft[real[0]], started_s + options.seconds
    reader = partial(AsyncOperator, apis=asked.api, key=running.operator_key, patience_s=0)

    async def timed(kind, call):
        due_s, ended_s = time.monotonic(), math.inf
        with suppress(ClientError):
            await call
            ended_s = time.monotonic()
        times[kind].append((due_s, ended_s - due_s))

    async def sense(craft):
        async with AsyncSensor(http, running.craft[craft].api, running.sensor_key) as sensor:
            for second, batches in enumerate(scans):
                await sleep_until(started_s + second + 0.1 + real.index(craft) / MOMENTS_PER_S)
                receipt = sensor.submit(body_of(batches[craft]))
                group.create_task(timed("save" if craft == real[0] else "other saves", receipt))
            await sensor.drain()

    async def page(first_s):
        operator = reader(http, timeout_s=20)
        await sleep_until(first_s)
        while time.monotonic() < until_s:
            for name in "fleet", "patterns":
                await timed(f"page's {name}", operator.read(f"/v1/{name}"))
            await asyncio.sleep(1)

    async def watch():
        with suppress(TimeoutError):
            async with asyncio.timeout(until_s - time.monotonic()):
                async for _ in reader(http, patience_s=math.inf).watch(watched):
                    pass

    async def meter():
        processes, used = [psutil.Process(running.craft[craft].pid) for craft in real[:2]], []
        for at_s in started_s + options.warm_up, until_s:
            await sleep_until(at_s)
            key = {"Authorization": f"Bearer {running.operator_key}"}
            lines = (await (await http.get(f"{asked.api}/metrics", headers=key)).text()).split("\n")
            fuse_s = next(its.split()[1] for its in lines if its.startswith("wakemap_fuse_sec"))
            used.append([*(sum(its.cpu_times()[:2]) for its in processes), float(fuse_s)])
        cores, unread, fusing = np.diff(used, axis=0)[0] / (options.seconds - options.warm_up)
        peak = Path(f"/proc/{asked.pid}/status").read_text().split("VmHWM:")[1].split()[0]
        print(f"{cores:.3f} cores, {fusing:.3f} of them fusing; a peak of {int(peak) // 1024} MB")
        print(f"A craft that nobody reads: {1000 * unread:.1f} ms of a core each second")

    async with session() as http, asyncio.TaskGroup() as group:
        pages = (page(started_s + 2 * k / options.pages) for k in range(options.pages))
        for work in *map(sense, real), *pages, meter(), *([] if options.pages else [watch()]):
            group.create_task(work)


def measure(folder, recording, options):
    (craft, age_s, seed), aged, real, seconds = recording
    world, fleet = make_world("patrol", seed, Area(), craft), Fleet(folder, craft, real)
    places = world.sectors.centres + 1e7 * np.isin(np.arange(craft), real)[:, None]
    with patch.object(ageing.Authority, "serving", lambda _: real):
        heads = {stream_name(its.stream): its for its in ageing.install(folder, aged, places, 1)}
    traffic = world.traffic(real, ageing.START_T, range(age_s, age_s + options.seconds))
    scans = [{craft: batch for craft, batch, _ in some} for some in traffic]
    times, read_s = defaultdict(list), {}

    def note(message):
        if isinstance(message, dict):
            read_s.update(message)
        else:
            times[message.kind].append((message.due_s, message.latency_s))

    with fleet:
        fleet.form(real)
        running, before = fleet.running, {name: head.n for name, head in heads.items()}
        asks = running, real[:1], range(not options.pages), options.seconds, before
        workers = [Worker(operators.operate, *asks, on_message=note)]
        if options.large:
            survey = running, real[0], 0, options.seconds
            workers.append(Worker(operators.survey, *survey, on_message=note))
        if options.core_share:
            held = [running.craft[real[0]].pid], options.core_share, options.seconds
            workers.append(Worker(quota.hold, *held, on_message=note))
        for worker in workers:
            worker.wait_ready()
        started_s = time.monotonic() + 0.5
        offered_s = order_replay(folder, real, seconds[: options.seconds], started_s)
        for worker in workers:
            worker.send(started_s)
        print(f"The asked craft is process {running.craft[real[0]].pid}.", flush=True)
        uvloop.run(fly(running, real, scans, [*heads][::3], started_s, options, times))
        for worker in workers:
            worker.join()
    for name, head in heads.items() if read_s else ():
        for n, at_s in enumerate(offered_s[owner(head.key)][:-10], head.n + 1):
            times["trail"].append((at_s, read_s.get((name, n), math.inf) - at_s))
    for kind, each in sorted(times.items()):
        warm = Latency.of(took_s for at_s, took_s in each if at_s >= started_s + options.warm_up)
        figures = ", ".join(f"{its:.1f}" for its in (warm.p50_ms, warm.p90_ms, warm.p99_ms))
        print(
            f"{kind:16} {warm.misses} of {warm.count} missed; p50, p90, p99: {figures} ms;"
            f" the first: {1000 * min(each)[1]:.0f} ms"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recording", type=Path)
    parser.add_argument("--craft", type=int, default=300, help="for a new recording")
    parser.add_argument("--age", type=float, default=3, help="likewise, in hours")
    parser.add_argument("--seed", type=int, default=180101, help="likewise")
    parser.add_argument("--seconds", type=int, default=60, choices=range(1, RECORDED_S + 1))
    parser.add_argument("--warm-up", type=int, default=12)
    parser.add_argument("--pages", type=int, default=0, help="open maps, for the operator")
    parser.add_argument("--large", action="store_true", help="also 10,000 points, every 5 s")
    parser.add_argument("--core-share", type=float)
    options = parser.parse_args()
    if not options.recording.exists():
        made = record(options.craft, round(3600 * options.age), options.seed)
        options.recording.write_bytes(pickle.dumps(made))
    paths = str(Path(__file__).parent), os.environ.get("PYTHONPATH")
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    with tempfile.TemporaryDirectory() as folder:
        measure(Path(folder, "fleet"), pickle.loads(options.recording.read_bytes()), options)


if __name__ == "__main__":
    main()
