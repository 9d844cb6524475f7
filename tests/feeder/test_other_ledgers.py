"""A second ledger is told that a row is saved, or that it is new, only where that is proved."""

import random
import shutil
import sqlite3
from contextlib import closing

import numpy as np
import pytest
from aiohttp import web
from calls import Caller
from client.scripted import ScriptedCraft, serving
from msgspec import msgpack, structs, to_builtins
from readers.eight_rows import until
from readers.sentences import T
from feeder.feeding import boat_log, finish, write_table

from wakemap import WakemapError
from wakemap.feeder.file_marks import new_mark, saved_elsewhere
from wakemap.feeder.ledger import Ledger
from wakemap.node.fed.marks import Mark, joined
from wakemap.readers import FileOptions, TableOptions, read_file

HEADER = "BaseDateTime,LAT,LON,SOG,COG,MMSI\n"


@pytest.fixture
def read(tmp_path):
    def read(lines, head=HEADER, **options):
        (path := tmp_path / f"{len(list(tmp_path.iterdir()))}.txt").write_text(
            head + "".join(lines)
        )
        return read_file(path, options=FileOptions(TableOptions(**options)))

    return read


def moored(seconds, vessels=range(3), lon=-4.0, first_mmsi=367_000_000):
    return [
        f"{np.datetime64(T + s, 's')},{53.7 + v / 900:.5f},{lon + v % 23 / 90:.5f},"
        f"0,0,{first_mmsi + v}\n"
        for s in seconds
        for v in vessels
    ]


def saved(reading, **fields):
    return structs.replace(new_mark(reading, "ann"), saved=True, **fields)


def is_refused(reading, marks, is_own=lambda mark: False):
    try:
        saved_elsewhere(reading, marks, np.ones(len(reading.reports), bool), is_own)
    except WakemapError as error:
        return "--as-new" in str(error)
    return False


@pytest.mark.long
def test_halves_of_a_fleet_that_do_not_meet_save_a_file_once(feed, make_fleet, tmp_path):
    fleet, table = make_fleet(6), write_table(tmp_path / "a.csv", 250)

    def start(craft, *options):
        return feed(
            table, fleet.folder, "--state-dir", tmp_path / craft, "--craft", craft, *options
        )

    for number in 4, 5:
        fleet.kill(number)
    assert finish(start("craft-000"))["saved"] == 250
    for number in 0, 1, 2, 3:
        fleet.kill(number)
    for number in 4, 5:
        fleet.start(number)
    table, fed = write_table(tmp_path / "b.csv", 100, first=9000), table
    fleet.start(2)
    assert "most craft must say" in finish(start("craft-004", "--patience", "15"), code=1)["stderr"]
    assert finish(start("craft-004", "--as-new"))["saved"] == 100
    table = fed
    fleet.start(3)
    assert finish(start("craft-005"))["saved_earlier"] == 250


@pytest.mark.parametrize("vessels", [3, 400])
@pytest.mark.parametrize("first_mmsi", [367_000_000, 1])
def test_any_excerpt_is_refused_also_among_other_rows(read, vessels, first_mmsi):
    rng = random.Random(vessels)
    seconds = [*range(0, 300, 10), *(rng.randrange(10**7) for _ in range(40))]
    lines = moored(seconds, range(vessels), first_mmsi=first_mmsi)
    mark, others = saved(read(lines)), moored(range(-9000, -8990))
    for line in lines[0], max(lines), *rng.sample(lines, 15):
        assert is_refused(read([line]), [mark])
        assert is_refused(read([*others, line]), [mark])
    assert not is_refused(read(others), [mark])


def test_an_excerpt_of_a_log_is_refused_though_it_is_dated_by_another_clock(read):
    lines = boat_log(300).splitlines(keepends=True)
    assert is_refused(read(lines[30:33], ""), [saved(read(lines, ""))])


@pytest.mark.parametrize(
    "other",
    [
        moored(range(40, 90)),
        moored(range(40), lon=-4.3),
        moored(range(40), first_mmsi=368_000_000),
        moored(range(86_400, 86_440)),
        moored([39], [1, 2]) + moored([40]),
    ],
    ids=["later", "other water", "other vessels", "before a stray row", "rest of its last second"],
)
def test_rows_that_a_mark_rules_out_are_new(read, other):
    stray = moored([10**8]) * (other == moored(range(86_400, 86_440)))
    assert not is_refused(read(other), [saved(read(moored(range(39)) + moored([39], [0]) + stray))])


def test_a_file_is_remembered_after_many_others(read, tmp_path):
    reading = read(moored(range(9)))
    later = [
        Mark(n, n, n, 1, "cat", True, claim=n, ledger=n % 40, serial=n) for n in range(2, 4000)
    ]
    with Ledger(tmp_path, "fleet", "a.csv") as ann, Ledger(tmp_path / "b", "fleet", "a.csv") as bob:
        marks = joined([saved(reading, ledger=ann.id, serial=1), *later])
        assert len(marks) <= 2017
        assert is_refused(reading, marks, bob.made)
        assert not is_refused(reading, marks, ann.made)
        assert not is_refused(read(moored(range(10, 20))), marks, bob.made)


@pytest.mark.parametrize("days", [(1, 2, 3), (1, 2, 3, 4)], ids=["the same", "grown"])
def test_a_table_that_0_5_0_dated_otherwise_is_not_taken_for_new(read, days):
    lines = [f"0{day}/07/2024 12:0{day},53.7{day},-4,10,0,367000001\n" for day in days]
    mark = Mark(*structs.astuple(saved(read(lines[:3], time_format="%m/%d/%Y %H:%M")))[:6])
    assert is_refused(read(lines, time_format="%d/%m/%Y %H:%M"), [mark])


def test_a_mark_of_0_5_0_rules_out_no_row_of_its_hours_but_another_plain_days(read):
    mark = Mark(*structs.astuple(saved(read(moored(range(9)))))[:6])
    assert is_refused(read(moored([4], [1])), [mark])
    assert not is_refused(read(moored(range(86_400, 86_409))), [mark])


def keeping(marks, *script, agreed=True):
    """A craft with these marks, to which it adds."""

    async def keep(request):
        if (mark := msgpack.decode(await request.read(), type=Mark)).rows:
            marks.append(mark)
        body = msgpack.encode({"files": joined(marks), "witnessed": True, "agreed": agreed})
        return web.Response(body=body, content_type="application/msgpack")

    craft = ScriptedCraft(script)
    craft.more_routes = [web.post("/v1/files", keep)]
    return serving(craft)


def test_other_options_that_find_other_rows_in_the_same_text_send_them(feed, tmp_path):
    usual, odd = moored(range(20)), [row.replace("T", "_") for row in moored(range(20, 30))]
    (table := tmp_path / "a.csv").write_text(HEADER + "".join(usual[:30] + odd + usual[30:]))
    form = "--time-format", "%Y-%m-%d_%H:%M:%S"
    with keeping([]) as craft:
        assert finish(feed(table, craft))["saved"] == 60
        table.write_text(table.read_text() + odd[0].replace("367", "368"))
        finish(feed(table, craft, *form, "--state-dir", tmp_path / "bob"), code=1)
        assert finish(feed(table, craft, *form))["saved"] == 31


def test_a_copy_of_an_earlier_version_is_known_at_another_ledger(feed, tmp_path):
    with keeping([]) as craft:
        for rows in 100, 200, 300:
            finish(feed(write_table(tmp_path / "a.csv", rows), craft))
        copy = write_table(tmp_path / "b.csv", 100)
        assert finish(feed(copy, craft, "--state-dir", tmp_path / "bob"))["saved_earlier"] == 100


@pytest.mark.long
def test_a_feed_of_0_5_0_is_told_who_has_begun_a_file(make_fleet, read):
    caller, begun = Caller(make_fleet(3).running), new_mark(read(moored(range(9))), "ann")
    old = Mark(*structs.astuple(begun)[:4], "bob")
    for mark in begun, old:
        found = caller.write("POST", "/v1/files", to_builtins(mark))[1]["files"]
    assert [mark["sender"] for mark in found] == ["ann"]


def test_an_end_that_only_a_few_craft_took_is_not_missed_at_the_others(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 100)
    with keeping([], agreed=False) as craft:
        finish(feed(table, craft, "--as-new"))
    with keeping([]) as craft:
        assert finish(feed(table, craft))["saved_earlier"] == 100


def test_a_gps_log_of_another_day_is_not_refused_for_its_number_of_rows(read):
    then, now = (read(boat_log(20, first_s, 0), "") for first_s in (0, 86_400))
    assert not is_refused(now, [Mark(*structs.astuple(saved(then))[:6])])


def test_a_refused_file_leaves_no_mark(feed, tmp_path):
    with keeping(marks := []) as craft:
        finish(feed(write_table(tmp_path / "a.csv", 300), craft))
        excerpt = write_table(tmp_path / "b.csv", 1, first=150)
        finish(feed(excerpt, craft, "--state-dir", tmp_path / "bob"), code=1)
    assert {mark.rows for mark in marks} == {300}


def test_rows_of_unknown_fate_are_not_called_saved_at_another_ledger(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 300)
    with keeping([], "unknown") as craft:
        finish(feed(table, craft), code=1)
        said = finish(feed(table, craft, "--state-dir", tmp_path / "bob"), code=1)["stderr"]
    assert "of its rows may not be counted" in said


@pytest.mark.parametrize("kept", [0, 2])
def test_batches_that_a_restore_took_are_sent_again(feed, tmp_path, kept):
    table, marks = write_table(tmp_path / "a.csv", 1000), []
    with keeping(marks) as craft:
        finish(feed(table, craft))
        sent_on = craft.calls[0][0]
        craft.feeds[sent_on], craft.ended[sent_on] = kept, "absent"
        del marks[bool(kept) :], craft.folded[kept:]
        for earlier in 200 * kept, 1000:
            assert finish(feed(table, craft))["saved_earlier"] == earlier
    assert craft.rows() == list(range(T, T + 1000))


def change_ledger(tmp_path, statement):
    with closing(sqlite3.connect(next(tmp_path.rglob("feed-*.sqlite")))) as db, db:
        db.execute(statement)


@pytest.mark.parametrize(("state", "advice"), [("pending", "to tell"), ("unknown", "--state-dir")])
def test_after_a_restore_no_call_is_taken_for_saved_that_no_craft_can_tell_of(
    feed, tmp_path, state, advice
):
    table = write_table(tmp_path / "a.csv", 1000)
    with keeping(marks := []) as craft:
        finish(feed(table, craft))
        sent_on = craft.calls[0][0]
        change_ledger(tmp_path, "UPDATE batches SET craft = 'off', feed = 'its' WHERE number > 3")
        craft.feeds |= {sent_on: 0, "its": 0}
        craft.ended |= {sent_on: "absent", "its": state}
        del marks[:], craft.folded[:]
        for _ in range(2):
            assert advice in finish(feed(table, craft), code=1)["stderr"]
        craft.ended["its"] = "absent"
        assert finish(feed(table, craft))["saved"] == 1000
    assert craft.rows() == list(range(T, T + 1000))


@pytest.mark.parametrize(("known", "code"), [(4, 0), (2, 1)])
def test_an_interrupted_run_is_doubted_if_more_than_the_last_call_of_a_craft_is_pending(
    feed, tmp_path, known, code
):
    table = write_table(tmp_path / "a.csv", 1000)
    with keeping(marks := [], agreed=False) as craft:
        finish(feed(table, craft))
        change_ledger(tmp_path, "UPDATE batches SET craft = 'off', feed = 'its'")
        craft.feeds["its"], craft.ended["its"] = known, "pending"
        del marks[1:]
        finish(feed(table, craft), code)


@pytest.mark.xfail(
    reason="others say `pending` of any last call of a craft that is off", strict=True
)
def test_a_restore_is_noticed_that_took_only_the_last_batch_of_a_craft_that_is_off(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 1000)
    with keeping(marks := [], agreed=False) as craft:
        finish(feed(table, craft))
        change_ledger(tmp_path, "UPDATE batches SET craft = 'off', feed = 'its'")
        craft.feeds["its"], craft.ended["its"] = 4, "pending"
        del marks[1:], craft.folded[4:]
        assert feed(table, craft).wait() or len(craft.rows()) == 1000


@pytest.mark.parametrize("mark_is_newer", [False, True])
def test_lost_batches_are_found_whatever_order_they_were_saved_in(feed, tmp_path, mark_is_newer):
    table = write_table(tmp_path / "a.csv", 1000)
    with keeping(marks := []) as craft:
        finish(feed(table, craft))
        change_ledger(tmp_path, "UPDATE batches SET id = 100 - id")
        sent_on = craft.calls[0][0]
        craft.feeds[sent_on], craft.ended[sent_on] = 2, "absent"
        del marks[1 + mark_is_newer :], craft.folded[2:]
        assert finish(feed(table, craft))["saved"] == 600
    assert craft.rows() == list(range(T, T + 1000))


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ([(0, 1000)], [(0, 400), (0, 1000)]),
        ([(0, 400), (0, 1000)], [(0, 400), (0, 1000)]),
        ([(0, 600), (400, 600)], [(400, 600), (0, 600)]),
        ([(0, 600), (400, 600)], [(0, 600), (400, 600)]),
    ],
    ids=["part", "grown", "swapped", "in order"],
)
def test_files_that_share_rows_are_fed_again_after_a_restore(feed, tmp_path, before, after):
    def send(files):
        for first, rows in files:
            finish(feed(write_table(tmp_path / "a.csv", rows, first), craft))

    with keeping(marks := []) as craft:
        send(before)
        craft.ended = dict.fromkeys(craft.feeds, "absent")
        craft.feeds = dict.fromkeys(craft.feeds, 0)
        del marks[:], craft.folded[:]
        send(after)
    assert craft.rows() == list(range(T, T + 1000))


def test_a_ledger_that_was_only_told_of_a_file_sends_it_after_a_restore(feed, tmp_path):
    table, bob = write_table(tmp_path / "a.csv", 100), ("--state-dir", tmp_path / "bob")
    with keeping(marks := []) as craft:
        finish(feed(table, craft))
        assert finish(feed(table, craft, *bob))["saved"] == 0
        marks.clear()
        assert finish(feed(table, craft, *bob))["saved"] == 100


def test_a_restore_keeps_what_a_ledger_had_long_known_of_another(feed, tmp_path):
    table = tmp_path / "a.csv"
    with keeping(marks := []) as craft:
        finish(feed(write_table(table, 100), craft, "--state-dir", tmp_path / "bob"))
        finish(feed(write_table(table, 200), craft))
        copies, feeds = marks[-1:], set(craft.feeds)  # As after 32 later versions.
        finish(feed(write_table(table, 300), craft))
        for lost in craft.feeds.keys() - feeds:
            craft.feeds[lost], craft.ended[lost] = 0, "absent"
        marks[:], craft.folded[2:] = copies, []
        assert finish(feed(table, craft))["saved"] == 100


@pytest.mark.long
def test_a_copy_that_is_set_aside_calls_no_file_saved(feed, make_fleet, tmp_path):
    fleet, table = make_fleet(3), write_table(tmp_path / "a.csv", 300)
    data = [craft.data for craft in fleet.running.craft]

    def restart(numbers, copy_to="", restore_from=""):
        for number in numbers:
            fleet.kill(number)
        for number in numbers:
            if copy_to:
                shutil.copytree(data[number], tmp_path / copy_to / str(number))
            if restore_from:
                shutil.rmtree(data[number])
                shutil.copytree(tmp_path / restore_from / str(number), data[number])
        for number in numbers:
            fleet.start(number)
        fleet.wait_ready()

    restart(range(3), copy_to="monday")
    assert finish(feed(table, fleet.folder))["saved"] == 300
    restart(range(3), copy_to="wednesday", restore_from="monday")
    restart([2], restore_from="wednesday")
    # The copy may bring back the rows of a craft whose roll call nobody had heard end.
    code = feed(table, fleet.folder, "--state-dir", tmp_path / "bob").wait()
    assert code or Caller(fleet.running, 2).status()["measurements"] == 300
    finish(feed(table, fleet.folder))
    until(lambda: Caller(fleet.running).status()["measurements"] == 300)


def test_a_restore_that_only_the_marks_show_refuses_the_file(feed, tmp_path):
    table, marks = tmp_path / "a.csv", []
    with keeping(marks) as craft:
        for rows in 100, 200:
            finish(feed(write_table(table, rows), craft))
        copies = len(marks), len(craft.folded)
        for rows in 300, 300:
            finish(feed(write_table(table, rows), craft))
        del marks[copies[0] :], craft.folded[copies[1] :]
        assert "after a restore" in finish(feed(table, craft), code=1)["stderr"]
        assert finish(feed(table, craft, "--state-dir", tmp_path / "new"))["saved"] == 100
        assert finish(feed(table, craft))["saved_earlier"] == 300
    assert craft.rows() == list(range(T, T + 300))


@pytest.mark.xfail(reason="a fold names only the ledger, which twins share", strict=True)
def test_a_cloned_ledger_refuses_what_its_twin_fed_2000_runs_ago(tmp_path, read):
    with Ledger(tmp_path / "ann", "fleet", ""):
        pass
    shutil.copytree(tmp_path / "ann", tmp_path / "bob")
    with Ledger(tmp_path / "ann", "fleet", "") as ann, Ledger(tmp_path / "bob", "fleet", "") as bob:
        fed, later = (read(moored(range(s, s + 9))) for s in (0, 9000))
        marks = [saved(fed, ledger=ann.id), last := saved(later, ledger=ann.id)]
        marks += [structs.replace(last, claim=n, serial=n) for n in range(1, 2001)]
        assert is_refused(fed, joined(marks), bob.made)


@pytest.mark.xfail(reason="a mark is too small to tell them from an excerpt", strict=True)
def test_another_radars_rows_of_the_same_hours_and_water_are_not_refused(read):
    first, other = (read(moored(range(start, 90, 2), first_mmsi=1)) for start in range(2))
    assert not is_refused(other, [saved(first)])


@pytest.mark.xfail(reason="0.5.0 may have read the same rows as another day's", strict=True)
def test_another_days_table_with_as_many_rows_as_one_of_0_5_0_is_not_refused(read):
    then, now = (
        read([f"{day}/01/2024 12:00:0{s},53.8,-4,0,0,367000001\n" for s in range(9)])
        for day in (20, 21)
    )
    assert not is_refused(now, [Mark(*structs.astuple(saved(then))[:6])])
