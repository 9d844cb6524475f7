"""A station's lasting log of events: a file with a line of JSON for each."""

import asyncio
import os
import time
from bisect import bisect_left
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from wakemap.credentials import sync
from wakemap.past_replies import LoggedEvent

NAME = "events.jsonl"


def contents(folder: Path) -> bytes:
    with suppress(FileNotFoundError):
        return (folder / NAME).read_bytes()
    return b""


class EventLog:
    def __init__(self, folder: Path) -> None:
        self._folder, self._events = folder, list[LoggedEvent]()
        self._is_open, self._turn = False, asyncio.Lock()

    def all(self) -> list[LoggedEvent]:
        """Raises OSError if the disk fails."""
        if not self._is_open:
            for line in contents(self._folder).splitlines():
                with suppress(ValueError):  # A crash may have cut a line short.
                    self._events.append(msgspec.json.decode(line, type=LoggedEvent))
            self._is_open = True
        return self._events

    def since(self, last_id: int, most: int) -> list[LoggedEvent]:
        """An id that this log lacks is of another station's, or a lost one. It says nothing of
        which events its caller has, so all follow it."""
        at = bisect_left(events := self.all(), last_id, key=lambda event: event["id"])
        first = at + 1 if at < len(events) and events[at]["id"] == last_id else 0
        return self._events[first : first + most]

    async def add(self, event: LoggedEvent) -> None:
        """It gets its `id` and `t` here, and is served only once the disk has it.

        Ids follow the clock, so those of two logs differ.
        """
        async with self._turn:
            t, last_id = time.time(), self.all()[-1]["id"] if self.all() else 0
            event = event | {"id": max(round(1000 * t), last_id + 1), "t": round(t, 3)}
            await asyncio.to_thread(self._append, b"\n" + msgspec.json.encode(event))
            self._events.append(event)

    def _append(self, line: bytes) -> None:
        with open(self._folder / NAME, "ab", opener=partial(os.open, mode=0o600)) as file:
            file.write(line)
        sync(self._folder / NAME)
        sync(self._folder)
