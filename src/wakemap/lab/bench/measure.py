"""One measured run of a fleet that is already up: wakemap's or a rival's."""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from itertools import starmap

import numpy as np

from wakemap.fleet import Running
from wakemap.lab.air import Air
from wakemap.lab.bench import ageing, operators, quota, text
from wakemap.lab.bench.cores import Cores
from wakemap.lab.bench.events import Events
from wakemap.lab.bench.figures import MB, Latency, Phase, Radio, Run, Usage
from wakemap.lab.bench.freshness import Freshness, Place
from wakemap.lab.bench.meters import Meters
from wakemap.lab.bench.plan import Plan
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.network import PrivateNetwork
from wakemap.lab.oracle import AGREED_FOR_S, Oracle, Reply
from wakemap.lab.sim import Outcome, Simulation
from wakemap.lab.sorties import Sorties
from wakemap.lab.sums import Expected
from wakemap.lab.worker import Worker
from wakemap.lab.worlds import World

_CONNECT_S_PER_CRAFT = 0.003
_AGREEING_S = 30.0
_LAST_READ_S = 5.0
"""Operators stop with the traffic, so nobody reads its last batches."""
_SLOW_CHECK_CRAFT = 300
"""From here on, building every craft's map takes minutes, so the figures are shown first."""


@dataclass(frozen=True, slots=True)
class Subject:
    """A fleet, and what this machine can see of it and do to it."""

    running: Running
    network: PrivateNetwork | Air | None = None
    pids: Callable[[], Mapping[str, int]] = dict
    fleet: LocalFleet | None = None
    """Where its craft can be started and killed from here."""
    before: Reply | None = None
    """A status with all that it has saved so far, where no craft need hold or show all that."""
    rival: bool = False
    """It has no map to ask for, and no `/metrics`."""
    sorties: Sorties | None = None


class Measurement:
    def __init__(self, subject: Subject, plan: Plan, world: World) -> None:
        self.world_seconds = 0
        self._ended_s, self._stranded = 0.0, set[int]()
        self._subject, self._plan, self._world = subject, plan, world
        self._outcomes: list[Outcome] = []
        self._queries: list[operators.Query] = []
        self._reads: list[dict[Place, float]] = []
        self._cores = Cores(plan.craft if subject.fleet else len(subject.pids()))
        self._asked = plan.asked

    async def run(self, say: Callable[[str], None]) -> Run:
        subject, plan, running = self._subject, self._plan, self._subject.running
        self.oracle = oracle = (
            Oracle(subject.before) if subject.before else await Oracle.of_fleet(running)
        )
        oracle.may_hold_back = bool(plan.range_km) or subject.fleet is None
        with contextlib.ExitStack() as stack:
            self._freshness = Freshness(
                running, plan.watched, plan.sampled, oracle.before["version"], subject.sorties
            )
            stack.callback(self._freshness.close)
            askers = self._askers(stack)
            sim = stack.enter_context(Simulation(running, self._world, plan.pace, self._record))
            sim.wait_ready()
            for asker in askers:
                asker.wait_ready()
            self._freshness.start()
            born_s = subject.fleet.start_all() if subject.fleet and plan.cold_start else None
            self._meters = Meters(running, subject.network, subject.pids)
            stack.callback(self._cores.release)
            self._share_cores()

            lead_s = 0.5 + _CONNECT_S_PER_CRAFT * plan.craft  # For watches and first readings.
            if born_s is not None:
                self._meters.count_from(born_s)
                lead_s = born_s - time.monotonic()
            start_t = ageing.START_T + plan.past_s if plan.age_s else None
            self._started_s = self._freshness.started_s = sim.start(lead_s, start_t).started_s
            for asker in askers:
                asker.send(self._started_s)
            say(f"Sending {plan.total_s} s of traffic.")
            off, returns = await self._traffic(sim, say)

            say("Checking every craft.")
            ended_s = self._ended_s
            metering = asyncio.create_task(self._meters.read_kernel(ended_s + _AGREEING_S))
            oracle.on_fault_ended(ended_s)
            alive = [index for index in range(plan.craft) if index not in off]
            while not sim.done:  # The craft may agree long before a batch in doubt is given up.
                await oracle.check(running, alive, timeout_s=0, maps=False)
                await asyncio.sleep(0.2)
            sim.wait()
            if not subject.rival:
                resumes = int(bool(oracle.before["batches"]))  # Its tracks may be those of before.
                oracle.expected = sum((s.expected(resumes) for s in sim.sums.values()), Expected())
            self.world_seconds = sim.world_seconds
            oracle.settles, oracle.watched_s = (
                plan.maps,
                AGREED_FOR_S * (plan.maps or bool(ended_s)),
            )
            verdict = await oracle.check(running, alive, _AGREEING_S * (1 + bool(ended_s)), False)
            await metering
            self._freshness.finish()
            for asker in askers:
                asker.join()

        phases = {name: self._phase(*span) for name, span in plan.phases.items()}
        loaded_mb = self._meters.memory_now()[1] / MB
        if plan.maps and not (subject.rival or verdict.problems):
            if plan.craft >= _SLOW_CHECK_CRAFT:
                say(text.before_maps(phases, verdict, loaded_mb))
            verdict = await oracle.check(running, alive)
        if math.inf > verdict.converged_s > _AGREEING_S and ended_s:
            verdict.problems.append(f"the craft agreed only after {verdict.converged_s:.1f} s")
        if rejected := [o for o in self._outcomes if o.receipt.state in ("invalid", "denied")]:
            verdict.problems.append(f"{len(rejected)} batches failed: {rejected[0].receipt.error}")

        resident_bytes, proportional_bytes = self._meters.memory_now()
        peaks_mb = [phase.usage.largest_resident_mb for phase in phases.values()]
        refused_s = [o.due_s - self._started_s for o in self._outcomes if o.refused]
        until_s = self._started_s + plan.total_s
        return Run(
            phases=phases,
            batches=dict(oracle.states),
            measurements=oracle.measurements - oracle.before["measurements"],
            last_refusal_s=max(refused_s, default=None),
            caught_up_s=self._caught_up_s() if "healing" in phases else None,
            ended_s=max(oracle.agreed_s - ended_s, 0) if ended_s else None,
            ending_kbit_s=self._worst_kbit_s(ended_s) if ended_s else None,
            returns=Latency.of(starmap(self._until_saved_s, returns)) if returns else None,
            current=self._current(subject.sorties) if subject.sorties else {},
            first_saves=Latency.of(self._first_saves_s()),
            drained=Latency.of(
                (self._freshness.all_arrived_s(self._outcomes) - until_s).clip(0).tolist()
            ),
            asked=[running.craft[index].name for index in self._asked],
            sampled_craft=len(plan.sampled),
            watched_craft=len(plan.watched),
            failed_scrapes=self._meters.failed_scrapes,
            verdict=verdict,
            largest_resident_mb=float(np.fmax.reduce([*peaks_mb, resident_bytes / MB])),
            proportional_after_load_mb=loaded_mb,
            proportional_mb=proportional_bytes / MB,
        )

    def _share_cores(self) -> None:
        names = {self._subject.running.craft[index].name for index in self._asked}
        self._cores.share_out(self._subject.pids(), names)

    def _askers(self, stack: contextlib.ExitStack) -> list[Worker]:
        if self._subject.rival:
            return []
        plan, running, before = self._plan, self._subject.running, self.oracle.before["version"]

        def record(message: operators.Query | dict[Place, float]) -> None:
            if isinstance(message, dict):
                self._reads.append(message)
            else:
                self._queries.append(message)

        *craft, spare = self._asked
        survey = running, spare, plan.warm_up_s, plan.seconds
        shares = (
            (running, craft, its, plan.total_s, before) for its in operators.shares(len(craft))
        )
        workers = [Worker(operators.operate, *share, on_message=record) for share in shares]
        workers.append(Worker(operators.survey, *survey, on_message=record))
        if plan.core_share:
            pids = sorted({running.craft[index].pid for index in craft})
            stack.callback(quota.release, pids)
            workers.append(
                Worker(quota.hold, pids, plan.core_share, plan.total_s, on_message=record)
            )
        for worker in workers:
            stack.callback(worker.close)
        return workers

    def _record(self, outcome: Outcome) -> None:
        self._outcomes.append(outcome)
        self.oracle.record(outcome)
        self._freshness.record(outcome)

    async def _traffic(
        self, sim: Simulation, say: Callable[[str], None]
    ) -> tuple[Collection[int], list[tuple[int, float]]]:
        """Returns the craft that are off at its end, and those that were started again."""
        subject, until_s = self._subject, self._started_s + self._plan.total_s
        async with asyncio.TaskGroup() as group:
            group.create_task(self._meters.read_kernel(until_s))
            if not subject.rival:
                group.create_task(self._meters.scrape(until_s))
            if subject.fleet is None:
                return (), []
            events = Events(self._plan, self._world, subject.fleet, subject.network, sim, say)
            events.on_started = self._share_cores
            for event in events.planned(subject.sorties):
                group.create_task(event)
        self._ended_s, self._stranded = events.ended_s, events.stranded
        return events.off, events.returns

    def _worst_kbit_s(self, from_s: float) -> float:
        radio = Radio.of("kernel", self._meters.kernel, from_s, from_s + _AGREEING_S)
        return max(radio.sent.worst_10_s_kbit_s, radio.received.worst_10_s_kbit_s)

    def _caught_up_s(self) -> float:
        healed_s, freshness = self._started_s + self._plan.healed_s, self._freshness
        before = (o for o in self._outcomes if o.due_s < healed_s and o.craft in freshness.sampled)
        saved = (o for o in before if o.receipt.state == "saved")
        return max(map(freshness.arrived_s, saved), default=math.inf) - healed_s

    def _current(self, sorties: Sorties) -> dict[str, Latency]:
        joins = {"take-off": sorties.take_offs(), "meeting": sorties.meetings()}
        return {
            name: Latency.of(self._freshness.until_current_s(self._outcomes, sorties, some))
            for name, some in joins.items()
            if some
        }

    def _first_saves_s(self) -> list[float]:
        saved = (o for o in self._outcomes if o.receipt.state == "saved")
        firsts = {o.craft: o.settled_s for o in sorted(saved, key=lambda o: -o.settled_s)}
        return [at_s - self._started_s for at_s in firsts.values()]

    def _until_saved_s(self, craft: int, since_s: float) -> float:
        own = (o for o in self._outcomes if o.craft == craft and o.receipt.state == "saved")
        return min((o.settled_s for o in own if o.settled_s > since_s), default=math.inf) - since_s

    def _phase(self, from_s: float, until_s: float) -> Phase:
        span = self._started_s + from_s, self._started_s + until_s
        due = [o for o in self._outcomes if span[0] <= o.due_s < span[1]]
        saved_rows = sum(o.rows for o in due if o.receipt.state == "saved")
        watched, freshness, meters = set(self._plan.watched), self._freshness, self._meters
        offered = sum(o.craft in watched for o in due)
        due = [o for o in due if o.craft in watched and freshness.audience(o)]
        timed = [o for o in due if o.craft in freshness.sampled]
        last = Counter(freshness.last_craft(o) for o in timed if o.receipt.state == "saved")
        queries = [q for q in self._queries if span[0] <= q.due_s < span[1]]
        read_at_s = operators.read_by_all(self._reads)
        sources = {"kernel": meters.kernel, "metrics": meters.reported}
        counted = {
            "air" if self._plan.range_km else "kernel": meters.kernel,
            "metrics": meters.reported,
        }
        radios = [Radio.of(name, r, *span) for name, r in counted.items() if r.sent_bytes]
        usage_source = "kernel" if meters.kernel.cpu_s else "metrics"
        return Phase(
            from_s=from_s,
            until_s=until_s,
            measurements_per_s=saved_rows / (until_s - from_s),
            refused=sum(o.refused for o in due),
            out_of_touch=offered - len(due),
            radio=radios[0] if radios else Radio.of("metrics", meters.reported, *span),
            radio_cross_check=radios[1] if len(radios) > 1 else None,
            parts=meters.itemised.shares(*span),
            freshness=Latency.of(map(freshness.of, timed)),
            spread={f"{s:.0%}": Latency.of(freshness.of(o, s) for o in timed) for s in (0.5, 0.9)},
            last_craft={self._subject.running.craft[i].name: n for i, n in last.most_common()},
            freshness_in_reach=Latency.of(
                freshness.of(o) for o in due if o.craft in freshness.sampled - self._stranded
            ),
            read_freshness=Latency.of(
                read_at_s.get((o.receipt.stream, o.receipt.n), math.inf) - o.due_s
                for o in due
                if read_at_s and o.due_s < self._started_s + self._plan.total_s - _LAST_READ_S
            ),
            save=Latency.of(
                o.settled_s - o.submitted_s if o.receipt.state == "saved" else math.inf for o in due
            ),
            queries={
                kind: Latency.of(q.latency_s for q in queries if q.kind == kind)
                for kind in sorted({q.kind for q in queries})
            },
            usage=Usage.of(usage_source, sources[usage_source], *span),
            sensor_lateness=Latency.of(o.submitted_s - o.due_s for o in due),
            harness_cores=float(meters.harness.cpu_s.rates(*span).sum()),
        )
