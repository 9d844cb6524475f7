"""The fleets that a benchmark runs on: new ones on this machine, or one that is already up."""

import os
import platform
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop
from scipy.spatial.distance import cdist

from wakemap import model
from wakemap.area import Area, Floats
from wakemap.client import Operator
from wakemap.errors import WakemapError
from wakemap.fleet import Running
from wakemap.lab import rivals
from wakemap.lab.accuracy.answers import from_operator
from wakemap.lab.accuracy.scoring import Exam
from wakemap.lab.air import Air, places_in
from wakemap.lab.bench import ageing
from wakemap.lab.bench.events import halves, part
from wakemap.lab.bench.figures import Report, Run
from wakemap.lab.bench.measure import Measurement, Subject
from wakemap.lab.bench.meters import host
from wakemap.lab.bench.plan import Plan
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.network import PrivateNetwork
from wakemap.lab.oracle import Reply
from wakemap.lab.rivals.fleet import RivalFleet, require_nats
from wakemap.lab.rivals.radios import RADIO_KINDS
from wakemap.lab.shared_air import make_air
from wakemap.lab.sorties import Sorties
from wakemap.lab.worlds import World, make_world
from wakemap.lab.worlds.flows import Ints
from wakemap.replication.state.registers import Summary
from wakemap.replication.state.streams import stream_name

Say = Callable[[str], None]


def bench_local(plan: Plan, area: Area, folder: Path, with_rivals: bool, say: Say) -> Report:
    """Starts a fleet in `folder`. Where it may, it first moves into a private network, for good."""
    if with_rivals and not plan.range_km:
        require_nats()
    if with_rivals and (plan.eventful or plan.overload_s):
        raise WakemapError("The rivals run only on a fleet to which nothing happens.")
    if with_rivals and plan.kbit:
        raise WakemapError("The rivals do not run on a shared channel: leave out --kbit.")
    network = PrivateNetwork.enter()
    if network is None and (
        with_rivals or plan.reach_km or plan.range_km or plan.partition_s or plan.apart_s
    ):
        raise WakemapError(
            "--rivals, --reach-km, --range-km, --partition and --apart need a private network:"
            " Linux, the programs `ip` and `nft`, and either root or unprivileged user namespaces."
        )
    world = make_world(plan.world, plan.seed, area, plan.craft)
    sorties = Sorties(world, plan.total_s, (plan.range_km or 0) * 1e3) if plan.flies else None
    if sorties:
        docked, docking = (np.flatnonzero(~on) for on in (sorties.on[0], sorties.on.all(axis=0)))
        plan = msgspec.structs.replace(
            plan, docked=(*docked.tolist(),), docking=(*docking.tolist(),)
        )
    if plan.age_s:
        say(f"Ageing {plan.craft} craft by {plan.age_h:g} hours, unless that is in the cache.")
    sides = np.isin(range(plan.craft), plan.shifts[0]).astype(int) if plan.off else halves(world)

    def measure(name: str, links: PrivateNetwork | Air | None) -> Report:
        air = links if isinstance(links, Air) else None
        fleet = LocalFleet(
            folder / name,
            plan.craft,
            area,
            air=air,
            idle=True,
            radio_kbit=plan.radio_kbit,
            duty=plan.duty,
            raw_frames=plan.raw_frames,
        )
        places = air.places if air else world.sectors.centres
        before = _status(_age(fleet.folder, plan, world, places, sides))
        with fleet:
            if links and plan.starts_parted:
                part(links, fleet, sides)
            if plan.apart_s:
                running = [i for i in range(plan.craft) if i not in plan.shifts[0]]
                if air and sorties:
                    air.gather(running)
                fleet.form(running)
            elif not plan.cold_start:
                fleet.form()
            fleet.running.save(fleet.folder)
            if links and plan.reach_km:
                links.cut(out_of_reach(list(map(host, fleet.running.craft)), world, plan.reach_km))
            subject = Subject(fleet.running, links, fleet.pids, fleet, before, sorties=sorties)
            return _report(subject, plan, world, say)

    say(f"Starting {plan.craft} craft.")
    if network and plan.range_km:
        radios = network, places_in(world, plan.seed, plan.range_km), plan.range_km * 1e3, plan.loss
        with make_air(*radios, plan.kbit) as air:
            report = measure("fleet", air)
        for kind, rivals_air in RADIO_KINDS.items() if with_rivals else ():
            say(f"Starting {plan.craft} craft of the rival `{kind}`.")
            with rivals_air(*radios) as air:
                _compare(report, kind, measure(kind, air).wakemap)
        return report

    if network:
        network.count()
    report = measure("fleet", network)
    for kind in rivals.KINDS if with_rivals else ():
        say(f"Starting {plan.craft} craft of the rival `{kind}`.")
        if network:
            network.count(tcp_port=rivals.PEER_PORT)
        with RivalFleet(kind, folder / kind, plan.craft, area) as rival:
            subject = Subject(rival.running, network, rival.pids, rival=True)
            _compare(report, kind, uvloop.run(Measurement(subject, plan, world).run(say)))
    return report


def _age(folder: Path, plan: Plan, world: World, places: Floats, sides: Ints) -> list[Summary]:
    """Puts the plan's past on the disks. Returns each head as its origin holds it."""
    craft = range(plan.craft)
    if plan.apart_s:
        pasts = ageing.apart(world, craft, plan.age_s, plan.apart_s)
        return ageing.install_apart(folder, pasts, places, sides, 1 + plan.starts_parted)
    if plan.age_s:
        aged = ageing.age(world, craft, plan.age_s)
        return ageing.install(folder, aged, places, plan.seed)
    return []


def _status(summaries: list[Summary]) -> Reply:
    totals = sum((model.totals(summary.fine or b"") for summary in summaries), model.Totals())
    return {
        "version": {stream_name(summary.stream): summary.n for summary in summaries},
        "batches": sum(summary.n for summary in summaries),
        "measurements": sum(model.measurements(summary.body) for summary in summaries),
        "totals": msgspec.to_builtins(totals),
    }


def bench_running(plan: Plan, running: Running, say: Say) -> Report:
    """Measures craft that run anywhere, by their `/metrics`. The traffic stays in their map."""
    world = make_world(plan.world, plan.seed, running.area, plan.craft)
    return _report(Subject(running), plan, world, say)


def out_of_reach(hosts: list[str], world: World, reach_km: float) -> list[tuple[str, str]]:
    """The pairs of craft whose sectors' centres are farther apart than that."""
    far = cdist(world.sectors.centres, world.sectors.centres) > reach_km * 1000
    return [(hosts[i], hosts[j]) for i, j in np.argwhere(far).tolist()]


def _report(subject: Subject, plan: Plan, world: World, say: Say) -> Report:
    measurement = Measurement(subject, plan, world)
    run = uvloop.run(measurement.run(say))
    other_traffic = measurement.oracle.before["batches"] and not plan.age_s
    if plan.maps and not (other_traffic or run.verdict.problems):
        running, exam = subject.running, Exam(world, measurement.world_seconds)
        api = running.craft[plan.survivors[0]].api
        with Operator(api, running.operator_key, ca=running.ca) as operator:
            run.accuracy = exam.score(from_operator(operator))
    return Report(plan=plan, machine=_machine(), wakemap=run)


def _compare(report: Report, kind: str, run: Run) -> None:
    report.rivals[kind] = run
    report.radio_ratios[kind] = _busiest_kbit_s(run) / _busiest_kbit_s(report.wakemap)


def _busiest_kbit_s(run: Run) -> float:
    return run.phases["warm"].radio.busiest_kbit_s


def _machine() -> str:
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
    memory_gb = psutil.virtual_memory().total / 1e9
    return f"{cores} {platform.machine()} cores, {memory_gb:.0f} GB"
