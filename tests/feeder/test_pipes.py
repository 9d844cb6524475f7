"""A pipe loses and doubles no row: not by a second reader, a stop, a restart or a full backlog."""

import asyncio
import fcntl
import json
import os
import select
import shutil
import signal
import subprocess
import tarfile
import time
from collections import deque
from contextlib import closing
from threading import Thread

import pytest
from feeder import old_ledgers
from feeder.feeding import HEADER, ais_rows, finish, says, spooled
from readers.eight_rows import until
from readers.sentences import T, tagged, vdm

from wakemap.cli._feed_output import Summary
from wakemap.feeder import recorder
from wakemap.feeder.backlog import Backlog, Label
from wakemap.feeder.courier import Tally
from wakemap.feeder.pacing import Pacing
from wakemap.feeder.piping import Piping
from wakemap.readers import FileOptions, ports
from wakemap.readers.live import LiveSource
from wakemap.readers.reports import track_number
from wakemap.readers.spool import Spool


def lines(numbers, t):
    reports = (
        tagged(vdm(mmsi=367010000 + n, speed=0, second=(t + n) % 60), t + n) for n in numbers
    )
    return "".join(f"{report}\n" for report in reports).encode()


def table(seconds, t, head=HEADER):
    return (head + ais_rows([t - T + s for s in seconds], 1, t - T)).encode()


def seconds(craft, t):
    return [round(its - t) for its in craft.rows()]


@pytest.mark.long
def test_a_second_feed_of_a_named_pipe_is_refused(feed, pipe, craft, now):
    pipe.write(lines([0], now))
    feed(pipe.name, craft)
    until(craft.rows)
    assert "lose its rows" in finish(feed(pipe.name, craft, "--dry-run"), code=1)["stderr"]


@pytest.mark.long
def test_a_live_pipe_that_ends_with_rows_unsaved_exits_1(feed, pipe, craft, now):
    craft.can_save = False
    pipe.write(lines(range(5), now))
    process = feed(pipe.name, craft, "--patience", "1")
    until(lambda: craft.news)
    pipe.close()
    assert "5 rows are not saved" in finish(process, code=1)["stderr"]


@pytest.mark.long
def test_a_recording_that_ends_with_rows_unsaved_is_kept_and_exits_1(feed, pipe, craft, tmp_path):
    craft.can_save = False
    pipe.write(lines(range(50), T))
    process = feed(pipe.name, craft, "--patience", "1")
    says(process, "not saved yet")
    pipe.close()
    said = finish(process, code=1)["stderr"]
    [kept] = tmp_path.glob("wakemap/unsent-*")
    craft.can_save = True
    assert str(kept) in said and finish(feed(kept, craft))["saved"] == 50


@pytest.mark.long
@pytest.mark.parametrize("command", ["cat {0}", "gzip -c {0} | zcat", "cat {0}; sleep 2"])
def test_a_file_that_comes_by_a_pipe_counts_once_and_leaves_no_spool(
    feed, craft, tmp_path, command
):
    (path := tmp_path / "a.csv").write_bytes(table(range(0, 3000, 10), T))
    with subprocess.Popen(command.format(path), shell=True, stdout=subprocess.PIPE) as writer:
        assert finish(feed("-", craft, stdin=writer.stdout))["saved"] == 300
    with path.open() as redirected:
        assert finish(feed("-", craft, stdin=redirected))["saved_earlier"] == 300
    assert len(craft.rows()) == 300 and not [*tmp_path.glob("wakemap/*pipe-*")]


@pytest.mark.long
def test_a_recent_log_whose_feeder_is_killed_half_way_does_not_pass_for_live(
    feed, craft, tmp_path, now
):
    (log := tmp_path / "a.csv").write_bytes(table(range(-500, 0), now))
    craft.script, craft.chance = deque(["saved"]), lambda: "refused"
    with log.open() as text:
        process = feed("-", craft, stdin=text)
    until(craft.rows)
    process.kill()
    process.wait()
    craft.chance = lambda: "saved"
    with log.open() as text:
        finish(feed("-", craft, stdin=text))
    assert seconds(craft, now) == list(range(-500, 0)) and not [*tmp_path.glob("wakemap/*pipe-*")]


@pytest.mark.long
def test_a_feed_that_is_stopping_leaves_the_rest_in_the_pipe(feed, pipe, craft, now):
    craft.can_save = False
    pipe.write(lines([0], now))
    process = feed(pipe.name, craft)
    until(lambda: craft.news)
    process.terminate()
    for number in range(1, 7):
        time.sleep(1)
        pipe.write(lines([number], now))
    process.wait(60)
    craft.can_save = True
    pipe.write(lines([7], now))
    feed(pipe.name, craft)
    until(lambda: seconds(craft, now) == list(range(8)))


@pytest.mark.long
@pytest.mark.parametrize("number", ["SIGTERM", "SIGINT", "SIGKILL"])
@pytest.mark.parametrize("kind", ["a named pipe", "a named pipe's recording", "standard input"])
def test_a_feed_that_is_stopped_in_its_first_second_loses_nothing(
    number, kind, feed, pipe, craft, now
):
    def start():
        if kind != "standard input":
            return feed(pipe.name, craft), pipe
        process = feed("-", craft, stdin=(ends := os.pipe())[0])
        readable[:] = ends[:1]
        return process, open(ends[1], "wb", buffering=0)

    t, readable = T if "recording" in kind else now, [pipe]
    first, writer = start()
    writer.write(lines(range(0, 100, 20), t))
    until(lambda: not select.select(readable, [], [], 0)[0])
    first.send_signal(signal.Signals[number])
    first.wait(60)
    second, writer = start()
    writer.write(lines([100], t))
    until(lambda: t + 100 in craft.rows())
    writer.close()
    finish(second)
    assert seconds(craft, t) == list(range(0, 120, 20))


@pytest.mark.long
@pytest.mark.parametrize("ending", ["terminate", "kill"])
@pytest.mark.parametrize(
    ("form", "command"),
    [("log", "tail -n +1"), ("table", "tail -n +1"), ("log", "tail -n 4")],
)
def test_a_log_that_tail_follows_counts_once_through_restarts(
    feed, craft, tmp_path, now, form, command, ending
):
    """It begins an hour ago, and grows both while a feeder runs and while none does."""

    def grow(*numbers):
        with log.open("ab") as file:
            file.write(lines(numbers, now) if form == "log" else table(numbers, now, ""))
        written.extend(numbers)

    def has_all():
        """A table's rows are on trial, and wait on disk."""
        return len(craft.rows()) + spooled(tmp_path) * (form == "table") >= len(written)

    (log := tmp_path / "log").write_text(HEADER * (form == "table"))
    written = []
    grow(*range(-3600, -3560, 10))
    for turn in range(3):
        with subprocess.Popen([*command.split(), "-f", log], stdout=subprocess.PIPE) as tail:
            try:
                process = feed("-", craft, stdin=tail.stdout)
                for step in range(2):
                    until(has_all)
                    grow(3 * turn + step)
                until(has_all)
                is_killed = ending == "kill" and turn < 2
                process.kill() if is_killed else process.terminate()
                assert process.wait(60) == -9 * is_killed
            finally:
                tail.kill()
        if turn == 2 or form == "log":
            assert seconds(craft, now) == written
        grow(3 * turn + 2)


@pytest.mark.long
@pytest.mark.parametrize("shown", [99, 4])
def test_tail_counts_once_though_feeders_are_killed_in_their_first_second(feed, craft, now, shown):
    """Each run is given so many last lines of a log that grows by two."""
    for rows in range(4, 12, 2):
        out, into = os.pipe()
        with open(out, "rb") as reader, open(into, "wb", buffering=0) as writer:
            process = feed("-", craft, stdin=reader)
            writer.write(lines(range(rows)[-shown:], now))
            until(lambda: not select.select([reader], [], [], 0)[0])
            if rows in (4, 10):
                until(lambda rows=rows: now + rows - 1 in craft.rows())
            process.kill() if rows < 10 else process.terminate()
            process.wait(60)
    assert seconds(craft, now) == list(range(10))


@pytest.mark.long
def test_tail_is_refused_if_its_feeders_folder_is_an_old_copy(feed, craft, tmp_path, now):
    def follow(rows, *options):
        out, into = os.pipe()
        with open(out, "rb") as reader, open(into, "wb", buffering=0) as tail:
            tail.write(lines(range(-300, rows * 20 - 300, 20), now))
            process = feed("-", craft, *options, stdin=reader)
            until(lambda: not select.select([reader], [], [], 0)[0])
            time.sleep(5)  # From when it has read them, however long it took to start.
        return process.communicate(timeout=60)[1]

    follow(3)
    shutil.copytree(tmp_path / "wakemap", tmp_path / "copy")
    assert "passed over" in follow(6)
    assert "live source" in follow(9, "--state-dir", tmp_path / "copy")
    assert seconds(craft, now) == list(range(-300, -180, 20))


@pytest.mark.long
def test_tail_counts_no_row_again_that_was_fed_as_a_file(feed, pipe, craft, tmp_path, now):
    (log := tmp_path / "log").write_bytes(lines(range(-9, 0), now))
    finish(feed(log, craft))
    pipe.write(lines(range(-3, 0), now))
    craft.sample, process = None, feed(pipe.name, craft)
    until(lambda: craft.sample)
    pipe.write(lines([0], now))
    until(lambda: now in craft.rows())
    pipe.close()
    assert finish(process)["saved_earlier"] == 3 and seconds(craft, now) == list(range(-9, 1))
    assert "age_s" in craft.folded[-1]


def live_source(pipe, folder):
    """Of a pipe that proves live."""

    def unexpected(*_):
        raise AssertionError("it passed for a recording")

    opened, options = ports.Pipe(str(pipe.name)), FileOptions()
    piped = Piping(opened, folder, [], options, print, unexpected, lambda _: True).run()
    return LiveSource(str(pipe.name), options, (), False, piped)


def times_of(data, pipe, folder):
    """As one run of a feeder reads it, that is then killed."""
    pipe.write(data)
    source, rows = live_source(pipe, folder), []
    source.on_rows = rows.extend
    source.stop()
    source.piped.settle(source.piped.decoded, "ours")
    for spool in source.piped.spools:
        spool.close()
    fcntl.flock(source.piped.pipe.descriptor, fcntl.LOCK_UN)
    return [row[0] for row in rows]


@pytest.mark.parametrize("writer", ["goes on", "starts anew", "has no header"])
@pytest.mark.parametrize(("head", "cut"), [(HEADER, 30), ("", 30), ("", 8), ("", 15)])
def test_a_line_that_one_feeder_began_is_finished_by_the_next(
    pipe, tmp_path, now, head, cut, writer
):
    """A sentence is cut in its body, or in the time before it."""
    first, line, last = (table([s], now, "") if head else lines([s], now) for s in (-10, -5, 0))
    assert times_of(head.encode() + first + line[:cut], pipe, tmp_path) == [now - 10]
    if writer == "goes on":
        assert times_of(line[cut:] + last, pipe, tmp_path) == [now - 5, now]
    else:
        assert times_of(head.encode() * (writer == "starts anew") + last, pipe, tmp_path) == [now]


def test_a_few_bytes_that_equal_the_last_feeders_are_not_taken_for_them(pipe, tmp_path, now):
    first, line = table([-10], now), table([0], now, "")
    cut = line.index(b"0000") + 1
    assert times_of(first + line[:cut], pipe, tmp_path) == [now - 10]
    assert times_of(b"0", pipe, tmp_path) == []
    assert times_of(line[cut + 1 :], pipe, tmp_path) == [now]
    [spool] = Spool.ended(tmp_path)
    assert spool.read(0, spool.size) == first + line


def test_a_named_pipes_new_writer_may_repeat_the_last_lines_of_a_table(pipe, tmp_path, now):
    assert len(times_of(table(range(-300, 0), now), pipe, tmp_path)) == 300
    assert times_of(table(range(-200, 1), now, ""), pipe, tmp_path) == [now]


def test_a_named_pipes_header_serves_until_its_writer_begins_with_another(pipe, tmp_path, now):
    assert times_of(table([-20], now), pipe, tmp_path) == [now - 20]
    assert times_of(b"0,90\n" + table([-10], now, ""), pipe, tmp_path) == [now - 10]
    turned = (b",".join(line.split(b",")[::-1]) + b"\n" for line in table([0], now).splitlines())
    assert times_of(b"".join([b"Starting\n", *turned]), pipe, tmp_path) == [now]


@pytest.mark.parametrize("byte", [*b"a,\n"])
def test_a_frame_of_mavlink_that_one_feeder_began_is_finished_by_the_next(
    pipe, tmp_path, now, byte
):
    """Its MMSI has a byte that would mean something in a table."""
    from readers.test_mavlink import clock, frame, vessel  # It skips without the extra.

    first, cut, last = (frame(vessel(0x15DF_F800 + 256 * n + byte)) for n in range(3))
    assert len(times_of(frame(clock(now - T)) + first + cut[:20], pipe, tmp_path)) == 1
    assert len(times_of(cut[20:] + frame(clock(now - T + 1)) + last, pipe, tmp_path)) == 2


@pytest.mark.parametrize("start", [b"", b"Starting\n"])
def test_a_table_of_positions_is_live_from_its_first_scans(pipe, tmp_path, now, start):
    rows = b"".join(b"%d,7,5,54.00%d\n" % (now - 80 + 20 * n, n) for n in range(5))
    found = times_of(start + b"time,track,lon,lat\n" + rows, pipe, tmp_path)
    assert found[-4:] == [now - 60, now - 40, now - 20, now]


def test_a_long_spool_keeps_only_its_end_and_still_goes_on(pipe, tmp_path, now):
    pipe.write(table([-10], now))
    piped = live_source(pipe, tmp_path).piped
    while not piped.is_long:
        pipe.write(table([-9], now, "") * 1000)
        piped.take()
    pipe.write((line := table([0], now, ""))[:30])
    piped.take()
    piped.settle(piped.decoded, "ours")
    [spool] = piped.spools
    assert sum(path.stat().st_size for path in spool.folder.iterdir()) < 50_000
    spool.close()
    fcntl.flock(piped.pipe.descriptor, fcntl.LOCK_UN)
    assert times_of(line[30:], pipe, tmp_path) == [now]


@pytest.mark.parametrize(
    ("pace", "ago_s", "has_outrun", "has_caught_up"),
    [
        (1, 1e6, False, True),
        (20, 1e6, True, False),
        (0, 1e6, False, False),
        (20, 1800, True, False),
    ],
)
def test_a_recording_is_live_only_once_it_keeps_step(pace, ago_s, has_outrun, has_caught_up):
    pacing = Pacing()
    for second in range(70):
        t = T - ago_s + pace * second
        pacing.add(
            second, [t, t - 5000, t, t, t + pace / 2, t + pace / 2, t + pace, t + pace, t + pace]
        )
    assert (pacing.has_outrun, pacing.has_caught_up(T)) == (has_outrun, has_caught_up)


@pytest.mark.long
def test_a_sensor_whose_clock_is_wrong_is_live_from_its_first_row(feed, pipe, craft):
    process = feed(pipe.name, craft)
    says(process, "Reading")
    for second in range(9):
        pipe.write(lines([second], T))
        time.sleep(1)
    pipe.close()
    assert finish(process)["saved"] == 9
    assert all("age_s" in batch for batch in craft.folded if batch["t"])
    assert craft.folded[0]["age_s"][0] > 4


@pytest.mark.long
def test_a_large_table_is_saved_from_a_pipe_that_stays_open(feed, pipe, craft):
    data = (HEADER + ais_rows(range(12_000))).encode()
    Thread(target=pipe.write, args=[data], daemon=True).start()
    process = feed(pipe.name, craft)
    until(lambda: craft.folded)
    pipe.close()
    assert finish(process)["saved"] == 60_000


@pytest.mark.long
def test_a_named_pipe_of_0_8_0_goes_on_and_its_rows_are_not_counted_again(feed, craft, tmp_path):
    with tarfile.open(old_ledgers.FOLDER / "live-0.8.0.tar.xz") as packed:
        packed.extractall(tmp_path, filter="data")
    craft.feeds, to = (
        json.loads((tmp_path / "craft.json").read_text())["feeds"],
        ("--state-dir", tmp_path / "piped"),
    )
    for kept in tmp_path.glob("piped/*.[hl][ei]*"):  # They are named for the pipe's path.
        kept.rename(kept.with_stem(str(track_number(ascii(str(tmp_path / "pipe"))))))
    os.mkfifo(tmp_path / "pipe")
    with open(tmp_path / "pipe", "r+b", buffering=0) as writer:
        writer.write(ais_rows([100])[30:].encode())
        process = feed(writer.name, craft, *to)
        until(lambda: craft.rows() == [T + 100] * 5)
    finish(process)
    (log := tmp_path / "a.csv").write_text(HEADER + ais_rows(range(0, 90, 10)))
    assert "live source" in finish(feed(log, craft, *to), code=1)["stderr"]
    log.write_text(HEADER + ais_rows(range(200, 300, 10)))
    assert finish(feed(log, craft, *to))["saved"] == 50


def test_a_full_backlog_holds_a_pipe_back(pipe, tmp_path, now):
    pipe.write(lines(range(5), now))
    source, tally = live_source(pipe, tmp_path / "wakemap"), Tally()

    async def record(backlog):
        recorder.Recorder(source, backlog, tally, most_rows=3, spare_bytes=1 << 62)
        source.on_end = (ended := asyncio.Event()).set
        async with source.receiving([]):
            pipe.write(lines(range(5, 9), now))
            pipe.close()
            await asyncio.sleep(0.3)
            assert tally.waiting == 5
            tally.outcomes["saved"] = 9
            await asyncio.wait_for(ended.wait(), 30)

    with closing(Backlog.new(tmp_path / "wakemap", Label(source.url, frozenset()))) as backlog:
        asyncio.run(record(backlog))
    assert spooled(tmp_path) == 9


@pytest.mark.parametrize(("spare_bytes", "kept"), [(0, 5), (1 << 62, 3)])
def test_a_live_source_is_dropped_only_for_a_full_disk_and_then_fails(tmp_path, spare_bytes, kept):
    source, tally = LiveSource("udp://:1", FileOptions(), (), False), Tally()
    with closing(Backlog.new(tmp_path / "wakemap", Label("udp://:1", frozenset()))) as backlog:
        recorder.Recorder(source, backlog, tally, most_rows=3, spare_bytes=spare_bytes)
        source.datagram_received(lines(range(5), T), ("127.0.0.1", 1))
    assert spooled(tmp_path) == kept
    problem = Summary("", tally, live=True, skipped=source.skipped).problem()
    assert ("2 reports are lost" in problem) == (kept < 5)
