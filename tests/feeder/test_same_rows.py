"""The same bytes are the same rows: in a file that grows, and from any ledger."""

import json
import random
import sqlite3
import subprocess
import tarfile
import time
from contextlib import closing, suppress
from dataclasses import replace

import numpy as np
import pytest
from calls import Caller
from client.scripted import ScriptedCraft, serving
from msgspec import structs, to_builtins
from readers.eight_rows import until
from readers.sentences import T, framed, vdm
from feeder import old_ledgers
from feeder.feeding import boat_log, broadcast, finish, listening, report, write_table

from wakemap import WakemapError
from wakemap.feeder import _old_runs
from wakemap.feeder.file_marks import earlier_versions, new_mark, saved_elsewhere
from wakemap.feeder.ledger import Ledger
from wakemap.node.fed.marks import Mark, joined
from wakemap.readers import FileOptions, TableOptions, read_file

HEADER = "BaseDateTime,LAT,LON,SOG,COG,MMSI\n"


def ais_rows(seconds, vessels=5):
    return "".join(
        f"{np.datetime64(T + s, 's')},{53.7 + s * 4.626e-5:.6f},{-4 + v / 500},10,0,36700000{v}\n"
        for s in seconds
        for v in range(vessels)
    )


@pytest.fixture
def read(tmp_path):
    def read(text, **options):
        (path := tmp_path / f"{len(list(tmp_path.iterdir()))}.txt").write_text(text)
        return read_file(path, options=FileOptions(TableOptions(**options)))

    return read


def saved_mark(reading, release="now"):
    mark = structs.replace(new_mark(reading, "boat-a:/home/ann"), saved=True)
    return mark if release == "now" else Mark(*structs.astuple(mark)[:6])


def known(reading, *marks):
    fresh = np.ones(len(reading.reports), bool)
    return saved_elsewhere(reading, marks, fresh, lambda mark: False).sum()


FIRST = HEADER + ais_rows(range(20))
GROWN = {
    "a late row": (FIRST, FIRST + ais_rows([21]) + ais_rows([18], 6).splitlines()[-1], 100),
    "half a line": (FIRST[:-2], FIRST + ais_rows([20]), 100),
    "a line cut before it gives a row": (FIRST[:-25], FIRST + ais_rows([20]), 99),
    "a clock that starts late": (boat_log(60), boat_log(200), 180),
    "other line ends": (FIRST, (FIRST + ais_rows([20])).replace("\n", "\r\n"), 100),
    "other separators": (FIRST, FIRST.replace(",", ";"), 100),
}


@pytest.mark.parametrize("case", GROWN)
def test_a_grown_file_adds_only_its_new_rows_with_this_ledger_or_another(
    case, feed, read, tmp_path
):
    before, after, rows = GROWN[case]
    assert known(read(after), saved_mark(read(before))) == rows
    with serving(ScriptedCraft()) as craft:
        for text in before, after:
            (tmp_path / "log").write_text(text)
            summary = finish(feed(tmp_path / "log", craft))
    assert (summary["saved_earlier"], len(craft.rows())) == (rows, summary["measurements"])


def test_other_options_do_not_make_other_rows(feed, read, tmp_path):
    (path := tmp_path / "a.csv").write_text(text := FIRST.replace("MMSI", "Boat"))
    assert known(read(text, columns={"track": "Boat"}), saved_mark(read(text))) == 100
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


@pytest.mark.parametrize(
    "seconds", [range(10), range(15, 40), range(-9, 2), range(5, 15), [*range(19), 30]]
)
def test_a_file_that_overlaps_another_ledgers_is_refused(read, seconds):
    with pytest.raises(WakemapError, match="boat-a:/home/ann"):
        known(read(HEADER + ais_rows(seconds)), saved_mark(read(FIRST)))


def test_other_vessels_of_the_same_hours_are_new(read):
    assert known(read(FIRST.replace(",3670", ",3680")), saved_mark(read(FIRST))) == 0


def test_a_mark_of_0_5_0_is_found_past_a_late_row_and_refuses_a_mended_line(read):
    before, after, rows = GROWN["a late row"]
    assert known(read(after), saved_mark(read(before), "0.5.0")) == rows
    for before, after, _ in GROWN["half a line"], GROWN["a clock that starts late"]:
        with pytest.raises(WakemapError):
            known(read(after), saved_mark(read(before), "0.5.0"))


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


@pytest.mark.parametrize(
    "archive", sorted(old_ledgers.FOLDER.iterdir()), ids=lambda path: path.name
)
def test_an_earlier_releases_files_are_not_counted_again_and_its_backlog_goes_out(
    archive, feed, tmp_path
):
    with tarfile.open(archive) as packed:
        packed.extractall(tmp_path, filter="data")
    then = json.loads((tmp_path / "craft.json").read_text())
    with serving(ScriptedCraft()) as craft:
        craft.feeds = then["feeds"]
        listening(feed, craft, address=old_ledgers.ADDRESS)
        until(lambda: len(craft.rows()) >= 15)
        assert finish(feed(write_table(tmp_path / "whole.csv", 310), craft))["saved"] == 10
        finish(feed(write_table(tmp_path / "part.csv", 1000, first=10_000), craft))
        (log := tmp_path / "boat.log").write_text(boat_log(200, first_s=20_000))  # Dated anew.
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


def heard(backlog):
    with suppress(sqlite3.Error), closing(sqlite3.connect(backlog)) as db:
        return db.execute("SELECT count(*) FROM heard").fetchone()[0]
    return 0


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
                until(lambda i=i: sum(map(heard, folder.glob("live-*.sqlite"))) == i)
            process.kill()
            process.wait()
        listening(feed, craft, address=address)
        until(lambda: len(craft.rows()) >= 17)
    assert [round(t) - T for t in craft.rows()] == [1, 2, *range(30_000, 30_015)]


@pytest.mark.long
def test_the_fleet_remembers_a_file_at_other_craft_and_past_a_lost_disk(feed, make_fleet, tmp_path):
    fleet, table = make_fleet(5), write_table(tmp_path / "a.csv", 250)

    def start(account, craft):
        return feed(table, fleet.folder, "--state-dir", tmp_path / account, "--craft", craft)

    assert finish(start("ann", "craft-000"))["saved"] == 250
    assert finish(start("bob", "craft-004"))["saved_earlier"] == 250
    fleet.kill(0)
    subprocess.run(["find", fleet.running.craft[0].data, "-mindepth", "1", "-delete"], check=True)
    process = start("cat", "craft-000")
    assert "Waiting" in process.stderr.readline()
    fleet.start(0)
    assert finish(process)["saved_earlier"] == 250


@pytest.mark.long
def test_an_unfinished_file_belongs_to_its_ledger_wherever_that_is(feed, make_fleet, tmp_path):
    fleet, rows = make_fleet(3), 40_000
    caller, table, ledger = Caller(fleet.running), tmp_path / "a.csv", tmp_path / "wakemap"
    process = feed(write_table(table, rows), fleet.folder)
    until(lambda: caller.status()["measurements"])
    process.kill()
    process.wait()
    ledger.rename(tmp_path / "moved")
    write_table(table, rows + 100)
    assert "finish it there" in finish(feed(table, fleet.folder), code=1)["stderr"]
    finish(feed(table, fleet.folder, "--state-dir", tmp_path / "moved"))
    assert finish(feed(table, fleet.folder))["saved_earlier"] == rows + 100
    until(lambda: caller.status()["measurements"] >= rows + 100)
    assert caller.status()["measurements"] == rows + 100


@pytest.mark.long
def test_no_row_goes_out_through_a_craft_that_cannot_ask_others(feed, make_fleet, tmp_path):
    fleet = make_fleet(3)
    mark = to_builtins(new_mark(read_file(write_table(tmp_path / "a.csv", 9)), "ann"))
    for wrong in {"digest": 1 << 64}, {"sender": "\ud800"}, {"first_t": float("nan")}:
        assert Caller(fleet.running).write("POST", "/v1/files", mark | wrong)[0] == 422
    fleet.kill(1)
    process = feed(tmp_path / "a.csv", fleet.folder, "--patience", "1")
    assert "whether this file was fed" in finish(process, code=1)["stderr"]


@pytest.mark.long
@pytest.mark.parametrize("seed", range(3))
def test_a_growing_file_fed_from_two_ledgers_among_kills_counts_once(
    seed, feed, make_fleet, tmp_path
):
    rng, fleet, path = random.Random(seed), make_fleet(4), tmp_path / "log"
    seconds = sorted(range(3000), key=lambda s: s + rng.uniform(0, 3))
    text = boat_log(5000, fix_at_s=2500) if seed % 2 else HEADER + ais_rows(seconds)
    caller = Caller(fleet.running, 3)

    def start(account):
        return feed(path, fleet.folder, "--state-dir", tmp_path / account)

    for cut in [*sorted(rng.sample(range(2000, len(text)), 6)), len(text)]:
        path.write_text(text[:cut])
        before, processes = caller.status()["measurements"], []
        for account in rng.sample(["ann", "bob"], rng.choice([1, 1, 2])):
            processes.append(start(account))
        if rng.random() < 0.6:
            until(
                lambda ps=processes, n=before: (
                    caller.status()["measurements"] > n or all(p.poll() is not None for p in ps)
                )
            )
        else:
            time.sleep(rng.uniform(0.5, 4))
        victim = rng.randrange(5)
        if victim < 3:
            fleet.kill(victim)
            fleet.start(victim)
        for process in processes:
            process.kill()
            process.wait()
    codes = [start(account).wait(120) for account in ["ann", "bob"] * 3]
    assert codes[-2:] == [0, 0]
    until(lambda: caller.status()["measurements"] >= 15_000)
    time.sleep(2)
    assert caller.status()["measurements"] == 15_000


def test_a_craft_of_0_5_0_does_not_turn_a_ledger_away_with_its_own_mark(read, tmp_path):
    with Ledger(tmp_path, "fleet", "a.csv") as ledger:
        mark = new_mark(read(FIRST), ledger.sender)
        as_kept = Mark(*structs.astuple(mark)[:6])
        assert not ledger.made(as_kept)
        ledger.claim(mark, again=False)
        assert ledger.made(as_kept)


def test_a_short_excerpt_of_another_ledgers_file_is_not_taken_for_new(read):
    with pytest.raises(WakemapError):
        known(read(HEADER + ais_rows([3])), saved_mark(read(HEADER + ais_rows(range(500)))))


def old_run(reports, same_name=False):
    parts = (reports[start : start + 30] for start in range(0, len(reports), 30))
    return _old_runs.Run(same_name, [(its.fingerprints(), its.t[0], its.t[-1]) for its in parts])


def refuses(run, reading):
    try:
        _old_runs.check(reading, [run], np.zeros(len(reading.reports), bool))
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


def test_one_vessels_rows_of_another_ledgers_file_are_refused(read):
    lines = ais_rows(range(310), 10).splitlines(keepends=True)
    mark = saved_mark(read(HEADER + "".join(lines)))
    for vessel in range(10):
        with pytest.raises(WakemapError):
            known(read(HEADER + "".join(lines[vessel::10])), mark)


def test_a_log_of_the_hours_of_a_mark_of_0_5_0_that_it_cannot_match_is_refused(read):
    with pytest.raises(WakemapError):
        known(read(boat_log(90)), saved_mark(read(boat_log(60).split("\n", 2)[2]), "0.5.0"))


def test_craft_keep_few_versions_from_before_the_last_that_is_saved(read, monkeypatch):
    monkeypatch.setattr("wakemap.node.fed.marks._VERSIONS", 1)
    versions = [read(HEADER + ais_rows(range(seconds))) for seconds in range(1, 6)]
    marks = [*map(saved_mark, versions), saved_mark(read(HEADER + ais_rows([0, 9])))]
    marks = [structs.replace(mark, serial=serial) for serial, mark in enumerate(marks)]
    marks[3] = structs.replace(marks[3], replaces=earlier_versions(versions[3], marks))
    assert set(joined(marks)) == set(marks[2:])
    marks[3] = structs.replace(marks[3], saved=False)
    assert set(joined(marks)) == set(marks)


@pytest.mark.long
def test_a_file_that_was_fed_while_the_first_craft_were_off_becomes_known_to_them(
    feed, make_fleet, tmp_path
):
    fleet, table = make_fleet(7), write_table(tmp_path / "a.csv", 250)
    for craft in range(4):
        fleet.kill(craft)
    ann = "--state-dir", tmp_path / "ann", "--craft", "craft-006"
    finish(feed(table, fleet.folder, *ann, "--as-new"))
    for craft in range(4):
        fleet.start(craft)
    fleet.wait_ready()
    look = to_builtins(new_mark(read_file(table), "bob")) | {"rows": 0}
    caller = Caller(fleet.running, 1)
    until(lambda: any(m.get("saved") for m in caller.write("POST", "/v1/files", look)[1]["files"]))
    assert finish(feed(table, fleet.folder, "--craft", "craft-000"))["saved_earlier"] == 250


def test_two_radars_logs_share_no_track_and_a_grown_one_keeps_its_own(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        for seconds, heading in (20, 0), (40, 0), (20, 90):
            (tmp_path / "log").write_text(radar_log(seconds, heading))
            finish(feed(tmp_path / "log", craft))
    first, grown, other = ({*batch["track"]} for batch in craft.folded)
    assert first == grown != other
