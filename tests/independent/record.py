"""The record: one JSON object a line, each with an `id`, a `kind` and the time `at` which it ended.

| Kind | Further fields |
|---|---|
| plan | radio, craft, past: each craft's [batches, rows] from before the run, weighed |
| batch | craft, rows, sums of 1, vx and vy; wrong, if its sensor is; reports, if it is of AIS |
| put | craft, batch (null if it is invalid), feed, number, and a call's fields |
| ask | craft and a call's fields. A feeder has asked, with no batch, whether a call is counted |
| feed, read | craft and a call's fields. A read has path, and after: whose tokens it gave |
| a call | sent, boot (null if it spanned two), status (0 without a reply), reply, retry_after |
| event | craft, boot, watch, only: the streams that it asked for, reply |
| fault | what, craft |
| command | word, craft, sent, status, said, cut_off |
| calm | name, sent, running, whole, watched_s. From `sent` on, no write and no fault |
| resumed | sent, running: after a calm, until each of these had saved, or for 20 s |
| heard | reports: what all the live feeds were sent |
| trouble | what: a traceback, a good disk taken for bad, or a craft that ended by itself |
"""

import gzip
import time

import msgspec


class Record:
    def __init__(self, path):
        self._file = gzip.open(path, "wb", compresslevel=1)  # noqa: SIM115
        self._began, self._count = time.monotonic(), 0

    def now(self):
        return time.monotonic() - self._began

    def note(self, kind, **fields):
        entry = {"id": self._count, "kind": kind, "at": self.now(), **fields}
        self._count += 1
        self._file.write(msgspec.json.encode(entry) + b"\n")
        return entry

    def close(self):
        self._file.close()


def load(path):
    with gzip.open(path) as lines:
        return [msgspec.json.decode(line) for line in lines]
