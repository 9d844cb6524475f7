"""A fleet of learners with no network, in lock step, over several processes.

In each step every craft folds its batch. Its replica holds every craft's body as of the step
before.
"""

import multiprocessing
import time
import traceback
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from multiprocessing.connection import Connection
from typing import Any, Self

from wakemap import model
from wakemap.batch import Batch
from wakemap.errors import WakemapError

Traffic = Callable[[Sequence[int]], Iterator[list[tuple[int, Batch]]]]
"""Given some craft, their batches for each step."""
Costs = dict[str, list[float]]


def stream_id(craft: int) -> str:
    return f"craft-{craft:04}"


class OfflineFleet:
    """With `restart_s`, every craft forgets all but its fine body that often, each in turn."""

    def __init__(
        self, craft: int, traffic: Traffic, processes: int = 1, restart_s: int = 0
    ) -> None:
        self.bodies: dict[str, bytes] = {}
        self.costs: Costs = {}
        """The last step's samples of fold_ms, delta_bytes and rows."""
        self._pipes: list[Connection] = []
        self._processes = []
        context, count = multiprocessing.get_context("fork"), min(processes, craft)
        for index in range(count):
            ours, theirs = context.Pipe()
            self._pipes.append(ours)
            shard = (range(index, craft, count), traffic, restart_s)
            self._processes.append(
                context.Process(target=_serve, args=(theirs, self._pipes, shard), daemon=True)
            )
            self._processes[-1].start()
            theirs.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
            process.join()

    def settle(self) -> None:
        """As when the streams fall quiet: every fine body is published."""
        for pipe in self._pipes:
            pipe.send(None)
            self.bodies |= pipe.recv()

    def step(self, island: frozenset[str] = frozenset()) -> bool:
        """False once the traffic has ended. The streams of `island` are cut off from the rest."""
        for pipe in self._pipes:
            pipe.send((self.bodies, island))
        self.costs, going = defaultdict(list), False
        for pipe in self._pipes:
            reply = pipe.recv()
            if isinstance(reply, str):
                raise WakemapError(f"The model failed:\n{reply}")
            if reply is not None:
                going = True
                self.bodies |= reply[0]
                for name, samples in reply[1].items():
                    self.costs[name] += samples
        return going


class _Shard:
    def __init__(self, craft: range, traffic: Traffic, restart_s: int) -> None:
        self._restart_s = restart_s
        self._traffic = enumerate(traffic(craft))
        self._learners = {index: model.Learner() for index in craft}
        self._times = {index: model.FleetTime() for index in craft}
        self._fine = dict.fromkeys(craft, b"")
        self._replicas: tuple[dict[str, bytes], dict[str, bytes]] = ({}, {})
        self._replica = self._replicas[0]  # That of the craft which is folding.
        self._fuser, self._last_t = model.Fuser(), dict.fromkeys(craft, 0.0)
        self._maps: dict[int, model.FleetMap] = {}
        """This step's, by replica."""

    def fine(self) -> dict[str, bytes]:
        return {stream_id(index): body for index, body in self._fine.items() if body}

    def step(
        self, bodies: dict[str, bytes], island: frozenset[str]
    ) -> tuple[dict[str, bytes], Costs] | None:
        for side, replica in enumerate(self._replicas):
            for stream, body in bodies.items():
                # Unchanged bodies stay the same objects, as they do in a craft.
                if (not island or (stream in island) == side) and replica.get(stream) != body:
                    replica[stream] = body
        step, batches = next(self._traffic, (0, None))
        if batches is None:
            return None
        for index in self._learners:
            if self._restart_s and step and (step + 37 * index) % self._restart_s == 0:
                self._learners[index] = model.Learner.resume(self._fine[index])
        self._maps.clear()
        changed: dict[str, bytes] = {}
        costs: Costs = defaultdict(list)
        for index, batch in batches:
            stream = stream_id(index)
            self._replica = self._replicas[stream in island]
            changed[stream] = self._fold(index, batch, costs)
        return changed, costs

    def _fold(self, index: int, batch: Batch, costs: Costs) -> bytes:
        learner, stream = self._learners[index], stream_id(index)
        old = self._replica.get(stream, b"")
        fleet_t = self._times[index].of(self._replica, stream)
        hint = model.Hint(model.fleet_stamp(self._replica.values()), fleet_t=fleet_t)
        before_t = self._last_t[index]
        self._last_t[index] = float(batch.t.max()) if len(batch) else before_t
        if old and model.adoption_is_due(
            stream, old, before_t, self._last_t[index], len(self._replica)
        ):
            if (side := id(self._replica)) not in self._maps:
                self._maps[side] = self._fuser.fuse(self._replica)
            hint = model.Hint(hint.stamp, 0, self._maps[side].adoptions(stream), fleet_t)
        started_s = time.process_time()
        self._fine[index] = learner.fold(batch, hint)
        new = model.publish(old, self._fine[index])
        costs["fold_ms"].append(1e3 * (time.process_time() - started_s))
        delta = model.diff(old, new)
        costs["delta_bytes"].append(len(delta))
        costs["rows"].append(len(batch))
        if model.patch(old, delta) != new:
            raise ValueError(f"{stream}: patch(old, diff(old, new)) is not new")
        if model.measurements(new) - model.measurements(old) != len(batch):
            raise ValueError(f"{stream}: the count did not grow by the batch's {len(batch)} rows")
        return new


def _serve(pipe: Connection, parents_ends: list[Connection], arguments: Any) -> None:
    for end in parents_ends:
        end.close()  # Or this process would outlive a parent that was killed.
    try:
        shard = _Shard(*arguments)
        while True:
            asked = pipe.recv()
            pipe.send(shard.step(*asked) if asked else shard.fine())
    except (EOFError, ConnectionError, KeyboardInterrupt):
        return
    except Exception:
        pipe.send(traceback.format_exc())
