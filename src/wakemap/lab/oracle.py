"""Adds up what the sensors were told is saved, and holds every craft against it."""

import asyncio
import math
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Self

import aiohttp
import msgspec
import numpy as np

from wakemap.client import AsyncOperator, ClientError, Target, reflects, session
from wakemap.fleet import Running, RunningCraft
from wakemap.lab.sim import Outcome
from wakemap.lab.sums import Expected
from wakemap.model import Totals

Reply = Mapping[str, Any]

TOLERANCE = 1e-6
"""Replicas' floats may differ by this much, relatively or absolutely."""
SETTLED_WITHIN_S = 10.0
AGREED_FOR_S = 33.0
"""A fleet that may hold back is watched for so long after the last save, then told to settle."""
ORDER_TAKES_S = 180.0
_PROBE_POINTS = 200
_READS_AT_ONCE = 32
_COUNTS = "version", "finished", "repeats", "batches", "measurements"
_MAX_PROBLEMS = 10


@dataclass(slots=True)
class Verdict:
    problems: list[str] = field(default_factory=list)
    """Empty if all is well."""
    converged_s: float = math.inf
    """From the last save until all craft were seen to agree: an upper bound."""
    settled_s: float | None = None
    """From the order to settle, if it took one, until nothing was held back."""
    craft: int = 0
    patterns: int = 0
    candidates: int = 0
    """How many posteriors were compared at each craft."""


class Oracle:
    """Give it each outcome. It starts from an empty fleet, or from the status `before`."""

    def __init__(self, before: Reply | None = None) -> None:
        self.before = before or {"version": {}, "batches": 0, "measurements": 0}
        self.expected: Expected | None = None
        """The sums of the saved rows, where the caller has them."""
        self.may_hold_back = False
        """As on radios. The fleet is then told to settle once it has kept one digest."""
        self.watched_s, self.settles = AGREED_FOR_S, True
        """Unless it `settles`, what such a fleet holds back after that time stays unchecked."""
        self._ordered_s: float | None = None
        self._settled_s: float | None = None
        self.states: Counter[str] = Counter()
        self.batches: int = self.before["batches"]
        self.measurements: int = self.before["measurements"]
        self._places: defaultdict[str, set[int]] = defaultdict(set)
        self._newest: dict[str, int] = dict(self.before["version"])
        self._shared_places: list[str] = []
        self._doubtful_rows: list[int] = []
        self._last_input_s = time.monotonic()
        self._agreed = "", math.inf
        """The digest that all craft last had, and when that was first seen."""

    @classmethod
    async def of_fleet(cls, running: Running) -> Self:
        """Starts from what the fleet holds now. Nothing else may be writing to it."""
        async with session(running.ca) as http:
            apis = [craft.api for craft in running.craft]
            return cls(await AsyncOperator(http, apis, running.operator_key).status())

    def record(self, outcome: Outcome) -> None:
        receipt = outcome.receipt
        self.states[receipt.state] += 1
        if receipt.state in ("pending", "unknown"):
            self._doubtful_rows.append(outcome.rows)
        elif receipt.state == "saved":
            self.batches += 1
            self.measurements += outcome.rows
            self._last_input_s = max(self._last_input_s, outcome.settled_s)
            if not receipt.n:  # A repeat whose place is forgotten.
                return
            places = self._places[receipt.stream]
            if receipt.n in places or receipt.n <= self.before["version"].get(receipt.stream, 0):
                self._shared_places.append(f"{receipt.stream}:{receipt.n}")
            places.add(receipt.n)
            self._newest[receipt.stream] = max(receipt.n, self._newest.get(receipt.stream, 0))

    def on_fault_ended(self, at_s: float) -> None:
        self._last_input_s = max(self._last_input_s, at_s)

    @property
    def agreed_s(self) -> float:
        """Since when all craft have had their digest, but for an order to settle."""
        return self._agreed[1]

    def miscounts(self, status: Reply) -> list[str]:
        """What is wrong with one craft's final status. A batch in doubt may count, or not."""
        problems = [f"two batches were saved as {place}" for place in self._shared_places]
        version, finished = status["version"], status.get("finished", {}).values()
        newest = self._newest.copy()  # Another thread may be recording.
        if behind := [stream for stream, n in newest.items() if not reflects(status, stream, n)]:
            problems.append(f"lacks saved batches of {len(behind)} streams, such as {behind[0]}")
        places = sum(version.values()) + sum(its["batches"] for its in finished)
        if places - status.get("repeats", 0) != status["batches"]:
            problems.append(f"counts {status['batches']} batches, unlike its version vector")
        doubtful, extra = sorted(self._doubtful_rows), status["batches"] - self.batches
        extra_rows = status["measurements"] - self.measurements
        if not 0 <= extra <= len(doubtful):
            problems.append(
                f"counts {status['batches']} batches; {self.batches} were saved"
                f" and {len(doubtful)} are in doubt"
            )
        elif not sum(doubtful[:extra]) <= extra_rows <= sum(doubtful[::-1][:extra]):
            problems.append(
                f"counts {status['measurements']} measurements; {self.measurements} were saved"
            )
        known = self.before.get("totals") or not self.before["batches"]  # Else some was held back.
        if self.expected and status["totals"] and known:
            problems += missums(self.expected, self.before.get("totals"), status["totals"])
        return problems

    async def check(
        self,
        running: Running,
        indices: Iterable[int] | None = None,
        timeout_s: float = 30.0,
        maps: bool = True,
    ) -> Verdict:
        """Waits until the craft at `indices` (all, by default) agree, then compares their maps.

        While some are gone, so may be all that hold a stream's fine body.
        """
        craft = running.craft if indices is None else [running.craft[i] for i in indices]
        verdict = Verdict(craft=len(craft))
        async with session(running.ca) as http:
            operators = {
                c.name: AsyncOperator(http, c.api, running.operator_key, timeout_s=30, patience_s=0)
                for c in craft
            }
            deadline_s = time.monotonic() + timeout_s
            while True:
                statuses = await _ask(operators, AsyncOperator.status)
                problems = self._disagreements(statuses)
                status, now_s = statuses[craft[0].name], time.monotonic()
                if not (problems or self._ordered_s) and status["digest"] != self._agreed[0]:
                    self._agreed = status["digest"], now_s
                held = not problems and status.get("holding_back")
                if held and self.may_hold_back and timeout_s and not self._ordered_s:
                    if now_s > self._last_input_s + self.watched_s:
                        if not self.settles:
                            break
                        self._ordered_s, deadline_s = now_s, now_s + ORDER_TAKES_S
                        await order_settling(http, running, craft)
                    await asyncio.sleep(0.1)
                    continue
                if held and not (len(craft) < len(running.craft) and self._is_at_rest(now_s)):
                    problems = [f"{held} streams have not published all that they saved"]
                if not problems or now_s > deadline_s:
                    break
                await asyncio.sleep(0.1)
            if not problems:
                if self._ordered_s:
                    verdict.settled_s = self._settled_s = self._settled_s or now_s - self._ordered_s
                verdict.converged_s = max(0, self._agreed[1] - self._last_input_s)
                if maps:
                    problems = await _compare_maps(operators, verdict)
        verdict.problems = problems[:_MAX_PROBLEMS]
        if len(problems) > _MAX_PROBLEMS:
            verdict.problems.append(f"and {len(problems) - _MAX_PROBLEMS} more")
        return verdict

    def _is_at_rest(self, now_s: float) -> bool:
        return now_s - (self._ordered_s or self._last_input_s) > SETTLED_WITHIN_S

    def _disagreements(self, statuses: Mapping[str, Reply]) -> list[str]:
        problems = _errors(statuses)
        by_digest: dict[str, tuple[str, Reply]] = {}
        for name, status in statuses.items():
            if "error" in status:
                continue
            first, same = by_digest.setdefault(status["digest"], (name, status))
            if any(status.get(key) != same.get(key) for key in _COUNTS):
                problems.append(f"{name} has the digest of {first}, but other counts")
        if len(by_digest) > 1:
            problems.append(f"{len(statuses)} craft have {len(by_digest)} different digests")
        for name, status in list(by_digest.values())[:_MAX_PROBLEMS]:
            problems += [f"{name} {problem}" for problem in self.miscounts(status)]
        return problems


async def order_settling(
    http: aiohttp.ClientSession, running: Running, craft: Iterable[RunningCraft]
) -> None:
    target = Target({member.name: member.api for member in craft}, running.sensor_key)
    await target.order_settling(http, target.craft)


def missums(expected: Expected, before: Reply | None, totals: Reply) -> list[str]:
    """Holds a status's `totals` against the rows that were saved since those `before`."""
    then, now = (msgspec.convert(fields or {}, Totals) for fields in (before, totals))
    earlier = Expected(np.array(then.cells), np.abs(then.cells))
    added = Totals(now.cells, tuple(np.subtract(now.untracked, then.untracked)))
    return (earlier + expected).problems(added)


async def _compare_maps(operators: Mapping[str, AsyncOperator], verdict: Verdict) -> list[str]:
    first = next(iter(operators))

    async def listing(operator: AsyncOperator) -> Reply:
        total = (await operator.status())["measurements"]
        reply = await operator.patterns()
        if reply["other"] + sum(p["measurements"] for p in reply["patterns"]) != total:
            return {"error": f"its patterns and `other` do not sum to {total} measurements"}
        return {"patterns": reply["patterns"], "other": reply["other"]}

    async def whole_map(operator: AsyncOperator) -> Reply:
        if "error" in (listed := await listing(operator)):
            return listed
        x, y = _probe_points(listed["patterns"])
        return {"patterns": listed, "posteriors": (await operator.velocity(x=x, y=y))["points"]}

    async def difference(operator: AsyncOperator) -> Reply:
        """Only this is kept: a thousand maps would take gigabytes."""
        if "error" in (found := await whole_map(operator)):
            return found
        return {"unlike": next((k for k in found if not alike(found[k], reference[k])), None)}

    reference = (await _ask({first: operators[first]}, whole_map))[first]
    if problems := _errors({first: reference}):
        return problems
    verdict.patterns = len(reference["patterns"]["patterns"])
    verdict.candidates = sum(map(len, reference["posteriors"]))
    differences = await _ask({n: o for n, o in operators.items() if n != first}, difference)
    return _errors(differences) or [
        f"{name} and {first} report different {reply['unlike']}"
        for name, reply in differences.items()
        if reply["unlike"]
    ]


def _probe_points(patterns: Sequence[Reply]) -> tuple[list[float], list[float]]:
    """Points spread over every pattern's extent."""
    boxes = [[p["extent"][key] for key in ("x0", "y0", "x1", "y1")] for p in patterns]
    boxes = boxes or [[0, 0, 1000, 1000]]
    corners = np.array(boxes * math.ceil(_PROBE_POINTS / len(boxes)))
    x, y = np.random.default_rng(0).uniform(corners[:, :2], corners[:, 2:]).T
    return x.tolist(), y.tolist()


async def _ask(
    operators: Mapping[str, AsyncOperator], read: Callable[[AsyncOperator], Awaitable[Reply]]
) -> dict[str, Reply]:
    room = asyncio.Semaphore(_READS_AT_ONCE)

    async def ask(operator: AsyncOperator) -> Reply:
        async with room:
            try:
                return await read(operator)
            except ClientError as error:
                return {"error": str(error)}

    return dict(zip(operators, await asyncio.gather(*map(ask, operators.values())), strict=True))


def _errors(replies: Mapping[str, Reply]) -> list[str]:
    return [f"{name}: {reply['error']}" for name, reply in replies.items() if "error" in reply]


def alike(a: Any, b: Any) -> bool:
    """Equal, but for floats within `TOLERANCE`."""
    if a == b:
        return True
    if isinstance(a, dict) and isinstance(b, dict):
        return a.keys() == b.keys() and all(alike(a[key], b[key]) for key in a)
    if isinstance(a, list) and isinstance(b, list):
        return len(a) == len(b) and all(map(alike, a, b))
    if isinstance(a, float) and isinstance(b, float):
        return math.isclose(a, b, rel_tol=TOLERANCE, abs_tol=TOLERANCE)
    return False
