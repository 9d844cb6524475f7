"""Turns what clients send and get back into the record's lines."""

import time
from collections.abc import Iterable

import msgspec

from wakemap.client import Attempt
from wakemap.fleet import Running
from wakemap.lab.chaos.record import Mark, MarkKind, Offer, Read, Recorder, Version, Write

_ANSWER_FIELDS = ("batches", "measurements", "totals", "patterns", "other", "points")


class Witness:
    """It also keeps the little that a scenario needs in order to know when to go on."""

    def __init__(self, running: Running, recorder: Recorder) -> None:
        self.running = running
        self.add = recorder.add
        self.saved: Version = {}
        """The newest saved batch of each stream."""
        self.saved_s = 0.0
        """When one of those last advanced."""
        self.fresh_s: dict[str, float] = {}
        """By craft, when the last call that saved a batch was first made."""
        self._zero_s = time.monotonic()
        self._names: dict[str, str] = {}
        self._first_sent_s: dict[str, float] = {}

    def clock(self, monotonic_s: float | None = None) -> float:
        return (time.monotonic() if monotonic_s is None else monotonic_s) - self._zero_s

    def _name(self, api: str) -> str:
        if api not in self._names:
            self._names = {craft.api.rstrip("/"): craft.name for craft in self.running.craft}
        return self._names[api]

    def names(self, craft: Iterable[int]) -> list[str]:
        return [self.running.craft[index].name for index in craft]

    def mark(
        self, kind: MarkKind, craft: Iterable[int], note: str = "", since_s: float | None = None
    ) -> float:
        """Marks this moment, or the span up to it. Returns the moment."""
        now_s = self.clock()
        self.add(Mark(kind, now_s if since_s is None else since_s, self.names(craft), note, now_s))
        return now_s

    def offer(
        self, tag: object, craft: int, rows: int, at_s: float, valid: bool = True, day: str = ""
    ) -> None:
        self.add(
            Offer(str(tag), self.running.craft[craft].name, rows, self.clock(at_s), valid, day)
        )

    def write(self, attempt: Attempt, repeat: bool = False) -> None:
        if attempt.method != "PUT":
            return
        reply, craft = attempt.reply, self._name(attempt.api)
        state = reply.get("state", "pending") if attempt.status else ""
        times_s = self.clock(attempt.started_s), self.clock(attempt.ended_s)
        stream, n = reply.get("stream", ""), reply.get("n") or 0
        call = attempt.path.partition("?")[0]
        self.add(Write(str(attempt.tag), craft, call, *times_s, state, stream, n))
        if state == "saved":
            self.saved_s = times_s[1] if n > self.saved.get(stream, 0) else self.saved_s
            self.saved[stream] = max(n, self.saved.get(stream, 0))
        if repeat:
            return
        sent_s = self._first_sent_s.setdefault(call, times_s[0])
        if state not in ("", "pending", "refused"):
            del self._first_sent_s[call]
        if state == "saved":
            self.fresh_s[craft] = max(sent_s, self.fresh_s.get(craft, 0.0))

    def read(
        self, attempt: Attempt, call: str, session: str = "", save: Version | None = None
    ) -> None:
        times_s = self.clock(attempt.started_s), self.clock(attempt.ended_s)
        line = Read(self._name(attempt.api), call, *times_s, attempt.status, session, save or {})
        if attempt.status == 200:
            reply = attempt.reply
            answer = {name: reply[name] for name in _ANSWER_FIELDS if name in reply}
            line.version, line.digest = reply["version"], reply["digest"]
            line.finished, line.repeats = reply["finished"], reply["repeats"]
            line.answer = msgspec.Raw(msgspec.json.encode(answer))
        self.add(line)
