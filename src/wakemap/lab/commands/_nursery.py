"""Does a craft's imports once, then forks one process for each craft, and reports on them.

Each line of standard input is JSON: `[command, log, namespace]`. The command is `python -m MODULE
...`, and the last the path of a network namespace, or null.
Standard output is a line with each craft's pid, in order, then `PID STATUS` as each one ends.
"""

import contextlib
import gc
import importlib
import json
import os
import runpy
import signal
import sys
from pathlib import Path

from setproctitle import setproctitle, setthreadtitle

from wakemap import cli
from wakemap.lab.network import CLONE_NEWNET, call_kernel

_LOADED_ON_FIRST_USE = (
    "pyproj",
    "scipy.linalg",
    "numpy.ma",
    "cryptography.hazmat.backends.openssl",
)
# Sent to the whole process group, these are for the craft. This process ends when they all have.
_HELD_SIGNALS = {signal.SIGINT, signal.SIGTERM, signal.SIGHUP}


def main() -> None:
    gc.disable()  # A collection leaves holes, which each craft would fill in a copy of the page.
    cli.use_one_blas_thread()
    for name in ("wakemap.cli.node", *_LOADED_ON_FIRST_USE):
        importlib.import_module(name)
    orders = sys.stdin.buffer.readlines()
    gc.freeze()
    unheld = signal.pthread_sigmask(signal.SIG_BLOCK, _HELD_SIGNALS)
    for order in orders:
        if (pid := os.fork()) == 0:
            signal.pthread_sigmask(signal.SIG_SETMASK, unheld)
            return _become(*json.loads(order))
        _report(pid)
    for _ in orders:
        pid, status = os.wait()
        _report(pid, os.waitstatus_to_exitcode(status))


def _report(*numbers: int) -> None:
    with contextlib.suppress(BrokenPipeError):  # Craft outlive the launcher.
        os.write(sys.stdout.fileno(), f"{' '.join(map(str, numbers))}\n".encode())


def _become(command: list[str], log: str, namespace: str | None) -> None:
    if namespace:
        with open(namespace) as handle:
            call_kernel("setns", handle.fileno(), CLONE_NEWNET)
    with open(os.devnull, "rb") as nothing, open(log, "ab") as output:
        for file, stream in ((nothing, sys.stdin), (output, sys.stdout), (output, sys.stderr)):
            os.dup2(file.fileno(), stream.fileno())
    setproctitle(" ".join(command))
    setthreadtitle(Path(sys.executable).name)
    gc.enable()
    sys.argv = command[command.index("-m") + 1 :]
    runpy.run_module(sys.argv[0], run_name="__main__")


if __name__ == "__main__":
    main()
