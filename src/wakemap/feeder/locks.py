"""The locks of the runs that share a database."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def turn(database: Path) -> Iterator[None]:
    """To write. SQLite before 3.51.3 can corrupt a log that one process writes to while another
    checkpoints it, which follows a commit. So its own locks are not enough."""
    with database.with_suffix(".lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def of_run(database: Path, run: str) -> Path:
    """A run holds this file's lock while it lives."""
    return database.with_suffix(f".{run}.lock")


def has_ended(database: Path, run: str) -> bool:
    try:
        with of_run(database, run).open() as lock:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return not isinstance(error, BlockingIOError)
    return True
