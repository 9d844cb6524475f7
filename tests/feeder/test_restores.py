"""After a restore of every craft, a ledger sends again what was lost, under its old calls."""

import shutil
import sqlite3
from contextlib import closing

import pytest
from calls import Caller
from client.scripted import ScriptedCraft, serving
from feeder.feeding import finish, write_table
from readers.eight_rows import until
from readers.sentences import T


class Restored(ScriptedCraft):
    """It counts a call of an earlier boot's feed once, whatever came before it."""

    def restore(self, kept):
        self.held = {call[:2] for call in self.calls[:kept]}
        self.old_feeds, self.prefix = set(self.feeds), "g"
        del self.folded[kept:], self.calls[:]

    old_feeds = ()

    async def _put(self, request):
        call = request.match_info["feed"], int(request.match_info["number"])
        if call[0] in self.old_feeds and call[0] not in self.ended:
            if await request.read() == b"\x80":
                return self._answer("saved" if call in self.held else "invalid")
            self.feeds[call[0]] = call[1] - (call not in self.held)
            self.held.add(call)
        elif call[0] in self.old_feeds:
            self.feeds[call[0]] = max((n for feed, n in self.held if feed == call[0]), default=0)
        return await super()._put(request)


def change_ledger(tmp_path, statement):
    with closing(sqlite3.connect(next(tmp_path.rglob("feed-*.sqlite")))) as db, db:
        db.execute(statement)


@pytest.mark.long
@pytest.mark.parametrize("kept", [0, 2])
@pytest.mark.parametrize("says_absent", [False, True])
def test_batches_that_a_restore_took_are_sent_again(feed, tmp_path, kept, says_absent):
    table = write_table(tmp_path / "a.csv", 1000)
    with serving(Restored()) as craft:
        finish(feed(table, craft))
        calls, watches = craft.calls[kept:], [batch["watch"] for batch in craft.folded]
        craft.restore(kept)
        craft.ended = dict.fromkeys(craft.feeds, "absent") if says_absent else {}
        for earlier in 200 * kept, 1000:
            assert finish(feed(table, craft))["saved_earlier"] == earlier
    assert craft.rows() == list(range(T, T + 1000))
    assert [batch["watch"] for batch in craft.folded] == watches
    assert says_absent or craft.calls == calls


def test_after_a_restore_no_call_is_taken_for_saved_that_no_craft_can_tell_of(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 1000)
    with serving(Restored()) as craft:
        finish(feed(table, craft))
        change_ledger(tmp_path, "UPDATE batches SET craft = 'off', feed = 'its' WHERE number > 3")
        craft.feeds["its"], craft.ended["its"] = 0, "pending"
        craft.restore(0)
        assert "off has yet to tell" in finish(feed(table, craft), code=1)["stderr"]
        del craft.ended["its"]
        assert finish(feed(table, craft))["saved"] == 1000
    assert craft.rows() == list(range(T, T + 1000))


@pytest.mark.long
@pytest.mark.parametrize(
    ("before", "after"),
    [
        ([(0, 1000)], [(0, 300), (0, 1000)]),
        ([(0, 400), (0, 1000)], [(0, 400), (0, 1000)]),
        ([(0, 600), (400, 600)], [(400, 600), (0, 600)]),
        ([(0, 1000)], [(600, 400), (0, 600)]),
    ],
    ids=["part", "grown", "swapped", "its end first"],
)
def test_files_that_share_rows_are_fed_again_after_a_restore(feed, tmp_path, before, after):
    def send(files):
        for first, rows in files:
            finish(feed(write_table(tmp_path / "a.csv", rows, first), craft))

    with serving(Restored()) as craft:
        send(before)
        craft.restore(0)
        send(after)
    assert craft.rows() == list(range(T, T + 1000))


@pytest.mark.long
def test_a_real_fleet_that_is_restored_counts_the_file_once_more(feed, make_fleet, tmp_path):
    fleet, table = make_fleet(3), tmp_path / "a.csv"

    def restart(change):
        for number in range(3):
            fleet.kill(number)
        for number, craft in enumerate(fleet.running.craft):
            change(craft.data, tmp_path / f"copy-{number}")
            fleet.start(number)
        fleet.wait_ready()

    finish(feed(write_table(table, 900), fleet.folder))
    restart(shutil.copytree)
    assert finish(feed(write_table(table, 3000), fleet.folder))["saved"] == 2100
    restart(lambda data, copy: shutil.rmtree(data) or shutil.copytree(copy, data))
    assert [finish(feed(table, fleet.folder))["saved"] for _ in range(2)] == [2100, 0]
    until(lambda: Caller(fleet.running).status()["measurements"] == 3000)


def test_calls_that_were_sent_again_out_of_order_are_found_after_a_second_restore(feed, tmp_path):
    def send(first, rows):
        finish(feed(write_table(tmp_path / "a.csv", rows, first), craft))

    with serving(Restored()) as craft:
        send(0, 1000)
        craft.restore(0)
        send(600, 400)
        send(0, 600)
        craft.restore(2)
        send(0, 1000)
    assert craft.rows() == list(range(T, T + 1000))


def test_a_run_that_is_killed_while_it_sends_lost_calls_again_leaves_none_out(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 1000)
    with serving(Restored()) as craft:
        finish(feed(table, craft))
        craft.restore(0)
        process = feed(table, craft)
        craft.on_fold = lambda: len(craft.folded) == 2 and process.kill()
        process.wait(60)
        finish(feed(table, craft))
    assert craft.rows() == list(range(T, T + 1000))
    assert {call[0] for call in craft.calls} == {"f0"}


@pytest.mark.xfail(reason="the ledger keeps no rows, and that file had only some", strict=True)
def test_rows_of_a_lost_batch_that_two_files_bring_back_go_under_no_new_call(feed, tmp_path):
    with serving(Restored()) as craft:
        finish(feed(write_table(tmp_path / "a.csv", 200), craft))
        craft.restore(0)
        for rows in 100, 200:
            finish(feed(write_table(tmp_path / "a.csv", rows), craft))
    assert {call[0] for call in craft.calls} == {"f0"}


@pytest.mark.long
def test_a_file_that_has_grown_is_fed_while_a_craft_of_its_last_run_is_off(
    feed, make_fleet, tmp_path
):
    fleet, table = make_fleet(4), tmp_path / "a.csv"
    finish(feed(write_table(table, 20_000), fleet.folder))
    fleet.kill(2)
    assert finish(feed(write_table(table, 20_100), fleet.folder))["saved"] == 100


def fed_with_its_craft_off(feed, tmp_path, craft, kept):
    table = write_table(tmp_path / "a.csv", 1000)
    finish(feed(table, craft))
    change_ledger(tmp_path, "UPDATE batches SET craft = 'craft-9', feed = 'its'")
    craft.feeds["its"], craft.ended["its"] = 0, "pending"
    del craft.folded[kept:]
    return feed(table, craft)


def test_a_craft_that_is_off_and_cannot_confirm_its_batches_is_named(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        assert "craft-9" in finish(fed_with_its_craft_off(feed, tmp_path, craft, 5))["warnings"][0]


@pytest.mark.xfail(reason="only that craft can tell of its last boot's calls", strict=True)
def test_a_restore_is_noticed_that_took_only_batches_of_a_craft_that_is_off(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        assert fed_with_its_craft_off(feed, tmp_path, craft, 2).wait() or len(craft.rows()) == 1000
