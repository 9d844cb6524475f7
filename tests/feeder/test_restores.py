"""After a restore of every craft, a ledger sends again what was lost, under its old calls."""

import shutil
import subprocess

import pytest
from calls import Caller
from client.scripted import ScriptedCraft, reply, serving
from feeder.feeding import (
    HEADER,
    ais_rows,
    broadcast,
    change_ledger,
    finish,
    listening,
    report,
    says,
    vessels_at,
    write_table,
)
from readers.eight_rows import WAKEMAP, until
from readers.sentences import T


class Restored(ScriptedCraft):
    """It counts a call of an earlier boot's feed once, whatever came before it. A token names its
    call. Of the feeds in `away` it says only what a token shows."""

    old_feeds = away = ()

    def restore(self, kept):
        self.held = {call[:2] for call in self.calls[:kept]}
        self.old_feeds, self.prefix = set(self.feeds), "g"
        del self.folded[kept:], self.calls[:]

    def lacks(self, token):
        feed, number = token.split()
        return feed in self.old_feeds and (feed, int(number)) not in self.held

    async def _put(self, request):
        feed, number = call = request.match_info["feed"], int(request.match_info["number"])
        is_asking = await request.read() == b"\x80"
        if feed in self.away:
            return self._answer("pending")
        if feed in self.old_feeds:
            self.feeds[feed] = number - (call not in self.held)
            self.held |= set() if is_asking or feed in self.ended else {call}
        if (response := await super()._put(request)).status != 200:
            return response
        return reply(200, state="saved", stream="s", n=1, token=f"{feed} {number}")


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


@pytest.mark.long
@pytest.mark.parametrize(
    ("before", "after"),
    [
        ([(0, 1000)], [(0, 300), (0, 1000)]),
        ([(0, 400), (0, 1000)], [(0, 400), (0, 1000)]),
        ([(0, 600), (400, 600)], [(400, 600), (0, 600)]),
        ([(0, 600), (400, 600)], [(0, 600), (400, 600)]),
        ([(0, 1000)], [(600, 400), (0, 600)]),
    ],
    ids=["part", "grown", "swapped", "in order", "its end first"],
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


def restart(fleet, tmp_path, change):
    for number in range(len(fleet.running.craft)):
        fleet.kill(number)
    for number, craft in enumerate(fleet.running.craft):
        change(craft.data, tmp_path / f"copy-{number}")
        fleet.start(number)
    fleet.wait_ready()


def swap(data, copy):
    shutil.move(data, aside := copy.with_suffix(".aside"))
    shutil.copytree(copy, data)
    shutil.rmtree(copy)
    aside.rename(copy)


@pytest.mark.long
def test_a_real_fleet_that_is_restored_counts_the_file_once_more(feed, make_fleet, tmp_path):
    """The first file ends within a lost batch. At last the lost history returns on one disk."""
    fleet, table = make_fleet(3), tmp_path / "a.csv"
    finish(feed(write_table(table, 900), fleet.folder))
    restart(fleet, tmp_path, shutil.copytree)
    assert finish(feed(write_table(table, 3000), fleet.folder))["saved"] == 2100
    restart(fleet, tmp_path, swap)
    saved = [finish(feed(write_table(table, n), fleet.folder))["saved"] for n in (950, 3000, 3000)]
    assert (sum(saved), saved[-1]) == (2100, 0)
    until(lambda: Caller(fleet.running).status()["measurements"] == 3000)
    fleet.kill(1)
    swap(fleet.running.craft[1].data, tmp_path / "copy-1")
    fleet.start(1)
    fleet.wait_ready()
    until(lambda: Caller(fleet.running, 1).status().get("repeats"))
    assert Caller(fleet.running, 1).status()["measurements"] == 3000


@pytest.mark.long
def test_a_restored_craft_that_is_off_again_keeps_feed_from_exiting_0(feed, make_fleet, tmp_path):
    fleet, table = make_fleet(4), write_table(tmp_path / "a.csv", 1000)
    restart(fleet, tmp_path, shutil.copytree)
    finish(feed(table, fleet.folder, "--craft", "craft-002"))
    restart(fleet, tmp_path, swap)
    fleet.kill(2)
    summary = finish(feed(write_table(table, 1100), fleet.folder, "--patience", "8"), code=1)
    assert (summary["saved"], summary["waiting"]) == (100, 1000)
    assert "craft-002" in summary["stderr"]
    fleet.start(2)
    assert finish(feed(table, fleet.folder))["saved"] == 1000
    until(lambda: Caller(fleet.running).status()["measurements"] == 1100)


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


@pytest.mark.long
def test_a_file_that_has_grown_is_fed_while_a_craft_of_its_last_run_is_off(
    feed, make_fleet, tmp_path
):
    fleet, table = make_fleet(4), tmp_path / "a.csv"
    finish(feed(write_table(table, 20_000), fleet.folder))
    fleet.kill(2)
    assert finish(feed(write_table(table, 20_100), fleet.folder))["saved"] == 100


@pytest.mark.parametrize(("state", "field"), [("pending", "waiting"), ("unknown", "unknown")])
def test_after_a_restore_no_call_is_taken_for_saved_that_no_craft_can_tell_of(
    feed, tmp_path, state, field
):
    table = write_table(tmp_path / "a.csv", 600)
    with serving(Restored()) as craft:
        finish(feed(table, craft))
        finish(feed(write_table(table, 1000), craft))
        craft.restore(0)
        craft.ended["f1"] = state
        for _ in range(2):
            assert finish(feed(table, craft, "--patience", "2"), code=1)[field] == 400
        del craft.ended["f1"]
        finish(feed(table, craft), code=int(state == "unknown"))
    assert craft.rows() == list(range(T, T + (600 if state == "unknown" else 1000)))


def test_rows_of_a_lost_batch_that_two_files_bring_back_go_under_no_new_call(feed, tmp_path):
    with serving(Restored()) as craft:
        finish(feed(write_table(tmp_path / "a.csv", 200), craft))
        bodies = list(craft.folded)
        craft.restore(0)
        for rows in 100, 200:
            finish(feed(write_table(tmp_path / "a.csv", rows), craft))
    for body in *bodies, *craft.folded:
        body.pop("waited_s", None)
    assert ({call[0] for call in craft.calls}, craft.folded) == ({"f0"}, bodies)


@pytest.mark.parametrize("kept", [5, 4, 2])
def test_a_restore_is_noticed_that_took_only_batches_of_a_craft_that_is_off(feed, tmp_path, kept):
    table = write_table(tmp_path / "a.csv", 1000)
    with serving(Restored()) as craft:
        finish(feed(table, craft))
        change_ledger(tmp_path, "UPDATE batches SET craft = 'craft-9'")
        craft.restore(kept)
        craft.away = {"f0"}
        summary = finish(feed(table, craft, "--patience", "1"), code=int(kept < 5))
    assert summary["waiting"] == 1000 - 200 * kept
    assert ("craft-9" in summary["stderr"]) == (kept < 5)


def test_a_batch_that_the_fleet_shows_late_needs_no_answer_from_its_craft(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 400)
    with serving(Restored()) as craft:
        finish(feed(table, craft))
        craft.restore(1)
        craft.away = {"f0"}
        process = feed(table, craft)
        assert "in doubt" in process.stderr.readline()
        craft.held.add(("f0", 2))
        assert finish(process)["waiting"] == 0


@pytest.mark.long
def test_an_earlier_releases_batch_is_sent_again_only_from_a_file_that_has_it_whole(feed, tmp_path):
    table = tmp_path / "a.csv"
    with serving(Restored()) as craft:
        finish(feed(write_table(table, 1000), craft))
        change_ledger(tmp_path, "UPDATE batches SET token = NULL, columns = NULL, watch = NULL")
        craft.restore(2)
        assert finish(feed(write_table(table, 300), craft))["saved"] == 0
        assert "only a part" in finish(feed(write_table(table, 500), craft), code=1)["stderr"]
        assert finish(feed(write_table(table, 1000), craft))["saved"] == 600
        craft.away = {"f0"}
        assert finish(feed(write_table(table, 1100), craft))["saved"] == 100
    assert craft.rows() == list(range(T, T + 1100))
    assert [call[:2] for call in craft.calls[:3]] == [("f0", 3), ("f0", 4), ("f0", 5)]


def test_a_lost_batch_that_gave_up_its_old_call_is_not_forgotten(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 400)
    with serving(Restored()) as craft:
        finish(feed(table, craft))
        craft.restore(0)
        craft.ended["f0"], craft.can_save = "absent", False
        assert finish(feed(table, craft, "--patience", "1"), code=1)["waiting"] == 400
        craft.can_save = True
        finish(feed(table, craft))
    assert craft.rows() == list(range(T, T + 400))


@pytest.mark.long
def test_a_file_is_fed_to_a_restored_fleet_of_which_a_craft_stays_off(feed, make_fleet, tmp_path):
    fleet = make_fleet(4)
    restart(fleet, tmp_path, shutil.copytree)
    for number in range(4):
        fleet.kill(number)
    for number, craft in enumerate(fleet.running.craft[:3]):
        swap(craft.data, tmp_path / f"copy-{number}")
        fleet.start(number)
    table = write_table(tmp_path / "a.csv", 500)
    assert finish(feed(table, fleet.folder, "--patience", "50"))["saved"] == 500


@pytest.mark.long
def test_lost_batches_are_repeated_for_another_file_whose_hours_they_stated(feed, tmp_path):
    (table := tmp_path / "a.csv").write_text(HEADER + ais_rows(range(0, 1000, 10)))
    with serving(Restored()) as craft:
        finish(feed(table, craft))
        craft.restore(0)
        table.write_text(table.read_text().replace(",3670", ",3680"))
        finish(feed(table, craft))
    assert len(craft.rows()) == 1000
    assert vessels_at(craft) == 10


@pytest.mark.long
def test_discarded_rows_that_a_restore_took_come_back_off_the_map(feed, make_fleet, tmp_path):
    fleet, table = make_fleet(3), tmp_path / "a.csv"
    restart(fleet, tmp_path, shutil.copytree)
    finish(feed(write_table(table, 900), fleet.folder))
    names = [craft.name for craft in fleet.running.craft]
    subprocess.run([*WAKEMAP, "discard", fleet.folder, *names], check=True)
    restart(fleet, tmp_path, swap)
    subprocess.run([*WAKEMAP, "keys", fleet.folder], check=True)
    assert finish(feed(write_table(table, 1500), fleet.folder))["saved"] == 1500
    subprocess.run([*WAKEMAP, "settle", "--fleet", fleet.folder], check=True)
    patterns = Caller(fleet.running).get("/v1/patterns?period=all")[1]["patterns"]
    assert sum(pattern["measurements"] for pattern in patterns) == pytest.approx(600, abs=60)


@pytest.mark.long
def test_lost_batches_are_not_repeated_once_another_ledger_has_fed_their_rows(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 400)
    with serving(Restored()) as craft:
        finish(feed(table, craft))
        craft.restore(0)
        craft.covered = [0]
        assert "--as-new" in finish(feed(table, craft), code=1)["stderr"]
    assert not craft.rows()


@pytest.mark.long
def test_a_backlog_that_is_put_back_from_a_copy_counts_once(feed, make_fleet, tmp_path):
    """Its first copy was never sent, and its second was."""
    fleet, state = make_fleet(4), tmp_path / "wakemap"
    caller, to = Caller(fleet.running, 1), ("--craft", "craft-000")
    process, address = listening(feed, fleet.folder, *to)
    for count in 1, 2:
        broadcast([report(-count)], address)
        until(lambda count=count: caller.status()["measurements"] == count)
    fleet.kill(0)
    broadcast(map(report, range(5)), address)
    says(process, "Waiting")
    process.terminate()
    waiting = finish(process)["waiting"]
    shutil.copytree(state, tmp_path / "image")
    fleet.start(0)
    for turn in 0, 1:
        shutil.rmtree(state)
        shutil.copytree(tmp_path / "image", state)
        process, _ = listening(feed, fleet.folder, *to, address=address)
        broadcast([report(5 + turn)], address)
        until(lambda turn=turn: caller.status()["measurements"] >= 8 + turn)
        process.terminate()
        summary = finish(process)  # Rows that had a call are repeated under it, and count once.
        assert summary["saved"] + sum(summary["skipped"].values()) == waiting + 1
    assert caller.status()["measurements"] == 9
