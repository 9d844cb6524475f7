"""The line that a named pipe's writer has only begun, kept on disk for the pipe's next feeder."""

import os
from contextlib import suppress
from pathlib import Path

from wakemap.readers.reports import Skipped


class UnfinishedLine:
    def __init__(self, path: Path, skipped: Skipped) -> None:
        self._path, self._skipped, self.kept = path, skipped, b""
        with suppress(OSError):
            self.kept = path.read_bytes().partition(b"\n")[0]

    def keep(self, line: bytes) -> None:
        """In place and with no sync, since a writer may end every write within a line."""
        if line == self.kept:
            return
        try:
            self._path.parent.mkdir(0o700, parents=True, exist_ok=True)
            with open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(line + b"\n")
            self.kept = line
        except OSError as error:
            self._skipped.notes["line"] = f"A restart may cut a line of the pipe: {error}"
