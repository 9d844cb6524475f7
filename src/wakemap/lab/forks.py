"""Starts many craft from one process that has done their imports, so that they share its pages."""

import contextlib
import json
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Mapping, Sequence
from itertools import zip_longest
from pathlib import Path

import psutil

from wakemap.errors import WakemapError

_UNKNOWN_STATUS = 255


class Forked:
    """A craft's process, with the part of `subprocess.Popen`'s interface that a launcher needs."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.started_s = time.monotonic()
        self._status: int | None = None
        self._ended = threading.Event()
        self.process: psutil.Process | None = None
        """Unlike the bare pid, it cannot come to mean another process. None if it ended at once."""
        with contextlib.suppress(psutil.NoSuchProcess):
            self.process = psutil.Process(pid)

    def end(self, status: int) -> None:
        self._status = status
        self._ended.set()

    def poll(self) -> int | None:
        return self._status

    def wait(self, timeout: float) -> None:
        if not self._ended.wait(timeout):
            raise subprocess.TimeoutExpired(f"process {self.pid}", timeout)

    def send_signal(self, number: int) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.process:
                self.process.send_signal(number)


def fork(
    commands: Sequence[list[str]], logs: Sequence[Path], namespaces: Sequence[str] = ()
) -> list[Forked]:
    """Each command is `python ... -m MODULE ARGUMENTS`, and appends its output to its log.

    `namespaces` are the paths of their network namespaces, if they have their own.
    """
    nursery = subprocess.Popen(
        [sys.executable, "-P", "-m", "wakemap.lab.commands._nursery"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    with contextlib.suppress(BrokenPipeError), nursery.stdin as orders:  # type: ignore[union-attr]
        for command, log, namespace in zip_longest(commands, logs, namespaces):
            print(json.dumps([command, str(log), namespace]), file=orders)
    reports = iter(nursery.stdout or ())
    forked = [Forked(int(line)) for _, line in zip(commands, reports, strict=False)]
    arguments = nursery, reports, {craft.pid: craft for craft in forked}
    threading.Thread(target=_follow, args=arguments, name="forks", daemon=True).start()
    if len(forked) < len(commands):
        for craft in forked:
            craft.send_signal(signal.SIGKILL)
        raise WakemapError(f"only {len(forked)} of {len(commands)} craft could be started")
    return forked


def _follow(
    nursery: "subprocess.Popen[str]", reports: Iterable[str], by_pid: Mapping[int, Forked]
) -> None:
    with nursery:
        for report in reports:
            pid, status = map(int, report.split())
            by_pid[pid].end(status)
    # If it was killed, the craft run on as orphans, and nobody learns their status.
    orphans = [craft.process for craft in by_pid.values() if craft.process and craft.poll() is None]
    psutil.wait_procs(orphans, callback=lambda process: by_pid[process.pid].end(_UNKNOWN_STATUS))
