"""A pipe loses no row: not to a second reader, a stop, a full backlog or a fleet that is away."""

import asyncio
import os
import select
import signal
import time
from contextlib import closing
from itertools import count
from pathlib import Path
from threading import Thread
from types import SimpleNamespace

import pytest
from client.scripted import ScriptedCraft, serving
from feeder.feeding import HEADER, ais_rows, finish, report, spooled
from open_bugs import known, require
from readers.eight_rows import until
from readers.sentences import T

from wakemap.cli._feed_output import Summary
from wakemap.feeder import recorder
from wakemap.feeder.backlog import Backlog, Label
from wakemap.feeder.courier import Tally
from wakemap.readers import FileOptions, ports
from wakemap.readers.live import LiveSource, is_live


@pytest.fixture
def pipe(tmp_path):
    """A named pipe, whose writer stays until it is closed."""
    os.mkfifo(path := tmp_path / "pipe")
    with open(path, "r+b", buffering=0) as writer:
        yield writer


def lines(numbers):
    return b"".join(report(number) + b"\n" for number in numbers)


@pytest.mark.long
def test_a_second_feed_of_a_named_pipe_is_refused(feed, pipe):
    with serving(ScriptedCraft()) as craft:
        pipe.write(lines([0]))
        feed(pipe.name, craft)
        until(craft.rows)
        assert "lose its rows" in finish(feed(pipe.name, craft, "--dry-run"), code=1)["stderr"]


@pytest.mark.long
def test_a_pipe_that_ends_with_rows_unsaved_exits_1(feed, pipe, tmp_path):
    with serving(ScriptedCraft()) as craft:
        craft.can_save = False
        pipe.write(lines(range(5)))
        process = feed(pipe.name, craft, "--patience", "1")
        until(lambda: craft.news)
        pipe.close()
        assert "5 rows are not saved" in finish(process, code=1)["stderr"]


@pytest.mark.long
def test_a_feed_that_is_stopping_leaves_the_rest_in_the_pipe(feed, pipe):
    with serving(ScriptedCraft()) as craft:
        craft.can_save = False
        pipe.write(lines([0]))
        process = feed(pipe.name, craft)
        until(lambda: craft.news)
        process.terminate()
        for number in range(1, 7):
            time.sleep(1)
            pipe.write(lines([number]))
        process.wait(60)
        craft.can_save = True
        pipe.write(lines([7]))
        feed(pipe.name, craft)
        until(lambda: craft.rows() == list(range(T, T + 8)))


@pytest.mark.long
@pytest.mark.parametrize(
    "number",
    [
        signal.SIGTERM,
        signal.SIGINT,
        pytest.param(
            signal.SIGKILL,
            marks=pytest.mark.xfail(  # Not strict, since the signal races that second.
                reason="a pipe's first second is in no backlog", raises=AssertionError
            ),
        ),
    ],
    ids=lambda number: number.name,
)
def test_a_feed_that_is_stopped_in_its_first_second_loses_nothing(number, feed, pipe):
    with serving(ScriptedCraft()) as craft:
        pipe.write(lines(range(5)))
        first = feed(pipe.name, craft)
        until(lambda: not select.select([pipe], [], [], 0)[0])
        first.send_signal(number)
        first.wait(60)
        pipe.write(lines([5]))
        second = feed(pipe.name, craft)
        until(lambda: T + 5 in craft.rows())
        pipe.close()
        require(second.wait(60) == 0)
        assert sorted(craft.rows()) == list(range(T, T + 6))


@pytest.mark.parametrize(
    ("sizes", "proves_live"),
    [([1 << 20] * 99, False), ([1 << 20] * 3 + [1] * 99, False), ([1] * 99, True), ([1, 0], True)],
    ids=["an endless file", "a file that stalls", "a sensor", "a sensor that is stopped too"],
)
def test_a_pipe_that_is_stopped_is_live_if_it_gave_little(sizes, proves_live, monkeypatch, pipe):
    seconds, left, port = count(step=0.25), list(sizes), ports.Pipe(str(pipe.name))
    monkeypatch.setattr(ports, "time", SimpleNamespace(monotonic=lambda: next(seconds)))
    monkeypatch.setattr(ports, "os", SimpleNamespace(read=lambda *_: bytes(left.pop(0))))
    pipe.write(b"more")
    assert port.is_live(is_stopped=lambda: len(left) < len(sizes)) == proves_live
    assert len(sizes) - len(left) <= 3


def times_of(data, pipe):
    """As one run of a feeder reads it."""
    source = LiveSource(str(pipe.name), FileOptions(), (), False, Path(pipe.name).parent / "state")
    source._receive(data.encode() if isinstance(data, str) else data)
    return [row[0] for row in source.take()]


@pytest.mark.parametrize("writer", ["goes on", "starts anew", "has no header"])
@pytest.mark.parametrize("head", [HEADER, ""], ids=["table", "sentences"])
def test_a_line_that_one_feeder_began_is_finished_by_the_next(pipe, head, writer):
    first, line = (ais_rows([s], 1) if head else lines([s]).decode() for s in (-10, 0))
    assert times_of(head + first + line[:30], pipe) == [T - 10]
    assert times_of(
        line[30:] if writer == "goes on" else head * (writer == "starts anew") + line, pipe
    ) == [T]


@known("a whole sentence passes for a new writer's")
def test_a_sentence_keeps_its_time_if_a_restart_cuts_its_tag(pipe):
    first, line = lines([-10]).decode(), lines([0, 1]).decode()
    require(times_of(first + line[:15], pipe) == [T - 10])
    require(T + 1 in (times := times_of(line[15:], pipe)))
    assert times == [T, T + 1]


@pytest.mark.parametrize(
    "read_bytes", [0, pytest.param(20, marks=known("only an unfinished line is kept on disk"))]
)
def test_a_frame_of_mavlink_that_one_feeder_began_is_finished_by_the_next(pipe, read_bytes):
    from readers.test_mavlink import clock, frame, vessel  # It skips without the extra.

    first, cut, last = (frame(vessel(367_000_001 + n)) for n in range(3))
    require(len(times_of(frame(clock(0)) + first + cut[:read_bytes], pipe)) == 1)
    require((rows := len(times_of(cut[read_bytes:] + frame(clock(1)) + last, pipe))) in (1, 2))
    assert rows == 2


@pytest.mark.long
def test_a_large_table_is_saved_from_a_pipe_that_stays_open(feed, pipe):
    data = (HEADER + ais_rows(range(12_000))).encode()
    with serving(ScriptedCraft()) as craft:
        Thread(target=pipe.write, args=[data], daemon=True).start()
        process = feed(pipe.name, craft)
        until(lambda: craft.folded)
        pipe.close()
        assert finish(process)["saved"] == 60_000


def test_a_full_backlog_holds_a_pipe_back(pipe, tmp_path, monkeypatch):
    monkeypatch.setattr(recorder, "_MOST_WAITING_ROWS", 3)
    monkeypatch.setattr(recorder, "_SPARE_BYTES", 1 << 62)
    pipe.write(lines(range(5)))
    url = str(pipe.name)
    assert is_live(url)

    async def record(backlog):
        source, tally = LiveSource(url, FileOptions(), (), False), Tally()
        recorder.Recorder(source, backlog, tally)
        source.on_end = (ended := asyncio.Event()).set
        async with source.receiving([]):
            pipe.write(lines(range(5, 9)))
            pipe.close()
            await asyncio.sleep(0.3)
            assert tally.waiting == 5
            tally.outcomes["saved"] = 9
            await asyncio.wait_for(ended.wait(), 30)

    with closing(Backlog.new(tmp_path / "wakemap", Label(url, frozenset()))) as backlog:
        asyncio.run(record(backlog))
    assert spooled(tmp_path) == 9


@pytest.mark.parametrize(("spare_bytes", "kept"), [(0, 5), (1 << 62, 3)])
def test_a_live_source_is_dropped_only_for_a_full_disk_and_then_fails(
    tmp_path, monkeypatch, spare_bytes, kept
):
    monkeypatch.setattr(recorder, "_MOST_WAITING_ROWS", 3)
    monkeypatch.setattr(recorder, "_SPARE_BYTES", spare_bytes)
    source, tally = LiveSource("udp://:1", FileOptions(), (), False), Tally()
    with closing(Backlog.new(tmp_path / "wakemap", Label("udp://:1", frozenset()))) as backlog:
        recorder.Recorder(source, backlog, tally)
        source.datagram_received(lines(range(5)), ("127.0.0.1", 1))
    assert spooled(tmp_path) == kept
    problem = Summary("", tally, live=True, skipped=source.skipped).problem()
    assert ("2 reports are lost" in problem) == (kept < 5)
