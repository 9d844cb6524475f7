"""Plays scenarios, each on a fleet and in a process of its own, and judges their records."""

import asyncio
import os
import shutil
import signal
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec
import uvloop

from wakemap.errors import WakemapError
from wakemap.fleet import Running
from wakemap.lab.air import Air, places_in
from wakemap.lab.chaos import checker, record, timings
from wakemap.lab.chaos.history import History
from wakemap.lab.chaos.means import CannotRun, Means
from wakemap.lab.chaos.scenarios import SCENARIOS, USUAL_PACE, Scenario
from wakemap.lab.chaos.stage import Stage
from wakemap.lab.chaos.trial import Plan, recorded
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.shared_air import make_air
from wakemap.lab.worker import SPAWN

RECORD_FILE = "record.jsonl.gz"
_CRAFT_PER_CORE = 4


class Result(msgspec.Struct):
    name: str
    broken: dict[str, list[str]] = {}
    """Breaches, by promise."""
    figures: list[record.Figure] = []
    saved: int = 0
    reads: int = 0
    replies: dict[str, int] = {}
    """Attempts to save, by the state replied."""
    not_run: str = ""
    saved_rows: int = 0


def judge(name: str, path: Path) -> Result:
    history = History(record.load(path))
    replies = Counter(a.state or "none" for _, call in history.all_calls() for a in call.attempts)
    counts = len(history.saves), len(history.answers), dict(replies)
    rows = sum({save.offer.batch: save.offer.rows for save in history.saves}.values())
    return Result(name, checker.check(history), timings.figures(history), *counts, saved_rows=rows)


async def _perform(
    scenario: Scenario, plan: Plan, fleet: LocalFleet, means: Means, air: Air | None
) -> None:
    async with recorded(fleet.running, plan, scenario.pace, fleet.folder / RECORD_FILE) as trial:
        stage = Stage(fleet, trial, means, air)
        await stage.expect("recover", stage.living)
        async with stage.moving(plan.make_world(plan.area, scenario.docks)):
            await asyncio.sleep(2)
            await scenario.play(stage)
        await trial.settle()
        stage.note_crashes()
        stage.note_tracebacks()


def _radios(plan: Plan, means: Means) -> Air | None:
    if not plan.range_km:
        return None
    places = places_in(plan.make_world(plan.area), plan.seed, plan.range_km)
    return make_air(means.network(), places, plan.range_km * 1e3, plan.loss, plan.kbit)


def _play(name: str, plan: Plan, folder: Path) -> Result:
    """Leaves the record and the craft's logs in `folder`, and their disks too after a breach."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    scenario, means = SCENARIOS[name], Means()
    try:
        try:
            for need in scenario.needs:
                need(means)
            air = _radios(plan, means)
            with LocalFleet(
                folder, plan.craft, plan.area, air=air, radio_kbit=plan.radio_kbit, duty=plan.duty
            ) as fleet:
                uvloop.run(_perform(scenario, plan, fleet, means, air))
        except ExceptionGroup as group:
            raise group.exceptions[0] from None
    except CannotRun as lack:
        return Result(name, not_run=str(lack))
    except WakemapError as error:
        return Result(name, {"progress": [f"the run stopped: {error}"]})
    result = judge(name, folder / RECORD_FILE)
    if not result.broken:
        for bulk in ("data", "copies", "bundles"):
            shutil.rmtree(folder / bulk, ignore_errors=True)
    return result


def play(
    names: Sequence[str], plan: Plan, folder: Path, jobs: int | None = None
) -> Iterator[Result]:
    """Yields the results as they come. Each scenario gets a subfolder of its name."""
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
    jobs = jobs or max(1, (cores or 1) * _CRAFT_PER_CORE // plan.craft)
    pool = ProcessPoolExecutor(jobs, SPAWN, max_tasks_per_child=1)
    try:
        for done in as_completed([pool.submit(_play, n, plan, folder / n) for n in names]):
            yield done.result()
    finally:
        pool.shutdown(cancel_futures=True)


def observe(
    running: Running, plan: Plan, path: Path, may_be_lost: int, on_load: Callable[[], None]
) -> Result:
    """Loads a fleet whose faults someone else makes, for `plan.seconds` or until SIGUSR1."""

    async def load() -> None:
        enough = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, enough.set)
        sized = replace(plan, craft=len(running.craft))
        async with recorded(running, sized, USUAL_PACE, path) as trial:
            trial.resumes.update(range(sized.craft))  # Any disk may be lost meanwhile.
            trial.witness.mark("fork", range(sized.craft))
            on_load()
            with suppress(TimeoutError):
                await asyncio.wait_for(enough.wait(), plan.seconds)
            await trial.write_off(may_be_lost)
            await trial.settle()

    uvloop.run(load())
    return judge("fleet", path)
