"""Runs a fleet on this machine, each craft as its own process on its own loopback address."""

import http.client
import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext, suppress
from pathlib import Path
from typing import Any, Self

import msgspec
from yarl import URL

from wakemap.admin.authority import Authority
from wakemap.admin.coastline import read as read_coastline
from wakemap.admin.fleet_file import FLEET_FILE
from wakemap.area import Area
from wakemap.credentials import API_PORT, PEER_PORT, Bundle, write_json
from wakemap.errors import WakemapError
from wakemap.fleet import Running, RunningCraft
from wakemap.lab.air import Air
from wakemap.lab.forks import Forked, fork
from wakemap.node.links.group import USUAL_KBIT
from wakemap.node.revocations import Revocations

_HOSTS_PER_OCTET = 250
_STOP_S = 20.0
_CALLS_AT_ONCE = 16


def host(block: int, craft: int) -> str:
    return f"127.{block}.{craft // _HOSTS_PER_OCTET}.{craft % _HOSTS_PER_OCTET + 1}"


def _reserve_block(crafts: Iterable[int], port: int) -> tuple[int, socket.socket]:
    """A free range of addresses, and a socket that keeps other fleets off it."""
    for block in range(1, 255):
        lock = socket.socket(type=socket.SOCK_DGRAM)
        try:
            lock.bind((f"127.{block}.255.254", PEER_PORT))
            for craft in crafts:
                with socket.socket(type=socket.SOCK_DGRAM) as probe:
                    probe.bind((host(block, craft), port))
                socket.create_server((host(block, craft), API_PORT)).close()
        except OSError as error:
            lock.close()
            cause = error.strerror
        else:
            return block, lock
    raise WakemapError(f"no 127.x address has UDP {port} and TCP {API_PORT} free: {cause}")


def _reserve_fleet(authority: Authority) -> socket.socket:
    """Copies of craft would find the first ones by their cards, and fork every stream."""
    fleet = Bundle.load(authority.bundle_folder(min(authority.serving()))).fleet
    lock = socket.socket(socket.AF_UNIX)
    try:
        lock.bind(f"\0wakemap fleet {fleet}")
    except OSError:
        lock.close()
        raise WakemapError(
            f"the fleet in {authority.folder}, or a copy of it, already runs on this machine;"
            " stop that first, or try the copy on a machine that cannot reach it"
        ) from None
    return lock


def _describe(authority: Authority, block: int, craft: int) -> RunningCraft:
    serving, data = authority.serving(), str(authority.data_folder(craft))
    api, peer = (f"{host(block, craft)}:{port}" for port in (API_PORT, authority.peer_port))
    command = [sys.executable, "-P", "-m", "wakemap", "node", str(authority.bundle_folder(craft))]
    command += ["--data", data, "--api", api, "--peer", peer]
    for seed in authority.seeds(craft):
        command += ["--seed", f"{host(block, seed)}:{authority.peer_port}"]
    return RunningCraft(serving[craft], 0, f"http://{api}", peer, data, command)


def command_to_join(authority: Authority, craft: int) -> list[str] | None:
    """What starts an added craft beside a fleet that runs on this machine, if one does."""
    for other in authority.local_craft():
        return _describe(authority, int(other.peer.split(".")[1]), craft).command
    return None


def _ask(craft: RunningCraft, key: str, method: str, path: str) -> Any:
    connection = http.client.HTTPConnection(craft.api.removeprefix("http://"), timeout=5)
    try:
        connection.request(method, path, headers={"Authorization": f"Bearer {key}"})
        response = connection.getresponse()
        return json.load(response) if response.status < 300 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


class LocalFleet:
    """Makes the fleet if the folder has none. As a context manager, starts it and stops it.

    Methods take a craft's position in `running.members`. With `cuttable`, the craft run under
    `commands._cuttable`, so that `partition` needs no firewall. With `air`, they have only its
    radios. When `idle`, entering starts none, and `start_all` is the caller's to call.
    """

    running: Running

    def __init__(
        self,
        folder: Path | str,
        craft: int | None = None,
        area: Area | None = None,
        cuttable: bool = False,
        coastline: Path | None = None,
        air: Air | None = None,
        idle: bool = False,
        radio_kbit: float | None = None,
        duty: float | None = None,
        shore: int | None = None,
        raw_frames: bool = False,
    ) -> None:
        self.folder = Path(folder).resolve()
        self._is_found = (self.folder / FLEET_FILE).exists()
        if self._is_found:
            self._authority = Authority(self.folder)
        elif craft is None:
            raise WakemapError(f"{folder} holds no fleet yet; say with --craft how many to make")
        else:
            land = read_coastline(coastline, area or Area())
            self._authority = Authority.create(
                self.folder, craft, area or Area(), (), land, shore=shore or 0
            )
        size = len(self._authority.crafts())
        if shore not in (None, stations := len(self._authority.serving()) - size):
            raise WakemapError(
                f"the fleet in {folder} has {stations} ashore, not {shore}; see `add`"
            )
        if craft not in (None, size):
            raise WakemapError(f"the fleet in {folder} has {size} craft, not {craft}; see `add`")
        if area not in (None, self._authority.area):
            raise WakemapError(f"the fleet in {folder} has another area, which cannot be changed")
        self._cuttable, self._air, self._idle = cuttable, air, idle
        self._coastline = coastline
        told = ("--radio-kbit", radio_kbit or (duty and USUAL_KBIT)), ("--duty", duty)
        self._options = [word for name, value in told if value for word in (name, str(value))]
        self._options += ["--raw-frames"] * raw_frames
        self._processes: dict[int, Forked | subprocess.Popen[bytes]] = {}
        self._cleanup = ExitStack()

    def __enter__(self) -> Self:
        with ExitStack() as cleanup:
            self._forget_last_run()
            cleanup.enter_context(_reserve_fleet(self._authority))
            serving = self._authority.serving()
            block, lock = _reserve_block(serving, self._authority.peer_port)
            cleanup.enter_context(lock)
            if signal.getsignal(signal.SIGHUP) == signal.SIG_DFL:  # Craft outlive a hang-up.
                with suppress(ValueError):  # Not the main thread.
                    signal.signal(signal.SIGHUP, signal.default_int_handler)
                    cleanup.callback(signal.signal, signal.SIGHUP, signal.SIG_DFL)
            cleanup.callback(self._stop)
            (self.folder / "logs").mkdir(exist_ok=True)
            if self._cuttable:
                self.heal()
            self.running = self._authority.running([self._describe(block, c) for c in serving])
            self._namespaces = self._seat(self.running.members)
            if not self._idle:
                self.form()
            cleanup.callback(self._unlist)
            self.running.save(self.folder)
            self._cleanup = cleanup.pop_all()
        return self

    def form(self, only: Sequence[int] | None = None) -> None:
        """Starts the craft, and waits until they save. `only` need not hear from the others."""
        self.start_all(only)
        self.wait_ready()
        patience_s = (40 if self._air else 10) + len(self.running.craft) / 5
        if only is None:
            self._wait(self._knows_all, None, patience_s, "hear from all the others")
        stranded = self._air.stranded(only) if self._air and only else set()
        save_s = 30 if self._air and only is None else max(patience_s, 30)
        savers = (self._processes.keys() & range(len(self.running.craft))) - stranded
        self._wait(self._can_save, savers, save_s, "save")

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    def _forget_last_run(self) -> None:
        """Those who wait for `running.json` must not find that of a fleet that was killed."""
        with Authority.editing(self.folder) as authority:
            for craft in authority.local_craft():
                if _ask(craft, authority.key("sensor"), "GET", "/v1/area"):
                    raise WakemapError(f"{craft.name} still runs at {craft.api}; stop it first")
            self._authority = authority  # It may have caught up with its bundles.
            authority.list_craft([])
            for its in authority.serving() if self._is_found else ():
                bundle = Bundle.load(authority.bundle_folder(its))
                Revocations(bundle).trust_bundle(authority.data_folder(its))
            land = read_coastline(self._coastline, authority.area)
            if land and authority.set_coastline(land):
                authority.save()

    def _unlist(self) -> None:
        if (self.folder / FLEET_FILE).exists():
            Authority(self.folder).list_craft([])

    def _describe(self, block: int, craft: int) -> RunningCraft:
        described = _describe(self._authority, block, craft)
        at = described.command.index("--peer")
        described.command[at:at] = self._options
        if self._cuttable:
            at = described.command.index("wakemap")
            described.command[at : at + 1] = ["wakemap.lab.commands._cuttable", str(self._cuts)]
        return described

    def _log(self, index: int) -> Path:
        return self.folder / "logs" / f"{self.running.members[index].name}.log"

    def _seat(self, craft: Iterable[RunningCraft]) -> list[str]:
        hosts = [(URL(c.api).host or "", c.peer.rpartition(":")[0]) for c in craft]
        return self._air.seat(hosts) if self._air else []

    def _command(self, craft: RunningCraft) -> list[str]:
        return self._air.equip(craft.command) if self._air else craft.command

    def start_all(self, only: Sequence[int] | None = None) -> float:
        """Returns when the first one started, by `time.monotonic()`."""

        def start() -> float:
            indices = range(len(self.running.members)) if only is None else only
            commands = [self._command(self.running.members[i]) for i in indices]
            namespaces = [self._namespaces[i] for i in indices if self._namespaces]
            forked = fork(commands, list(map(self._log, indices)), namespaces)
            for index, process in zip(indices, forked, strict=True):
                self._started(index, process)
            return forked[0].started_s

        # An interrupt meanwhile would lose track of some craft. Other threads get none.
        with ThreadPoolExecutor(1) as starter:
            return starter.submit(start).result()

    def start(self, index: int) -> None:
        """Starts one craft again, by its command alone."""
        craft = self.running.members[index]
        self._seat([craft])
        place = self._air.inside(URL(craft.api).host or "") if self._air else nullcontext()
        with open(self._log(index), "ab") as log, place:
            command = self._command(craft)
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self._started(index, process)

    def _started(self, index: int, process: "Forked | subprocess.Popen[bytes]") -> None:
        self._processes[index] = process
        listed = self.running.craft
        if index >= len(listed):
            listed, index = self.running.shore, index - len(listed)
        listed[index] = msgspec.structs.replace(listed[index], pid=process.pid)

    def pid(self, index: int) -> int:
        return self._processes[index].pid

    def pids(self) -> dict[str, int]:
        return {self.running.members[i].name: p.pid for i, p in self._processes.copy().items()}

    def kill(self, index: int, sig: int = signal.SIGKILL) -> None:
        """Signals the craft. After SIGKILL or SIGTERM, waits until it is gone."""
        self._processes[index].send_signal(sig)
        if sig in (signal.SIGKILL, signal.SIGTERM):
            self._processes[index].wait(_STOP_S)

    def reap(self) -> dict[str, int]:
        """The craft that have ended, each with its exit status, or minus the signal."""
        polled = {self.running.members[i].name: p.poll() for i, p in self._processes.items()}
        return {name: status for name, status in polled.items() if status is not None}

    def _stop(self) -> None:
        for process in self._processes.values():
            process.send_signal(signal.SIGTERM)
            process.send_signal(signal.SIGCONT)
        deadline = time.monotonic() + _STOP_S
        for process in self._processes.values():
            with suppress(subprocess.TimeoutExpired):
                process.wait(max(deadline - time.monotonic(), 0))
            process.send_signal(signal.SIGKILL)
            process.wait(_STOP_S)

    @property
    def _cuts(self) -> Path:
        return self.folder / "sides.json"

    def partition(self, sides: Iterable[Iterable[int]]) -> None:
        """Craft on different sides stop hearing each other."""
        peers = [[self.running.members[index].peer for index in side] for side in sides]
        write_json(self._cuts, {peer: side for side, some in enumerate(peers) for peer in some})

    def heal(self) -> None:
        self.partition([])

    def wait_ready(
        self, indices: Iterable[int] | None = None, timeout_s: float | None = None
    ) -> None:
        timeout_s = timeout_s or 60 + 5 * len(self.running.craft) / (os.cpu_count() or 1)
        self._wait(lambda i: self._call(i, "GET", "/healthz"), indices, timeout_s, "answer reads")

    def is_empty(self) -> bool:
        status = self._call(0, "GET", "/v1/status")
        return status is not None and not status["measurements"]

    def _knows_all(self, index: int) -> bool:
        status = self._call(index, "GET", "/v1/status")
        return status is not None and not status["unreachable"]

    def _can_save(self, index: int) -> object:
        return self._call(index, "POST", "/v1/feeds")

    def _call(self, index: int, method: str, path: str) -> Any:
        key = self.running.sensor_key if method == "POST" else self.running.operator_key
        return _ask(self.running.members[index], key, method, path)

    def _wait(
        self,
        done: Callable[[int], object],
        indices: Iterable[int] | None,
        timeout_s: float,
        what: str,
    ) -> None:
        deadline = time.monotonic() + timeout_s
        waiting = list(self._processes if indices is None else indices)
        with ThreadPoolExecutor(_CALLS_AT_ONCE) as callers:
            while asked := waiting[:_CALLS_AT_ONCE]:
                late = [i for i, ok in zip(asked, callers.map(done, asked), strict=True) if not ok]
                waiting[: len(asked)] = late
                for index in late:
                    if self._processes[index].poll() is not None or time.monotonic() > deadline:
                        said = self._log(index).read_text(errors="replace").strip()
                        name, last_line = self.running.members[index].name, said.rpartition("\n")[2]
                        raise WakemapError(f"{name} does not {what}: {last_line}")
                if late:
                    time.sleep(0.05)
