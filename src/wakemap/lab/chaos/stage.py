"""The faults, as verbs on a fleet on this machine. Each leaves its mark in the record."""

import asyncio
import itertools
import os
import shutil
import signal
import sys
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from subprocess import DEVNULL, PIPE, STDOUT

import psutil

from wakemap.errors import WakemapError
from wakemap.lab.air import Air
from wakemap.lab.chaos.groups import InRange
from wakemap.lab.chaos.means import CannotRun, Means, Network
from wakemap.lab.chaos.record import Figure, MarkKind
from wakemap.lab.chaos.trial import Trial
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.worlds import World

Craft = Sequence[int]


def _size(file: Path) -> int:
    try:
        return file.stat().st_size
    except FileNotFoundError:  # A running craft replaces its canaries.
        return 0


class Stage:
    def __init__(self, fleet: LocalFleet, trial: Trial, means: Means, air: Air | None) -> None:
        self._air = air
        self.fleet, self.trial, self.means = fleet, trial, means
        self.living, self.random, self.plan = trial.living, trial.random, trial.plan
        self.mark = trial.witness.mark
        self.down: set[int] = set()
        self._copies = itertools.count()

    def others(self, craft: Craft) -> list[int]:
        return [index for index in self.living if index not in craft]

    def figure(self, name: str, value: float, unit: str, limit: float | None = None) -> None:
        self.trial.witness.add(Figure(name, value, unit, limit))

    async def expect(self, kind: MarkKind, craft: Craft, since_s: float | None = None) -> None:
        """Marks what the craft must now do, and waits until they have done it.

        On radios, saves are asked only of those that reach two running craft.
        """
        if self._air and kind != "heal":
            in_range, running = self.in_range(), self.others(list(self.down))
            craft = [c for c in craft if sum(in_range(c, other) for other in running) >= 2]
        witness, readers = self.trial.witness, self.trial.readers
        marked_s = self.mark(kind, craft, since_s=since_s)
        saved = witness.saved.copy() if kind == "heal" else {}

        async def done() -> None:
            if kind != "cut":
                await readers.poll(craft, lambda _, status: self.trial.covers(status, saved))
            while kind != "heal" and any(
                witness.fresh_s.get(name, 0) < marked_s for name in witness.names(craft)
            ):
                await asyncio.sleep(0.05)

        await self.trial.patiently(done())

    async def administer(self, verb: str, *arguments: str) -> str:
        """Runs a command such as `wakemap add` on the fleet's folder, and returns its output."""
        command = "-m", "wakemap", verb, str(self.fleet.folder), *arguments
        api = self.fleet.running.craft[self.living[-1]].api
        self.mark("fault", [], " ".join([verb, *arguments]))
        if verb == "retire":  # Others take its calls in doubt.
            self.mark("fork", [])
        process = await asyncio.create_subprocess_exec(
            sys.executable, *command, "--api", api, stdout=PIPE, stderr=STDOUT
        )
        said = (await process.communicate())[0].decode()
        if process.returncode:
            raise WakemapError(f"`wakemap {verb}` failed: {said.strip()}")
        return said

    # Processes.

    def kill(self, craft: Craft) -> None:
        self.note_crashes()
        self.mark("fault", craft, "kill -9")
        self.signal(craft, signal.SIGSTOP)  # So that all die at one moment.
        for index in craft:
            self.fleet.kill(index)
        self.down.update(craft)

    def signal(self, craft: Craft, number: signal.Signals) -> None:
        self.mark("fault", craft, number.name)
        for index in craft:
            self.fleet.kill(index, number)

    def start(self, craft: Craft) -> None:
        self.mark("fault", craft, "start")
        for index in craft:
            self.fleet.start(index)
        self.down.difference_update(craft)

    async def restart(self, craft: Craft, kind: MarkKind = "recover") -> None:
        since_s = self.trial.witness.clock()
        self.start(craft)
        await self.expect(kind, craft, since_s)

    def note_crashes(self) -> None:
        names, ended = [craft.name for craft in self.fleet.running.craft], self.fleet.reap()
        if crashed := sorted({at for at, name in enumerate(names) if name in ended} - self.down):
            self.mark("failure", crashed, "ended of its own accord")
            self.down.update(crashed)

    def note_tracebacks(self) -> None:
        for index, craft in enumerate(self.fleet.running.craft):
            log = (self.fleet.folder / "logs" / f"{craft.name}.log").read_text(errors="replace")
            if "Traceback (most recent call last)" in log:
                self.mark("failure", [index], "logged a traceback")

    def confine(self, craft: Craft, cores: Sequence[int]) -> None:
        """Threads that they start later inherit it."""
        for index in craft:
            for thread in psutil.Process(self.fleet.pid(index)).threads():
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)

    def memory_mb(self, craft: Craft) -> list[float]:
        return [psutil.Process(self.fleet.pid(index)).memory_info().rss / 1e6 for index in craft]

    def fullest_disk_mb(self, files: str = "*") -> float:
        return max(sum(map(_size, self.data(craft).glob(files))) for craft in self.living) / 1e6

    # Links.

    @property
    def links(self) -> Air | Network:
        return self._air or self.means.network()

    def in_range(self) -> InRange:
        """Whether two craft hear each other's radios now. On direct links, all do."""
        if self._air is None:
            return lambda a, b: True
        reach = self._air.reach()
        hosts = [*map(self.host, range(len(self.fleet.running.craft)))]
        heard = {
            (a, b) for a, host in enumerate(hosts) for b in map(hosts.index, reach.get(host, ()))
        }
        return lambda a, b: (a, b) in heard and (b, a) in heard

    @asynccontextmanager
    async def moving(self, world: World) -> AsyncIterator[None]:
        """Radios go where the world has their craft. Where that would part the running craft, all
        are drawn together until it does not, since only a scenario may cut a link."""

        async def follow(air: Air) -> None:
            while True:
                places = air.places.copy()
                places[: self.plan.craft] = world.places(self.trial.sim.world_seconds)[0]
                await asyncio.to_thread(air.gather, self.others(list(self.down)), places)
                await asyncio.sleep(1)

        following = self.trial.spawn(follow(self._air)) if self._air and world.patrols else None
        yield
        if following:
            following.cancel()

    def host(self, craft: int) -> str:
        return self.fleet.running.craft[craft].peer.rpartition(":")[0]

    async def cut(self, links: Iterable[tuple[Craft, Craft]], note: str) -> None:
        """Loses all from each first group to its second, in place of the last cut."""
        hosts = [([*map(self.host, a)], [*map(self.host, b)]) for a, b in links]
        pairs = [pair for a, b in hosts for pair in itertools.product(a, b)]
        await asyncio.to_thread(self.links.cut, pairs)
        self.mark("fault", [], note)

    async def split(self, *sides: Craft) -> None:
        await self.cut(itertools.permutations(sides, 2), f"split {[len(s) for s in sides]}")

    async def heal(self) -> None:
        await self.cut([], "heal")
        await self.expect("heal", self.living)
        await self.expect("recover", self.living)

    # Disks. The craft must be down, except for `copy_disk` and `tampered_fsync`.

    def data(self, craft: int) -> Path:
        return Path(self.fleet.running.craft[craft].data)

    def note_fork(self, craft: int, cause: str, resumes: int = 1) -> float:
        self.trial.resumes[craft] += resumes
        self.mark("fork", [craft])
        return self.mark("fault", [craft], cause)

    def copy_disk(self, craft: int) -> Path:
        copy = self.fleet.folder / "copies" / str(next(self._copies))
        self.fleet.kill(craft, signal.SIGSTOP)
        process = psutil.Process(self.fleet.pid(craft)) if craft not in self.down else None
        while process and process.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE):
            pass
        shutil.copytree(self.data(craft), copy)
        self.fleet.kill(craft, signal.SIGCONT)
        return copy

    def replace_disk(self, craft: int, copy: Path | None = None) -> None:
        self.note_fork(craft, "an old disk" if copy else "an empty disk")
        for file in self.data(craft).iterdir():
            file.unlink()
        if copy:
            shutil.copytree(copy, self.data(craft), dirs_exist_ok=True)

    def take_image(self, craft: int) -> Callable[[], float]:
        """Returns what puts it back, and says when. The craft runs on a copy meanwhile, and the
        folder itself waits untouched, so that nothing can tell."""
        data, image = self.data(craft), self.fleet.folder / f"image-{next(self._copies)}"
        shutil.copytree(data.rename(image), data)
        self.note_fork(craft, "a copy")

        def put_back() -> float:
            shutil.rmtree(data)
            image.rename(data)
            return self.note_fork(craft, "an image")

        return put_back

    def damage(self, craft: int, how: str) -> None:
        self.note_fork(craft, f"files {how}")
        for file in sorted(self.data(craft).iterdir()):
            content = bytearray(file.read_bytes())
            if how == "cut short":
                del content[len(content) // 2 :]
            elif how == "overwritten":
                content[:] = self.random.randbytes(len(content))
            elif content:
                for _ in range(1 + len(content) // 100_000):
                    content[self.random.randrange(len(content))] ^= 1 << self.random.randrange(8)
            file.write_bytes(content)

    @asynccontextmanager
    async def tampered_fsync(self, craft: int, injection: str) -> AsyncIterator[None]:
        """`injection` is in strace's words: `delay_enter=2s`, or `error=EIO`."""
        calls = "fsync,fdatasync"
        options = ["-f", "-o", "/dev/null", "-e", f"trace={calls}"]
        options += ["-e", f"inject={calls}:{injection}", "-p", str(self.fleet.pid(craft))]
        strace = await asyncio.create_subprocess_exec(
            self.means.strace(), *options, stdout=DEVNULL, stderr=PIPE
        )
        try:
            said = (await strace.stderr.readline()).decode() if strace.stderr else ""
            if "attached" not in said:
                raise CannotRun(f"needs to attach strace: {said.strip()}")
            self.mark("fault", [craft], f"fsync with {injection}")
            yield
        finally:
            if strace.returncode is None:
                strace.terminate()
            await strace.wait()
