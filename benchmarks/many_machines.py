"""A fleet of many craft on each of several machines, which one more machine loads and checks.

python benchmarks/many_machines.py make FLEET --craft 1000 --size-km 200x27 HOST HOST ...

Copy FLEET to every machine. Then, on each HOST:

python benchmarks/many_machines.py start FLEET HOST FOLDER --first

Leave out `--first` ever after: FOLDER then has the disks, or they count as lost. On the last
machine, `wakemap bench --fleet FLEET` or `uneven` measures the fleet. `faults` loads it while you
make faults, and checks the record, of which `timeline` prints the course.
"""

import asyncio
import gc
import itertools
import math
import os
import shutil
import signal
import sys
import time
from collections import Counter, defaultdict
from dataclasses import replace
from pathlib import Path

import aiohttp
import click
import msgspec
import uvloop

from wakemap.admin.authority import Authority
from wakemap.admin.folder import seeds_of
from wakemap.cli import _fleet
from wakemap.client import session
from wakemap.credentials import API_PORT, PEER_PORT
from wakemap.fleet import Running
from wakemap.lab import bench
from wakemap.lab.bench.figures import Latency
from wakemap.lab.bench.meters import host
from wakemap.lab.chaos import record, runs, text
from wakemap.lab.chaos.checker import PROGRESS_S
from wakemap.lab.chaos.scenarios import USUAL_PACE
from wakemap.lab.chaos.trial import Plan, recorded
from wakemap.lab.forks import fork

PATH = click.Path(path_type=Path)
CALLS_AT_ONCE = 32
LAST_READS_S = 240
"""To record every craft's maps. The checker has its own limit for their agreement."""


@click.group(help=__doc__)
def main():
    pass


@main.command()
@click.argument("fleet", type=PATH)
@click.argument("hosts", nargs=-1, required=True)
@click.option("--craft", default=1000)
@click.option("--size-km", default="40")
def make(fleet, hosts, craft, size_km):
    """Makes the fleet. Neighbouring craft share a machine, and each has ports of its own."""
    at = [hosts[index * len(hosts) // craft] for index in range(craft)]
    Authority.create(fleet, craft, _fleet.area(size_km, None), at)
    running = Running.load(fleet)
    for index, its in enumerate(running.craft):
        slot = index - at.index(at[index])
        api, peer = f"https://{at[index]}:{API_PORT + slot}", f"{at[index]}:{PEER_PORT + slot}"
        running.craft[index] = msgspec.structs.replace(its, api=api, peer=peer)
    running.save(fleet)


@main.command()
@click.argument("fleet", type=PATH)
@click.argument("name")
@click.argument("folder", type=PATH)
@click.option("--first", is_flag=True, help="Use the disks that say that nothing was ever saved.")
@click.option("--logs", type=PATH, help="[default: FOLDER]")
def start(fleet, name, folder, first, logs):
    """Starts the craft of the host NAME, which outlive this command."""
    fleets_craft, commands = Running.load(fleet).craft, {}
    for index, craft in enumerate(fleets_craft):
        if host(craft) != name:
            continue
        bundle, data = (folder / part / craft.name for part in ("bundles", "data"))
        if not bundle.exists():
            shutil.copytree(fleet / "bundles" / craft.name, bundle)
        if first:
            shutil.copytree(fleet / "data" / craft.name, data)
        api, peer = (f"0.0.0.0:{its.rpartition(':')[2]}" for its in (craft.api, craft.peer))
        command = [sys.executable, "-P", "-m", "wakemap", "node", str(bundle), "--data", str(data)]
        command += ["--api", api, "--peer", peer]
        for seed in seeds_of(index, [*range(len(fleets_craft))]):
            command += ["--seed", fleets_craft[seed].peer]
        commands[(logs or folder) / f"{craft.name}.log"] = command
    if not commands:
        raise click.ClickException(f"{fleet} has no craft on {name}")
    os.sync()
    os.environ["XDG_STATE_HOME"] = str(folder.resolve() / "state")
    click.echo(f"Started {len(fork([*commands.values()], [*commands]))} craft.")


async def ask_each(running, path):
    """Each craft's status and reply. The status is 0 if there was none."""

    async def ask(craft):
        async with room:
            try:
                async with asyncio.timeout(10), http.get(craft.api + path, headers=key) as reply:
                    return reply.status, await reply.json()
            except (OSError, aiohttp.ClientError):
                return 0, {}

    room, key = (
        asyncio.Semaphore(CALLS_AT_ONCE),
        {"Authorization": f"Bearer {running.operator_key}"},
    )
    async with session(running.ca) as http:
        return await asyncio.gather(*map(ask, running.craft))


@main.command()
@click.argument("fleet", type=PATH)
def keepers(fleet):
    """Says how many craft answer reads, and how many machines hold each one's last save."""
    running = Running.load(fleet)
    health = Counter(status for status, _ in asyncio.run(ask_each(running, "/healthz")))
    click.echo(f"Craft by the status of /healthz, 0 for none: {dict(health)}")
    spans = Counter()
    rosters = asyncio.run(ask_each(running, "/v1/roster"))
    for craft, (_, reply) in zip(running.craft, rosters, strict=True):
        if others := [running.craft[index] for index in reply.get("keepers", ())]:
            spans[1 + len(others), len({*map(host, (craft, *others))})] += 1
    for (disks, machines), count in sorted(spans.items()):
        click.echo(f"{count} craft's last saves are on {disks} disks of {machines} machines.")


class UnevenPlan(bench.Plan, frozen=True):
    @property
    def asked(self):
        """The k-th busiest craft has 1/k of the operators of the first, rounded up."""
        *craft, spare = super().asked
        most = next(m for m in itertools.count(1) if m * math.log(m + 1) + m >= len(craft))
        crowds = ([its] * math.ceil(most / k) for k, its in enumerate(craft, 1))
        return [*itertools.islice(itertools.chain(*crowds), len(craft)), spare]


@main.command()
@click.argument("fleet", type=PATH)
@click.option("--operators", default=40)
@click.option("--seconds", default=120)
@click.option("--warm-up", "warm_up_s", default=60)
@click.option("--world", default="fields12")
@click.option("--seed", default=1)
@click.option("--json", "json_file", type=click.File("wb"))
def uneven(fleet, json_file, **options):
    """As `wakemap bench --no-maps`, but most operators ask the same few craft."""
    running = Running.load(fleet)
    plan = UnevenPlan(craft=len(running.craft), maps=False, **options)
    click.echo(f"Operators at each craft: {[*Counter(plan.asked[:-1]).values()]}")
    report = bench.bench_running(plan, running, click.echo)
    click.echo(f"{bench.details(report)}\n\n{bench.headline(report)}")
    if json_file:
        json_file.write(msgspec.json.encode(report))
    if report.problems:
        raise click.ClickException("\n".join(report.problems))


async def load(running, plan, path):
    async def visit(craft):
        """A thousand calls at once would time out together, and be made again together."""
        async with room:
            if status := await trial.readers.visit(craft):
                latest[craft] = status

    async def agree():
        ends = set()
        while len(latest) < plan.craft or len(ends) != 1 or None in ends:
            await asyncio.gather(asyncio.sleep(1), *map(visit, trial.living))
            ends = {None if its["holding_back"] else its["digest"] for its in latest.values()}
        await trial.agree(latest)

    enough, room, latest = asyncio.Event(), asyncio.Semaphore(CALLS_AT_ONCE), {}
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, enough.set)
    everyone, pace = range(plan.craft), replace(USUAL_PACE, unsummed=sys.maxsize)
    async with recorded(running, plan, pace, path) as trial:
        trial.resumes.update(everyone)  # Any disk may be lost meanwhile.
        trial.witness.mark("fork", everyone)
        zero = time.strftime("%T", time.localtime(time.time() - trial.witness.clock()))
        click.echo(f"The record began at {zero}. End the load with `kill -USR1 {os.getpid()}`.")
        await enough.wait()
        trial.witness.mark("quiet", everyone)
        await trial.pause_inputs(everyone)
        for task in asyncio.all_tasks():
            if task.get_coro().__qualname__.startswith("Readers."):
                task.cancel()
        await trial.patiently(agree(), LAST_READS_S)
        click.echo("The fleet is no longer needed. Summing the saved rows.")
        trial.stop_inputs()
        await trial.drain(PROGRESS_S)
        await trial.add_sums()


@main.command()
@click.argument("fleet", type=PATH)
@click.argument("path", type=PATH)
@click.option("--world", default="fields12")
@click.option("--seed", default=1)
def faults(fleet, path, **options):
    """As `wakemap chaos --fleet`, but it sums the saved rows only after the craft have agreed.

    For 1,000 sensors the sums take six cores. Until then, each batch takes memory instead.
    """
    running = Running.load(fleet)
    gc.set_threshold(1_000_000)  # Each reply has thousands of objects, and no cycle.
    uvloop.run(load(running, Plan(craft=len(running.craft), **options), path))
    click.echo("Checking the record.")
    result = runs.judge("fleet", path)
    click.echo("\n".join(text.details(result)))
    sys.exit(bool(result.broken))


@main.command()
@click.argument("path", type=PATH)
@click.option("--step", "step_s", default=10)
def timeline(path, step_s):
    """Prints a record's course. A read's lag is the age of the oldest saved batch that it lacks.

    A stream that the read's version does not name is left out, so a new one counts only once the
    craft has its first batch.
    """
    writes, reads = defaultdict(Counter), defaultdict(Counter)
    saves_s, lags_s, saved_s = defaultdict(list), defaultdict(list), {}
    for line in record.load(path):
        if isinstance(line, record.Write):
            step = int(line.ended_s // step_s)
            writes[step][line.state or "no reply"] += 1
            if line.state == "saved":
                saves_s[step].append(line.ended_s - line.started_s)
                saved_s.setdefault((line.stream, line.n - 1), line.ended_s)
        elif isinstance(line, record.Read):
            step = int(line.ended_s // step_s)
            reads[step][line.status] += 1
            if line.status == 200:
                lacked_s = filter(None, map(saved_s.get, line.version.items()))
                lags_s[step].append(max(line.started_s - min(lacked_s, default=math.inf), 0))
        elif isinstance(line, record.Mark) and line.kind == "quiet":
            click.echo(f"The inputs stopped at {line.at_s:.0f} s.")
    for step in sorted({*writes, *reads}):
        save, lag = Latency.of(saves_s[step]), Latency.of(lags_s[step])
        click.echo(
            f"{step * step_s:5} s  writes {dict(writes[step])}, p50 {save.p50_ms:.0f} and p99"
            f" {save.p99_ms:.0f} ms; reads {dict(reads[step])}, lag p50 {lag.p50_ms / 1e3:.1f}"
            f" and at most {lag.max_ms / 1e3:.1f} s"
        )


if __name__ == "__main__":
    main()
