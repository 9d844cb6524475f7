"""Each row of a text counts once, under its own date, however the text comes and is interrupted."""

import os
import select
import socket
import subprocess
import time
from contextlib import AsyncExitStack, ExitStack
from itertools import pairwise

import numpy as np
import pytest
from client.scripted import ScriptedCraft, serving
from feeder.feeding import HEADER, ais_rows, finish, says
from feeder.test_pipes import lines, seconds, table
from pyais import encode_dict
from readers.eight_rows import until
from readers.sentences import T, vdm

from wakemap.feeder.ages import stamp
from wakemap.feeder.backlog import Entry
from wakemap.feeder.repeats import Repeats

WAYS = "file", "tail", "named pipe", "tcp"


def is_drained(reader):
    return not select.select([reader], [], [], 0)[0]


@pytest.mark.long
@pytest.mark.parametrize("seed", range(14))
def test_each_row_counts_once_through_any_chunks_kills_and_changes_of_craft(
    feed, craft, pipe, tmp_path, now, seed
):
    """Each run is given the text up to a later point: all of it, or by a named pipe the rest.
    A receiver repeats its last lines. After each run another craft leaves the fleet."""
    rng, way, is_old, is_table = np.random.default_rng(seed), WAYS[seed % 4], seed & 4, seed & 8
    t, times = T if is_old else now - 200, range(120)
    text = table(times, t) if is_table and way != "tcp" else lines(times, t)
    ends = [*np.sort(rng.integers(200, len(text), 3)).tolist(), len(text)]
    if way in ("file", "tcp"):  # Neither keeps half a line.
        ends = [text.rindex(b"\n", 0, end) + 1 for end in ends]

    def pour(write, data):
        for start, end in pairwise([0, *np.sort(rng.integers(len(data) + 1, size=3)), len(data)]):
            write(data[start:end])
            time.sleep(rng.choice([0, 0.1, 0.7]))

    server = socket.create_server(("127.0.0.1", 0))
    for run, (start, end) in enumerate(pairwise([0, *ends])):
        is_last, spares = run == 3, [f"--api=http://127.0.0.1:{port}" for port in range(1, 4 - run)]
        with ExitStack() as stack:
            if way == "file":
                (path := tmp_path / "text").write_bytes(text[:end])
                process = feed(path, craft, *spares)
            elif way == "tcp":
                process = feed("tcp://{}:{}".format(*server.getsockname()), craft, *spares)
                pour(stack.enter_context(server.accept()[0]).sendall, text[:end])
            elif way == "tail":
                out, into = os.pipe()
                reader, writer = (
                    stack.enter_context(open(*it, 0)) for it in ((out, "rb"), (into, "wb"))
                )
                process = feed("-", craft, *spares, stdin=reader)
                says(process, "Reading")
                pour(writer.write, text[:end])
                until(lambda reader=reader: is_drained(reader))
            else:
                says(process := feed(pipe.name, craft, *spares), "Reading")
                pour(pipe.write, text[start:end])
                until(lambda: is_drained(pipe))
            if not is_last:
                time.sleep(rng.choice([0, 1.5, 4]))
                process.kill() if rng.random() < 0.6 else process.terminate()
                process.communicate(timeout=60)
            elif way == "tcp":
                until(lambda: len(craft.rows()) >= len(times) and t + times[-1] in craft.rows())
                process.terminate()
    pipe.close()
    finish(process)
    server.close()
    assert seconds(craft, t) == list(times)


def polled(t, vessels):
    """Each one's last report, of up to three minutes ago."""
    rows = (
        ais_rows([t - T - 9 * (20 - v)], 1, t - T).replace("00000\n", f"000{v:02}\n")
        for v in vessels
    )
    return "".join(rows).replace(",10,0,", ",0,0,").encode()


@pytest.mark.long
@pytest.mark.parametrize(
    ("ending", "options"), [("terminate", []), ("kill", []), ("kill", ["--as-new"])]
)
def test_a_polled_list_counts_once_and_is_live_after_a_restart(feed, craft, now, ending, options):
    for run, vessels in enumerate([range(19), [*range(0, 19, 2), 19, 20]]):
        process = feed("-", craft, *options, stdin=subprocess.PIPE)
        print(HEADER + polled(now, vessels).decode(), file=process.stdin, flush=True)
        says(process, "Ctrl-C")
        until(lambda run=run: len(craft.rows()) >= 19 + 2 * run)
        getattr(process, ending)()
        process.wait(60)
    assert seconds(craft, now) == list(range(-180, 1, 9))


def test_a_backlog_that_is_read_again_is_no_repeat_of_itself(tmp_path):
    def left(t, run, fleet="ours", knots=0):
        row = (t, -4, 53.8, knots, 0, 367000001, True)
        entries = [Entry(stamp(), [row], slack_s=(0, 600))]
        repeats = Repeats(tmp_path, "tcp://receiver", AsyncExitStack())
        repeats.sift(entries, run, fleet, run)
        repeats.note(entries, run, fleet)
        return len(entries[0].rows)

    assert [left(T, "a"), left(T, "a"), left(T, "b"), left(T, "c", "another")] == [1, 1, 0, 1]
    assert [left(T + 1, "d"), left(T + 20, "e", knots=5)] == [1, 0]


@pytest.mark.long
def test_old_rows_that_follow_their_header_late_go_through_the_ledger(feed, craft):
    for saved in 50, 0:
        craft.news, process = {}, feed("-", craft, stdin=subprocess.PIPE)
        print(HEADER, end="", file=process.stdin, flush=True)
        until(lambda: craft.news)
        print(ais_rows(range(0, 100, 10)), end="", file=process.stdin, flush=True)
        until(lambda: len(craft.rows()) >= 50)
        assert finish(process)["saved"] == saved


@pytest.mark.long
@pytest.mark.parametrize("clock", ["a base station", "--start-time"])
def test_a_piped_log_keeps_a_date_that_only_a_log_can_have(feed, craft, clock):
    def scan(s):
        names = "year", "month", "day", "hour", "minute", "second"
        moment = dict(zip(names, time.gmtime(T + s), strict=False))
        station = encode_dict({"type": 4, "mmsi": 2320001} | moment) * (not options)
        return "".join(
            f"{it}\n" for it in [*station, vdm(speed=0, lon=-4 + s * 2e-6, second=(T + s) % 60)]
        )

    options = [clock, "2024-01-31T14:05:00Z"] * clock.startswith("-")
    process = feed("-", craft, *options, stdin=subprocess.PIPE)
    says(process, "Reading")
    for first in range(0, 400, 100):
        print(*map(scan, range(first, first + 100, 10)), file=process.stdin, flush=True)
        time.sleep(1.2)
    finish(process)
    assert seconds(craft, T) == list(range(0, 400, 10))


@pytest.mark.long
@pytest.mark.parametrize("way", ["standard input", "a named pipe without a writer"])
def test_a_silent_pipe_sends_what_its_last_feeder_left(feed, craft, tmp_path, now, way):
    craft.can_save = False
    process = feed("-", craft, "--patience", "1", stdin=subprocess.PIPE)
    print(lines(range(5), now).decode(), file=process.stdin, flush=True)
    until(lambda: craft.news.get("backlog"))
    finish(process, code=1)
    craft.can_save = True
    os.mkfifo(tmp_path / "silent")
    process = feed("-" if "input" in way else tmp_path / "silent", craft, stdin=subprocess.PIPE)
    until(lambda: len(craft.rows()) == 5)
    process.terminate()
    assert process.wait(60) == 0


@pytest.mark.long
def test_a_port_is_read_only_once_a_backlog_can_take_its_rows(feed, tmp_path):
    with serving(ScriptedCraft()) as craft, socket.create_server(("127.0.0.1", 0)) as server:
        feed("tcp://{}:{}".format(*server.getsockname()), craft)
        with server.accept()[0]:
            assert any(tmp_path.glob("wakemap/live-*.mark"))
