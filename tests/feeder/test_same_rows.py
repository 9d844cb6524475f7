"""The same bytes are the same rows: in a file that grows, however it is read."""

import json
import random
import re
import sqlite3
import tarfile
import time
from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest
from client.scripted import ScriptedCraft, serving
from feeder import old_ledgers
from feeder.feeding import (
    HEADER,
    ais_rows,
    boat_log,
    broadcast,
    finish,
    listening,
    report,
    spooled,
    write_table,
)
from feeder.test_watching import accepted, watched_at
from readers.eight_rows import until
from readers.sentences import T, framed, vdm

from wakemap import WakemapError
from wakemap.feeder import migrate
from wakemap.feeder.backlog import Backlog
from wakemap.feeder.ledger import Ledger
from wakemap.readers import FileOptions, TableOptions, read_file


@pytest.fixture
def read(tmp_path):
    def read(text, **options):
        (path := tmp_path / f"{len(list(tmp_path.iterdir()))}.txt").write_text(text)
        return read_file(path, options=FileOptions(TableOptions(**options)))

    return read


FIRST = HEADER + ais_rows(range(20))
GROWN = {
    "a late row": (FIRST, FIRST + ais_rows([21]) + ais_rows([18], 6).splitlines()[-1], 100),
    "half a line": (FIRST[:-2], FIRST + ais_rows([20]), 100),
    "a line cut before it gives a row": (FIRST[:-25], FIRST + ais_rows([20]), 99),
    "a clock that starts late": (boat_log(60), boat_log(200), 180),
    "other line ends": (FIRST, (FIRST + ais_rows([20])).replace("\n", "\r\n"), 100),
    "other separators": (FIRST, FIRST.replace(",", ";"), 100),
}


@pytest.mark.long
@pytest.mark.parametrize("case", GROWN)
def test_a_grown_file_adds_only_its_new_rows(case, feed, tmp_path):
    before, after, rows = GROWN[case]
    with serving(ScriptedCraft()) as craft:
        for text in before, after:
            (tmp_path / "log").write_text(text)
            summary = finish(feed(tmp_path / "log", craft))
    assert (summary["saved_earlier"], len(craft.rows())) == (rows, summary["measurements"])


def test_other_options_do_not_make_other_rows(feed, tmp_path):
    (path := tmp_path / "a.csv").write_text(FIRST.replace("MMSI", "Boat"))
    with serving(ScriptedCraft()) as craft:
        finish(feed(path, craft))
        assert finish(feed(path, craft, "--column", "track=Boat"))["saved"] == 0


def test_an_older_copy_adds_nothing_though_its_rows_have_other_times(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        for seconds in 200, 60:
            (tmp_path / "log").write_text(boat_log(seconds))
            finish(feed(tmp_path / "log", craft))
    assert len(craft.rows()) == 600


def test_a_last_row_that_is_replaced_by_another_is_not_taken_for_it(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        for second in 20, 21:
            (tmp_path / "a.csv").write_text(FIRST + ais_rows([second], 1).strip())
            finish(feed(tmp_path / "a.csv", craft))
    assert len(craft.rows()) == 102


def test_an_interrupted_again_goes_on_where_it_was(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 1000)
    with serving(ScriptedCraft()) as craft:
        finish(feed(table, craft))
        process = feed(table, craft, "--again")
        craft.on_fold = lambda: len(craft.folded) == 7 and process.kill()
        process.wait(60)
        for times in 2, 3:
            finish(feed(table, craft, "--again"))
            assert craft.rows() == sorted([*range(T, T + 1000)] * times)


def test_an_old_run_is_found_under_a_drifting_clock_but_not_in_another_days_berths(read):
    rows = (reading := read(boat_log(90))).reports
    assert refuses(old_run(replace(rows, t=rows.t + 7200 + np.arange(len(rows)) / 100)), reading)
    elsewhere = replace(rows, t=rows.t - 86_400, north=rows.north + 1e-4 * (rows.vx > 1))
    assert not refuses(old_run(elsewhere), reading)
    rows = (reading := read(FIRST)).reports
    assert refuses(old_run(replace(rows, t=rows.t - 43_200)), reading)


@pytest.mark.long
@pytest.mark.parametrize(
    "archive", sorted(old_ledgers.FOLDER.glob("0.*")), ids=lambda path: path.name
)
def test_an_earlier_releases_files_are_not_counted_again_and_its_backlog_goes_out(
    archive, feed, tmp_path
):
    with tarfile.open(archive) as packed:
        packed.extractall(tmp_path, filter="data")
    then = json.loads((tmp_path / "craft.json").read_text())
    for path in (
        tmp_path.glob("wakemap/live-*.sqlite") if not re.match(r"0\.[1-8]\.", archive.name) else ()
    ):
        with closing(Backlog(path)) as backlog:  # It can tell that it was unpacked.
            backlog.adopt()
    with serving(ScriptedCraft()) as craft:
        craft.feeds = then["feeds"]
        listening(feed, craft, address=old_ledgers.ADDRESS)
        until(lambda: len(craft.rows()) >= 15)
        assert finish(feed(write_table(tmp_path / "whole.csv", 310), craft))["saved"] == 10
        finish(feed(write_table(tmp_path / "part.csv", 1000, first=10_000), craft))
        (log := tmp_path / "boat.log").write_text(boat_log(200, first_s=20_000))  # Dated anew.
        if archive.name < "0.6":
            assert "an earlier release may have" in finish(feed(log, craft), code=1)["stderr"]
        for seconds, saved in (80, 60), (200, 360):  # Its old rows now have keys.
            log.write_text(boat_log(seconds, first_s=20_000))
            assert finish(feed(log, craft))["saved"] == saved
    seconds = sorted(round(t) - T for t in then["rows"] + craft.rows())
    assert [s for s in seconds if not 20_000 <= s < 30_000] == [
        *range(310),
        *range(10_000, 11_000),
        *range(30_000, 30_015),
    ]


def test_a_feed_goes_on_reading_while_it_moves_an_old_backlog(feed, tmp_path):
    with tarfile.open(old_ledgers.FOLDER / "0.5.0.tar.xz") as packed:
        packed.extractall(tmp_path, filter="data")
    folder = tmp_path / "wakemap"
    with serving(ScriptedCraft()) as craft:
        craft.feeds = json.loads((tmp_path / "craft.json").read_text())["feeds"]
        with closing(sqlite3.connect(folder / "feed-scripted.sqlite")) as slow:
            slow.execute("BEGIN IMMEDIATE")
            process, address = listening(feed, craft, address=old_ledgers.ADDRESS)
            time.sleep(3)
            for i in 1, 2:
                broadcast([report(i)], address)
                until(lambda i=i: spooled(tmp_path) == i)
            process.kill()
            process.wait()
        listening(feed, craft, address=address)
        until(lambda: len(craft.rows()) >= 17)
    assert [round(t) - T for t in craft.rows()] == [1, 2, *range(30_000, 30_015)]


def old_run(reports, same_name=False):
    parts = (reports[start : start + 30] for start in range(0, len(reports), 30))
    return migrate.Run(same_name, [(its.fingerprints(), its.t[0], its.t[-1]) for its in parts])


def refuses(run, reading):
    try:
        migrate.check_old_runs(reading, [run], np.zeros(len(reading.reports), bool))
    except WakemapError:
        return True
    return False


def radar_log(seconds, heading, ais=False):
    """Its target's bearing is relative, so another heading puts it elsewhere."""
    lines = []
    for t in range(T, T + seconds):
        rmc = time.strftime("GPRMC,%H%M%S.00,A,5348.0,N,00400.0,W,0,0,%d%m%y,,,A", time.gmtime(t))
        target = f"RATTM,01,{1 + (t - T) / 360:.4f},10.0,R,10.0,{heading + 10}.0,T,,,N,,T,,,A"
        lines += map(framed, [rmc, f"HEHDT,{heading}.0,T", target])
        lines += [vdm(lon=-4.1 + (t - T) * 7.8e-5, second=t % 60)] * ais
    return "\n".join(lines)


def test_a_line_that_0_5_0_read_half_written_refuses_its_file(read):
    assert refuses(old_run(read(FIRST[:-2]).reports), read(FIRST))


@pytest.mark.parametrize("ais", [False, True])
def test_targets_that_0_5_0_put_elsewhere_refuse_their_log(read, ais):
    assert refuses(old_run(read(radar_log(50, 0, ais)).reports), read(radar_log(80, 90, ais)))


def test_other_vessels_of_0_5_0s_hours_are_new_unless_the_file_has_its_name(read):
    others = read(FIRST.replace(",3670", ",3680").replace("368000000", "367000000"))
    assert not refuses(old_run(read(FIRST).reports), others)
    assert refuses(old_run(read(FIRST).reports, same_name=True), others)


def test_a_ferry_at_yesterdays_positions_is_not_taken_for_yesterdays_rows(read):
    def day(number):
        rng, seconds = random.Random(number), range(86_400 * number, 86_400 * number + 4000, 10)
        return HEADER + "".join(
            f"{np.datetime64(T + s, 's')},{53.8 + rng.randrange(20) / 1e4:.4f},-4,0.0,0,367000001\n"
            for s in seconds
        ).replace(",0.0,", ",1.5,")

    assert not refuses(old_run(read(day(0)).reports, same_name=True), read(day(1)))


def test_two_radars_logs_share_no_track_and_a_grown_one_keeps_its_own(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        for seconds, heading in (20, 0), (40, 0), (20, 90):
            (tmp_path / "log").write_text(radar_log(seconds, heading))
            finish(feed(tmp_path / "log", craft))
    first, grown, other = ({*batch["track"]} for batch in craft.folded if batch["t"])
    assert first == grown != other


def test_the_backlog_of_release_0_3_0_is_sent(feed, tmp_path):
    url = "udp://127.0.0.1:10119"
    with closing(Ledger(tmp_path / "wakemap", "scripted")) as old, old.db as db:
        db.execute(
            """CREATE TABLE heard (at_ns INTEGER, run TEXT, source TEXT, t, lon, lat, vx, vy,
            track INTEGER, PRIMARY KEY (track, at_ns)) WITHOUT ROWID"""
        )
        db.execute(
            "INSERT INTO heard VALUES (1, 'dead', ?, ?, -4, 53.8, 5, 0, 367000001)", (url, T)
        )
    with serving(ScriptedCraft()) as craft:
        feed(url, craft)
        until(lambda: craft.rows() == [T])


def test_other_options_that_find_other_rows_in_the_same_text_send_them(feed, tmp_path):
    odd = ais_rows(range(20, 26)).replace(",367", ",,367")
    first, last = (ais_rows(seconds).replace("\n", ",\n") for seconds in (range(9), [9]))
    (table := tmp_path / "a.csv").write_text(HEADER.replace("\n", ",Other\n") + first + odd + last)
    with serving(ScriptedCraft()) as craft:
        assert finish(feed(table, craft))["saved"] == 50
        assert finish(feed(table, craft, "--column", "track=Other"))["saved"] == 30


def test_a_rolling_export_stores_each_row_and_states_each_second_once(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        for first in range(0, 400, 100):
            finish(feed(write_table(tmp_path / "a.csv", 1500, first), craft))
    with closing(sqlite3.connect(tmp_path / "wakemap/feed-scripted.sqlite")) as db:
        assert db.execute("SELECT sum(length(places)) / 8 FROM batches").fetchone() == (1800,)
    assert craft.rows() == list(range(T, T + 1800))
    found = [accepted(body) for body in craft.folded]
    for rows in (batch for batch in found if len(batch)):
        first = max(rows.t[-1] - T - 1499, 0)  # Of the first export that reached this water.
        assert watched_at(found, rows.x[-1], rows.y[-1]) == pytest.approx(1800 - first, abs=1)


def test_a_rolled_log_is_known_by_its_text_once_later_lines_date_it_anew(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        for first, seconds in (0, 50), (30, 60), (30, 200):
            (tmp_path / "log").write_text("".join(boat_log(seconds).splitlines(True)[3 * first :]))
            finish(feed(tmp_path / "log", craft))
    assert np.count_nonzero(craft.rows("vx")) == 400
    assert len(craft.rows()) == 600


@pytest.mark.long
def test_a_log_without_line_ends_adds_its_new_rows(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        for rows in 40, 90, 90, 120:
            (tmp_path / "log").write_bytes(b"".join(map(report, range(rows))))
            finish(feed(tmp_path / "log", craft))
    assert craft.rows() == list(range(T, T + 120))


@pytest.mark.long
def test_a_radars_log_that_is_cut_at_any_line_adds_only_its_new_rows(feed, tmp_path):
    """Its radar loses the target, and gives its number out again, every ten seconds."""
    lost, lines = framed("RATTM,01,1.0,10.0,R,10.0,10.0,T,,,N,,L,,,A"), radar_log(200, 0).split()
    lines = [f"{line}\n" + f"{lost}\n" * (at % 30 == 29) for at, line in enumerate(lines)]
    with serving(ScriptedCraft()) as craft:
        for first in 0, 100, 200, 300:
            (tmp_path / "log").write_text("".join(lines[first : first + 300]))
            finish(feed(tmp_path / "log", craft))
    assert craft.rows() == list(range(T, T + 200))
