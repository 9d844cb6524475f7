"""A backlog that is put back from a copy counts once, and none is set aside that was not sent."""

import asyncio
import json
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import tarfile
from contextlib import closing

import msgspec
import pytest
from calls import Caller, eventually
from calls import rows as some_rows
from client.scripted import ScriptedCraft, reply, serving
from feeder import old_ledgers
from feeder.feeding import broadcast, finish, listening, report, says, spooled
from readers.eight_rows import until
from readers.sentences import T

from wakemap.feeder.relay import IN_A_COPY
from wakemap.node.reading.turns import TICKET_HEADER, Turn, Turns
from wakemap.readers import read_file

pytestmark = pytest.mark.long


class Neighbour(ScriptedCraft):
    """It cannot tell of another craft's calls."""

    async def start(self):
        self.prefix = "o"
        return await super().start()

    async def _put(self, request):
        is_own = request.match_info["feed"] in self.feeds
        why = "this feed belongs to craft-000, which may count the batch; retry there"
        return await super()._put(request) if is_own else reply(503, state="pending", error=why)


def copy_while_it_runs(process, state, image):
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    shutil.copytree(state, image)
    process.send_signal(signal.SIGCONT)


def put_back(feed, craft, image, *options):
    """The summary of a feeder that inherits it, and hears nothing."""
    craft.news = {}
    process, _ = listening(feed, craft, "--state-dir", image, *options)
    until(lambda: craft.news)
    process.terminate()
    return finish(process)


@pytest.mark.parametrize("way", ["the same feed", "a new feed", "a stand-in"])
def test_a_copy_counts_once_though_its_feeder_ran_on_and_was_killed(feed, tmp_path, way):
    """At the copy, two batches are held up, so that two more rows are in none."""
    state, image = tmp_path / "wakemap", tmp_path / "image"
    with serving(ScriptedCraft()) as craft, serving(Neighbour()) as other:
        process, address = listening(feed, craft, "--api", other.api)
        broadcast([report(0)], address)
        until(lambda: craft.rows() and len(other.feeds) > 1)
        craft.chance = lambda: "refused"
        for rows in range(1, 5):
            broadcast([report(rows)], address)
            until(lambda rows=rows: craft.news["backlog"] == rows)
        copy_while_it_runs(process, state, image)
        if way == "a new feed":
            craft.script.append("absent")
        if way == "a stand-in":  # Or the feeder would keep trying it, for 15 s each time.
            craft.can_save = False
        else:
            craft.chance = lambda: "saved"
        until(lambda: len(craft.rows() + other.rows()) == 5)
        process.kill()
        craft.chance, craft.can_save = lambda: "saved", True
        assert put_back(feed, craft, image, "--api", other.api)["skipped"] == {IN_A_COPY: 4}
    assert sorted(craft.rows() + other.rows()) == list(range(T, T + 5))
    [aside] = image.glob("aside-*.csv")
    assert read_file(aside).reports.t.tolist() == list(range(T + 1, T + 5))


def test_a_backlog_that_began_while_no_craft_could_save_is_known_by_its_claim(feed, tmp_path):
    state, image = tmp_path / "wakemap", tmp_path / "image"
    with serving(ScriptedCraft()) as craft:
        for number in range(2):
            process, address = listening(feed, craft, address=old_ledgers.ADDRESS)
            broadcast([report(number)], address)
            says(process, "Waiting") if number else until(craft.rows)
            process.terminate()
            finish(process)
            craft.can_save = False
        shutil.copytree(state, image)
        craft.can_save = True
        assert put_back(feed, craft, state)["saved"] == 1
        assert put_back(feed, craft, image)["skipped"] == {IN_A_COPY: 1}
    assert craft.rows() == [T, T + 1]


def test_a_copy_from_before_any_craft_could_save_is_set_aside(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        craft.can_save = False
        process, address = listening(feed, craft)
        broadcast([report(0)], address)
        says(process, "Waiting")
        process.kill()
        process.wait()
        shutil.copytree(tmp_path / "wakemap", tmp_path / "image")
        craft.can_save = True
        assert put_back(feed, craft, tmp_path / "wakemap")["saved"] == 1
        assert put_back(feed, craft, tmp_path / "image")["skipped"] == {IN_A_COPY: 1}
    assert craft.rows() == [T]


class TakingTurns(ScriptedCraft):
    async def start(self):
        self.turns, self.delayed, self.lets_go = Turns(), [], asyncio.Event()
        self.delays = lambda feed, number, batch: False
        """Picks one call, which the network holds until it `lets_go`."""
        return await super().start()

    async def _covered(self, request):
        if not (turn := msgspec.msgpack.decode(await request.read()).get("turn")):
            return await super()._covered(request)
        ticket = self.turns.take(msgspec.convert(turn, Turn))
        return reply(200, busy=not ticket, ticket=ticket)

    async def _put(self, request):
        batch, call = msgspec.msgpack.decode(await request.read()), request.match_info
        if batch and not self.delayed and self.delays(call["feed"], int(call["number"]), batch):
            self.delayed.append(asyncio.current_task())
            await self.lets_go.wait()
        if (ticket := request.headers.get(TICKET_HEADER)) and not self.turns.of(ticket):
            return self._answer("refused")
        return await super()._put(request)

    async def let_go(self):
        self.lets_go.set()
        await asyncio.sleep(0)


def held_up(feed, craft):
    """A feeder that has saved one row, and has four more that its craft refuses."""
    process, address = listening(feed, craft)
    broadcast([report(0)], address)
    until(craft.rows)
    craft.chance = lambda: "refused"
    for rows in range(1, 5):
        broadcast([report(rows)], address)
        until(lambda rows=rows: craft.news["backlog"] == rows)
    return process


def race(craft, *feeders):
    for process in feeders:
        next(line for line in process.stderr if "Waiting" in line or "Another feeder" in line)
    craft.chance = lambda: "saved"
    for process in feeders:
        process.terminate()
        finish(process)


def test_two_heirs_of_one_backlog_that_both_ask_before_either_claims_send_it_once(feed, tmp_path):
    with serving(TakingTurns()) as craft:
        (process := held_up(feed, craft)).kill()
        process.wait()
        folders = tmp_path / "wakemap", shutil.copytree(tmp_path / "wakemap", tmp_path / "clone")
        race(craft, *(listening(feed, craft, "--state-dir", folder)[0] for folder in folders))
        later = [put_back(feed, craft, folder)["skipped"] for folder in folders]
    assert craft.rows() == list(range(T, T + 5))
    assert sorted(later, key=len) == [{}, {IN_A_COPY: 4}]


def test_a_clone_of_a_feeder_that_runs_on_and_is_held_up_sends_nothing_twice(feed, tmp_path):
    with serving(TakingTurns()) as craft:
        copy_while_it_runs(
            process := held_up(feed, craft), tmp_path / "wakemap", tmp_path / "clone"
        )
        race(craft, process, listening(feed, craft, "--state-dir", tmp_path / "clone")[0])
    assert craft.rows() == list(range(T, T + 5))


@pytest.mark.parametrize("has_a_claim_in_doubt", [False, True])
def test_a_feeder_that_its_clone_has_overtaken_sets_its_backlog_aside_and_goes_on(
    feed, tmp_path, has_a_claim_in_doubt
):
    """It is paused while its craft restarts, and so forgets whose turn it is."""
    with serving(TakingTurns()) as craft:
        process = held_up(feed, craft)
        copy_while_it_runs(process, tmp_path / "wakemap", tmp_path / "clone")
        if has_a_claim_in_doubt:
            craft.ended |= {craft.calls[0][0]: "absent"}
            craft.chance = lambda: "cut-early" if craft.calls[-1][2] is None else "refused"
            until(lambda: any(first_t is None for *_, first_t in craft.calls))
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        craft.turns, craft.chance = Turns(), lambda: "saved"
        clone, _ = listening(feed, craft, "--state-dir", tmp_path / "clone")
        until(lambda: len(craft.rows()) == 5)
        clone.terminate()
        finish(clone)
        craft.turns = Turns()
        process.send_signal(signal.SIGCONT)
        says(process, "is a copy")
        broadcast([report(5)], ("127.0.0.1", int(process.args[4].rpartition(":")[2])))
        until(lambda: T + 5 in craft.rows())
        process.terminate()
        assert finish(process)["skipped"] == {IN_A_COPY: 4}
    assert craft.rows() == list(range(T, T + 6))


def overtake(feed, craft, process, state, folder):
    """The clone sends all five rows while that feeder is paused, with one call on its way.
    Returns what that feeder sets aside, which may lack the rows of a call that both repeat."""
    until(lambda: craft.delayed)
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    craft.turns = Turns()
    clone, _ = listening(feed, craft, "--state-dir", folder)
    until(lambda: len(craft.rows()) == 5)
    clone.terminate()
    finish(clone)
    craft.turns = Turns()
    craft.run(craft.let_go())
    process.send_signal(signal.SIGCONT)
    until(lambda: len(craft.rows()) > 5 or [*state.glob("aside-*.csv")])
    process.terminate()
    finish(process)
    return [t for path in state.glob("aside-*.csv") for t in read_file(path).reports.t]


def test_a_batch_that_arrives_after_a_clone_has_sent_its_rows_is_not_counted(feed, tmp_path):
    with serving(TakingTurns()) as craft:
        process = held_up(feed, craft)
        copy_while_it_runs(process, tmp_path / "wakemap", tmp_path / "clone")
        tried = {call[:2] for call in craft.calls}
        craft.delays = lambda feed, number, _: (feed, number) not in tried
        craft.chance = lambda: "saved"
        aside = overtake(feed, craft, process, tmp_path / "wakemap", tmp_path / "clone")
    assert craft.rows() == list(range(T, T + 5)) and aside[-2:] == [T + 3, T + 4]


def test_an_heir_whose_claim_arrives_after_another_heirs_sends_nothing(feed, tmp_path):
    """Both make the same call, and the craft answers both that it is saved."""
    with serving(TakingTurns()) as craft:
        (process := held_up(feed, craft)).kill()
        process.wait()
        folders = [shutil.copytree(tmp_path / "wakemap", tmp_path / name) for name in "ab"]
        craft.turns, craft.chance = Turns(), lambda: "saved"
        craft.delays = lambda _, number, batch: not batch["t"]
        process, _ = listening(feed, craft, "--state-dir", folders[0])
        aside = overtake(feed, craft, process, *folders)
    assert craft.rows() == list(range(T, T + 5)) and aside[-2:] == [T + 3, T + 4]


def with_a_claim_held_up(feed, craft, tmp_path):
    """Its feed has ended, and the network holds the claim that goes before the next."""
    process = held_up(feed, craft)
    copy_while_it_runs(process, tmp_path / "wakemap", tmp_path / "clone")
    craft.delays = lambda _, number, batch: not batch["t"]
    craft.ended |= {craft.calls[0][0]: "absent"}
    craft.chance = lambda: "saved"
    until(lambda: craft.delayed)
    return process


def test_a_copy_counts_once_though_a_claim_never_arrived(feed, tmp_path):
    """The original repeats its claim after 30 s, and only then sends the rows."""
    with serving(TakingTurns()) as craft:
        process = with_a_claim_held_up(feed, craft, tmp_path)
        until(lambda: len(craft.rows()) == 5)
        process.kill()
        craft.turns = Turns()
        assert put_back(feed, craft, tmp_path / "clone")["skipped"] == {IN_A_COPY: 4}
    assert craft.rows() == list(range(T, T + 5))


def test_so_does_a_copy_that_was_made_while_the_claim_was_on_its_way(feed, tmp_path):
    with serving(TakingTurns()) as craft:
        process = with_a_claim_held_up(feed, craft, tmp_path)
        copy_while_it_runs(process, tmp_path / "wakemap", tmp_path / "image")
        craft.run(craft.let_go())
        until(lambda: len(craft.rows()) == 5)
        process.kill()
        craft.turns = Turns()
        assert put_back(feed, craft, tmp_path / "image")["skipped"] == {IN_A_COPY: 4}
    assert craft.rows() == list(range(T, T + 5))


def test_rows_go_to_a_stand_in_while_their_craft_saves_no_claim(feed):
    with serving(ScriptedCraft()) as craft, serving(Neighbour()) as other:
        process, address = listening(feed, craft, "--api", other.api)
        broadcast([report(0)], address)
        until(lambda: craft.rows() and len(other.feeds) > 1)
        craft.ended |= {craft.calls[0][0]: "absent"}
        craft.chance = lambda: "cut-early"
        broadcast([report(1)], address)
        until(other.rows)
        process.kill()
    assert (craft.rows(), other.rows()) == ([T], [T + 1])


def test_fresh_rows_go_to_a_craft_that_has_taken_over_the_address_of_their_own(feed):
    with serving(Neighbour()) as craft:
        process, address = listening(feed, craft)
        broadcast([report(0)], address)
        until(lambda: craft.rows() and not craft.news["backlog"])
        craft.replace()
        broadcast([report(1)], address)  # It is in doubt until its craft is retired.
        says(process, "Waiting")
        broadcast([report(2)], address)
        says(process, "waits on disk")
        broadcast([report(3)], address)
        until(lambda: T + 3 in craft.rows())
        process.kill()


def test_a_copy_counts_once_though_an_heir_was_given_only_a_craft_that_it_does_not_name(
    feed, tmp_path
):
    state, image = tmp_path / "wakemap", tmp_path / "image"
    with serving(ScriptedCraft()) as craft, serving(Neighbour()) as other:
        (process := held_up(feed, craft)).terminate()
        finish(process)
        shutil.copytree(state, image)
        craft.run(craft.stop())
        put_back(feed, other, state)
        craft.chance = lambda: "saved"
        craft.run(craft.start())
        assert put_back(feed, craft, image)["saved"] == 4
    assert sorted(craft.rows() + other.rows()) == list(range(T, T + 5))


def test_a_running_feeders_rows_wait_for_their_craft_while_fresh_ones_go_on(feed, tmp_path):
    """The stand-in could not save until that craft was off."""
    with serving(ScriptedCraft()) as craft, serving(Neighbour()) as other:
        other.can_save = False
        process, address = listening(feed, craft, "--api", other.api)
        broadcast([report(0)], address)
        until(lambda: craft.rows() and not craft.news["backlog"])
        craft.run(craft.stop())
        broadcast([report(1)], address)
        says(process, "Waiting")
        other.can_save = True
        assert craft.api in says(process, "waits on disk")
        broadcast([report(2)], address)
        until(other.rows)
        process.terminate()
        finish(process)
        assert other.rows() == [T + 2]
        craft.run(craft.start())
        put_back(feed, craft, tmp_path / "wakemap", "--api", other.api)
    assert craft.rows() == [T, T + 1]


def test_a_stand_in_that_starts_late_takes_all_rows_once_their_craft_is_off(feed):
    with serving(ScriptedCraft()) as craft, serving(Neighbour()) as other:
        other.can_save = False
        process, address = listening(feed, craft, "--api", other.api)
        broadcast([report(0)], address)
        until(craft.rows)
        other.can_save = True
        until(lambda: len(craft.folded) > 1 and any(t is None for *_, t in craft.calls[1:]))
        until(lambda: len(other.feeds) > 1 and not craft.news["backlog"])
        craft.chance = lambda: "cut-early"
        broadcast([report(1)], address)
        says(process, "Waiting")
        craft.run(craft.stop())
        broadcast([report(2)], address)
        until(lambda: T + 2 in other.rows())
        process.kill()


def test_a_craft_refuses_a_batch_once_another_feeder_has_had_its_turn(make_fleet):
    fleet = make_fleet(3)
    craft = Caller(fleet.running)

    def take(feeder):
        turn = {"feeder": feeder, "least": [-1, 7, 0], "most": [-1, 7, 0], "seconds": 0}
        asked = {"t": [], "x": [], "y": [], "sources": [], "turn": turn}
        return eventually(lambda: craft.write("POST", "/v1/covered", asked)[1].get("ticket"))

    def put(ticket):
        path = f"/v1/feeds/{craft.feed()}/batches/1"
        return craft.write("PUT", path, some_rows(), {TICKET_HEADER: ticket})[1]["state"]

    assert (first := take("original")) == take("original") and put(first) == "saved"
    assert put(second := take("clone")) == "saved" and put(first) == "refused"
    assert (third := take("original")) != first and put(second) == put(first) == "refused"
    fleet.kill(0)
    fleet.start(0)
    assert put(third) == "refused" and craft.status()["measurements"] == 6


def test_a_lapsed_turn_is_not_given_away_while_a_call_under_it_may_yet_be_counted():
    turns, is_pending = Turns(), True
    original, clone = (Turn(name, (-1, 7, 0), (-1, 7, 0), 0) for name in "ab")
    held = turns.of(turns.take(original))
    held.unanswered = 1
    assert not turns.take(clone)
    held.unanswered, held.pending["call"] = 0, lambda: is_pending
    assert not turns.take(clone)
    is_pending = False
    assert turns.take(clone) and not turns.of(held.ticket)


def test_no_backlog_is_set_aside_for_the_calls_of_another_that_its_feeder_carried(feed, tmp_path):
    """Each run is killed with a row unsent, and the next saves one call and no more."""
    with serving(ScriptedCraft(chance=lambda: "refused")) as craft:
        for number in range(3):
            craft.script.append("saved")
            process, address = listening(feed, craft, address=old_ledgers.ADDRESS)
            broadcast([report(2 * number)], address)
            until(lambda: not craft.script)
            broadcast([report(2 * number + 1)], address)
            says(process, "Waiting")
            process.kill()
            process.wait()
        craft.chance = lambda: "saved"
        assert not put_back(feed, craft, tmp_path / "wakemap")["skipped"]
    assert craft.rows() == list(range(T, T + 6))


@pytest.mark.parametrize("ending", ["stopped", "killed"])
@pytest.mark.parametrize("was_sent", [True, False])
def test_a_seal_of_0_8_0_is_asked_about(feed, tmp_path, ending, was_sent):
    with tarfile.open(old_ledgers.FOLDER / "live-0.8.0.tar.xz") as packed:
        packed.extractall(tmp_path, filter="data")
    feeds = json.loads((tmp_path / "craft.json").read_text())["feeds"]

    class Sealed(ScriptedCraft):
        async def _put(self, request):
            """Only the very call that set a seal is counted."""
            feed, number = request.match_info["feed"], int(request.match_info["number"])
            if await request.read() == b"\x80":
                return self._answer("saved" if was_sent and feeds[feed] == number else "invalid")
            return await super()._put(request)

    with serving(Sealed()) as craft:
        craft.feeds = dict.fromkeys(feeds, 0)
        summary = put_back(feed, craft, tmp_path / ending)
    assert summary["skipped"].get(IN_A_COPY, 0) == 5 * was_sent == 5 - len(craft.rows())


@pytest.fixture
def left(feed, make_fleet, tmp_path):
    """Two rows are saved at craft-000, and five wait when that and its feeder are killed."""
    fleet = make_fleet(4)

    def count():
        return Caller(fleet.running, 1).status()["measurements"]

    process, address = listening(feed, fleet.folder, "--craft", "craft-000")
    for rows in 1, 2:
        broadcast([report(-rows)], address)
        until(lambda rows=rows: count() == rows)
    fleet.kill(0)
    broadcast(map(report, range(5)), address)
    says(process, "Waiting")
    process.kill()
    process.wait()
    return fleet, count


@pytest.mark.parametrize("is_off", [False, True])
def test_a_killed_feeders_copy_counts_once_though_its_craft_is_off(left, feed, tmp_path, is_off):
    (fleet, count), state, image = left, tmp_path / "wakemap", tmp_path / "image"

    def restore():
        shutil.rmtree(state)
        shutil.copytree(image, state)
        return listening(feed, fleet.folder, "--craft", "craft-001")

    shutil.copytree(state, image)
    fleet.start(0)
    heir, _ = listening(feed, fleet.folder, "--craft", "craft-000")
    until(lambda: count() == 7)
    heir.terminate()
    assert finish(heir)["waiting"] == 0
    if is_off:
        fleet.kill(0)
        process, address = restore()
        says(process, "until craft-000 answers")
        broadcast([report(5, lon=-4.1)], address)
        until(lambda: count() >= 8)
        process.terminate()
        assert finish(process)["saved"] == 1
        fleet.start(0)
        fleet.wait_ready()
    process, address = restore()
    broadcast([report(6, lon=-3.9)], address)
    until(lambda: count() >= 8 + is_off)
    process.terminate()
    summary = finish(process)
    assert summary["waiting"] == 0 and not [*state.glob("live-*.sqlite")]
    assert count() == 8 + is_off


@pytest.mark.parametrize("change", ["chmod", "restored"])
def test_while_its_craft_is_off_a_backlog_waits_and_says_why(feed, tmp_path, change):
    state = tmp_path / "wakemap"
    with serving(ScriptedCraft()) as craft, serving(Neighbour()) as other:
        process, address = listening(feed, craft)
        broadcast([report(0)], address)
        until(craft.rows)
        craft.run(craft.stop())
        broadcast(map(report, range(1, 5)), address)
        says(process, "Waiting")
        process.terminate()
        waiting = finish(process)["waiting"]
        if change == "chmod":
            subprocess.run(["chmod", "-R", "g+rwX", state], check=True)
        else:
            (state / "restored").touch()
        summary = put_back(feed, other, state)
        craft.run(craft.start())
    assert waiting == 4
    assert ("is a copy" in str(summary["warnings"])) == (change == "restored")
    assert ("waits on disk" in str(summary["warnings"])) == (change == "chmod")
    assert not other.rows()


def test_a_backlog_goes_out_when_its_craft_is_retired_and_its_copy_does_not(left, feed, tmp_path):
    (fleet, count), image = left, shutil.copytree(tmp_path / "wakemap", tmp_path / "image")
    heir, address = listening(feed, fleet.folder, "--craft", "craft-001")
    assert "craft-000" in says(heir, "waits on disk")
    broadcast([report(5, lon=-4.1)], address)
    until(lambda: count() == 3)
    retire = [sys.executable, "-m", "wakemap", "retire", fleet.folder, "craft-000"]
    subprocess.run(retire, check=True)
    until(lambda: count() == 8)
    heir.terminate()
    finish(heir)
    copy, _ = listening(feed, fleet.folder, "--craft", "craft-001", "--state-dir", image)
    says(copy, "not sent again")
    assert count() == 8


def test_a_retired_crafts_claim_is_made_at_another(feed, make_fleet, tmp_path):
    """The rows are heard while their craft is off, so they are in no call yet."""
    fleet, state = make_fleet(4), tmp_path / "wakemap"
    caller = Caller(fleet.running, 1)
    for number in range(2):
        process, address = listening(
            feed, fleet.folder, "--craft", "craft-000", address=old_ledgers.ADDRESS
        )
        broadcast([report(number)], address)
        until(
            lambda number=number: spooled(tmp_path) if number else caller.status()["measurements"]
        )
        process.terminate()
        finish(process)
        if not number:
            fleet.kill(0)
    subprocess.run(
        [sys.executable, "-m", "wakemap", "retire", fleet.folder, "craft-000"], check=True
    )
    [backlog] = state.glob("live-*.sqlite")
    with closing(sqlite3.connect(backlog)) as db:
        [label] = db.execute("SELECT label FROM label").fetchone()
    _, name, number = json.loads(label)["claims"]["craft-000"]
    listening(feed, fleet.folder, "--craft", "craft-001")
    until(lambda: caller.status()["measurements"] == 2)
    assert caller.write("PUT", f"/v1/feeds/{name}/batches/{number}", {})[1]["state"] == "saved"
