"""A row that `feed` has read leaves its disk only once its fate is known."""

import asyncio
import select
import socket
import sqlite3
import subprocess
import time
from contextlib import ExitStack, closing

import msgspec
import pytest
from calls import Caller
from client.scripted import ScriptedCraft, reply, serving
from feeder.feeding import (
    broadcast,
    finish,
    listening,
    owner_of_all,
    report,
    says,
    spooled,
    write_table,
)
from readers.eight_rows import WAKEMAP, until
from readers.sentences import T, framed, vdm

from wakemap.area import Area
from wakemap.feeder.ages import stamp
from wakemap.feeder.backlog import Backlog, Entry, Label
from wakemap.feeder.parcel import Parcel
from wakemap.readers import live
from wakemap.readers.files import FileOptions


def counted(*craft):
    return sorted(round(t) - T for one in craft for t in one.rows())


@pytest.mark.long
@pytest.mark.parametrize("fault", ["replaced", "restored"])
def test_a_live_feed_goes_on_at_a_craft_that_no_longer_knows_its_feed(feed, fault):
    with serving(ScriptedCraft()) as craft:
        process, address = listening(feed, craft)
        for i in range(4):
            broadcast([report(i)], address)
            until(lambda i=i: counted(craft) == list(range(i + 1)))
            if i == 1:
                craft.replace() if fault == "replaced" else craft.feeds.update(f0=0)
        process.terminate()
        assert finish(process)["saved"] == 4


def test_batches_are_cut_to_what_the_craft_takes(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        craft.max_rows = 30
        assert finish(feed(write_table(tmp_path / "a.csv", 450), craft))["saved"] == 450
    assert counted(craft) == list(range(450))


def test_a_row_that_the_craft_rejects_takes_no_other_with_it(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        craft.chance = lambda: "invalid" if craft.calls[-1][2] == T else "saved"
        summary = finish(feed(write_table(tmp_path / "a.csv", 300), craft), code=1)
    assert (summary["invalid"], counted(craft)) == (1, list(range(1, 300)))


@pytest.mark.long
@pytest.mark.parametrize(("verdict", "unknown"), [("absent", 0), ("unknown", 200)])
def test_a_neighbour_takes_a_sunk_crafts_share_and_says_what_became_of_its_last_call(
    feed, tmp_path, verdict, unknown
):
    with serving(ScriptedCraft(["stall-lost"])) as sunk, serving(ScriptedCraft()) as well:
        sunk.chance, well.prefix, well.foreign = lambda: "refused", "w", verdict
        process = feed(write_table(tmp_path / "a.csv", 2000), sunk, "--api", well.api)
        summary = finish(process, code=int(bool(unknown)))
    assert (summary["unknown"], summary["waiting"]) == (unknown, 0)
    assert len(set(counted(well))) == len(counted(well)) == 2000 - unknown


@pytest.mark.long
@pytest.mark.parametrize("met", [True, False])
def test_a_backlog_goes_out_whatever_source_and_craft_the_next_run_names(feed, met):
    with serving(ScriptedCraft()) as craft, serving(ScriptedCraft()) as neighbour:
        craft.can_save = False
        if not met:
            craft.run(craft.stop())
        process, address = listening(feed, craft)
        broadcast(map(report, range(5)), address)
        says(process, "Waiting")
        process.kill()
        process.wait()
        listening(feed, neighbour, address=None if met else address)
        until(lambda: counted(neighbour) == list(range(5)))


def test_another_fleets_backlog_stays_where_it_is():
    ours = Label("udp://:1", frozenset({"http://a"}), "ours")
    assert not ours.inherits(Label("udp://:1", frozenset({"http://a"}), "theirs"))
    assert not ours.inherits(Label("udp://:2", frozenset({"http://b"})))
    assert not Label("-", ours.apis, "ours").inherits(Label("-", frozenset({"http://b"})))
    assert not ours.inherits(Label("udp://:1", frozenset({"http://b"}), met="theirs"))
    assert ours.inherits(Label("udp://:2", frozenset({"http://b"}), met="ours"))


def test_a_live_feed_saves_while_a_files_feed_is_paused_in_a_commit(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        finish(feed(write_table(tmp_path / "a.csv", 1, first=9), craft))
        with closing(sqlite3.connect(tmp_path / "wakemap/feed-scripted.sqlite")) as paused:
            paused.execute("BEGIN IMMEDIATE")
            _, address = listening(feed, craft)
            broadcast([report(0)], address)
            until(lambda: counted(craft) == [0, 9])


def test_a_source_without_reports_says_what_it_gives():
    source = live.LiveSource("udp://:10110", FileOptions(), (), False, quiet_s=0)
    assert ("silent" in source.silence, source.has_heard) == (True, False)
    source.datagram_received(b"!AIVDM,1,1,,A,1*00\n", ("127.0.0.1", 1))
    assert ("damaged line" in source.silence, source.has_heard) == (True, True)


@pytest.mark.long
@pytest.mark.parametrize("fault", ["craft", "key"])
@pytest.mark.parametrize("is_file", [True, False])
def test_a_feed_waits_at_its_start_too(feed, tmp_path, fault, is_file):
    (key := tmp_path / "sensor.key").write_text("old" if fault == "key" else "key")
    with serving(ScriptedCraft()) as craft:
        if fault == "craft":
            craft.run(craft.stop())
        if is_file:
            process = feed(write_table(tmp_path / "a.csv", 1), craft, "--key-file", key)
        else:
            process, address = listening(feed, craft, "--key-file", key)
            broadcast([report(0)], address)
        says(process, "Waiting")
        craft.run(craft.start()) if fault == "craft" else key.write_text("key")
        until(lambda: counted(craft) == [0])


def test_a_second_feed_is_known_however_it_spells_the_source(feed):
    with socket.create_server(("127.0.0.1", 0)) as receiver, serving(ScriptedCraft()) as craft:
        _, (_, port) = listening(feed, craft)
        assert "lose its rows" in finish(feed(f"udp://:{port}", craft, "--dry-run"), 1)["stderr"]
        assert "Reading" in feed(f"udp://127.0.0.2:{port}", craft).stderr.readline()
        port = receiver.getsockname()[1]
        assert "Reading" in feed(f"tcp://127.0.0.1:{port}", craft).stderr.readline()
        assert "count twice" in finish(feed(f"tcp://localhost:{port}", craft), 1)["stderr"]


def target(number):
    return framed(f"RATTM,{number:02d},1.0,{number}0.0,T,10.0,90.0,T,,,N,,T,,,A").encode() + b"\n"


def test_a_radar_that_two_feeds_read_for_different_craft_counts_once(feed):
    with (
        socket.create_server(("127.0.0.1", 0)) as radar,
        serving(ScriptedCraft()) as one,
        serving(ScriptedCraft()) as other,
    ):
        url = "tcp://{}:{}".format(*radar.getsockname())
        feeds = [feed(url, craft, "--radar-at", "-4,53.8") for craft in (one, other)]
        with radar.accept()[0] as first, radar.accept()[0] as second:
            for line in first, second:
                line.sendall(target(1) + report(0) + b"\n")
            until(lambda: T in one.rows() and T in other.rows())
            for process in feeds:
                process.terminate()
            assert sum(finish(process)["saved"] for process in feeds) == 3


def test_a_radar_counts_once_though_its_two_feeds_have_other_keys_and_a_craft_is_away(
    feed, tmp_path
):
    (key := tmp_path / "new.key").write_text("new")
    with (
        socket.create_server(("127.0.0.1", 0)) as radar,
        serving(ScriptedCraft()) as one,
        serving(ScriptedCraft()) as other,
    ):
        url, other.key = "tcp://{}:{}".format(*radar.getsockname()), "new"
        feed(url, one, "--radar-at", "-4,53.8")
        with radar.accept()[0] as first:
            until(lambda: one.news)
            first.sendall(target(1))
            until(one.rows)
            for is_up in True, False:
                second = feed(url, other, "--radar-at", "-4,53.8", "--key-file", key)
                with radar.accept()[0] as line:
                    until(lambda: other.news)
                    line.sendall(target(1))
                    says(second, "Another `wakemap feed` sends")
                    second.terminate()
                    assert finish(second)["waiting"] == 0
                other.run(other.stop() if is_up else other.start())
    assert not other.rows()


@pytest.mark.long
@pytest.mark.parametrize("away", [1, 2])
@pytest.mark.parametrize("fleets", [1, 2])
def test_a_radar_counts_once_in_each_fleet_though_its_feeds_had_not_met_theirs(
    feed, tmp_path, fleets, away
):
    (key := tmp_path / "new.key").write_text("new")
    with (
        socket.create_server(("127.0.0.1", 0)) as radar,
        serving(ScriptedCraft()) as one,
        serving(ScriptedCraft()) as other,
        ExitStack() as lines,
    ):
        url, other.key = "tcp://{}:{}".format(*radar.getsockname()), "new"
        other.fleet, feeds = other.fleet * fleets, []
        for craft in (one, other)[-away:]:
            craft.run(craft.stop())
        for craft, options in (one, []), (other, ["--key-file", key]):
            feeds.append(feed(url, craft, "--radar-at", "-4,53.8", *options))
            line = lines.enter_context(radar.accept()[0])
            until(lambda: away == 2 or one.news)
            line.sendall(target(1) + report(len(feeds)) + b"\n")
            until(lambda: away == 2 or len(one.rows()) == 2)
            until(lambda: spooled(tmp_path) + len(one.rows()) >= len(feeds) + 1)
        for craft in (one, other)[-away:]:
            craft.run(craft.start())
            until(craft.rows)
        for process in feeds:
            process.terminate()
        assert [finish(process)["saved"] for process in feeds] == [2, fleets]


@pytest.mark.parametrize("key", ["key", "new"])
def test_a_feed_skips_only_the_radars_that_another_sends(key):
    async def check():
        url = f"udp://239.192.0.{7 + (key == 'new')}:10177"
        one, other = (
            live.LiveSource(url, FileOptions(radar_at=(-4, 53.8)), ["10.0.0.0/8"], False)
            for _ in "ab"
        )
        async with (
            one.receiving(["http://127.0.0.1:1"], "key"),
            other.receiving(["http://127.0.0.1:2"], key),
        ):
            one.fleet = other.fleet = "a" * (key == "new")
            for source, host in (one, "10.0.0.2"), (other, "10.0.0.3"), (other, "10.0.0.2"):
                source.datagram_received(target(int(host[-1])), (host, 1))
            assert [len(source.take()) for source in (one, other)] == [1, 1]
            for one.fleet, other.fleet in "aa", "ab":
                for source in one, other:
                    source.datagram_received(target(ord(other.fleet) - 90), ("10.0.0.2", 1))
                assert len(one.take()) == 1
                assert len(other.take()) == ((key, other.fleet) == ("new", "b"))

    asyncio.run(check())


def test_two_radars_of_one_craft_do_not_share_tracks(feed):
    with serving(ScriptedCraft()) as craft:
        for _ in range(2):
            broadcast([target(1)], listening(feed, craft, "--radar-at", "-4,53.8")[1])
        until(lambda: len(craft.rows()) == 2)
    assert len(set(craft.rows("track"))) == 2


@pytest.mark.long
def test_ais_is_saved_at_a_craft_that_lost_its_disk_while_another_is_off(feed, make_fleet):
    fleet = make_fleet(5)
    for craft in 4, 1:
        fleet.kill(craft)
    subprocess.run(["find", fleet.running.craft[1].data, "-mindepth", "1", "-delete"], check=True)
    fleet.start(1)
    _, address = listening(feed, fleet.folder, "--craft", "craft-001")
    broadcast(map(report, range(5)), address)
    until(lambda: Caller(fleet.running).status()["measurements"] == 5)


@pytest.mark.long
def test_a_live_feed_saves_every_sector_after_its_first_craft_is_retired(feed, make_fleet):
    fleet = make_fleet(4)
    caller, (process, address) = Caller(fleet.running, 3), listening(feed, fleet.folder)
    places = [{"lon": -4 + x, "lat": 53.8 + y} for x in (-0.2, 0.2) for y in (-0.1, 0.1)]
    broadcast([report(i, **place) for i, place in enumerate(places)], address)
    until(lambda: caller.status()["measurements"] == 4)
    subprocess.run([*WAKEMAP, "retire", fleet.folder, "craft-000"], check=True)
    broadcast([report(4 + i, **place) for i, place in enumerate(places)], address)
    until(lambda: caller.status()["measurements"] == 8)
    process.terminate()
    assert finish(process)["saved"] == 8


def test_a_damaged_backlog_is_named_and_stops_no_feed(feed, tmp_path):
    (tmp_path / "wakemap").mkdir()
    (tmp_path / "wakemap/live-0.sqlite").write_bytes(b"noise" * 1000)
    with serving(ScriptedCraft()) as craft:
        process, address = listening(feed, craft)
        broadcast([report(0)], address)
        assert "live-0.sqlite cannot be read" in process.stderr.readline()
        until(lambda: counted(craft) == [0])


def test_a_stream_without_line_ends_loses_no_sentence(feed):
    data = b"".join(map(report, range(100))) + b"\n"
    with socket.create_server(("127.0.0.1", 0)) as receiver, serving(ScriptedCraft()) as craft:
        feed("tcp://{}:{}".format(*receiver.getsockname()), craft)
        with receiver.accept()[0] as line:
            for start in range(0, len(data), 1500):
                line.sendall(data[start : start + 1500])
                time.sleep(0.1)
            until(lambda: counted(craft) == list(range(100)))


def test_a_new_fleet_at_the_same_addresses_gets_only_what_was_heard_for_it(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        label = Label("udp://127.0.0.1:10119", frozenset({craft.api}), "old")
        with closing(Backlog.new(tmp_path / "wakemap", label)) as backlog:
            backlog.spool(Entry(stamp(), [(T + 9, -4.0, 53.8, 1.0, 0.0, 7, 0)]))
        process, address = listening(feed, craft, address=("127.0.0.1", 10119))
        broadcast([report(0)], address)
        process.terminate()
        assert (finish(process)["saved"], counted(craft)) == (1, [0])
    assert list(tmp_path.glob("wakemap/live-*.sqlite")) == [backlog.path]


def test_a_batch_says_how_long_a_live_feed_has_held_its_rows_and_a_files_does_not(feed, tmp_path):
    with serving(ScriptedCraft(chance=lambda: "refused")) as craft:
        _, address = listening(feed, craft)
        began_s = time.monotonic()
        broadcast([report(0)], address)
        until(lambda: craft.calls)
        time.sleep(3)
        craft.chance = lambda: "saved"
        until(lambda: craft.folded)
        live = craft.folded[0]
        assert 3 <= live["watch"]["age_s"] <= live["age_s"][0] <= time.monotonic() - began_s
        finish(feed(write_table(tmp_path / "a.csv", 9), craft))
    filed = [its for its in craft.folded if its["watch"]["source"].startswith("file")]
    assert filed and not any("age_s" in {*its, *its["watch"]} for its in filed)


@pytest.mark.long
@pytest.mark.parametrize("ending", ["stops", "is killed, and the owner is gone"])
def test_reports_in_anothers_water_are_kept_on_disk_until_they_are_left_to_it(feed, ending):
    with serving(ScriptedCraft()) as craft:
        owner_of_all(craft)
        process, address = listening(feed, craft)
        broadcast([report(0), report(1, lon=-4.1)], address)
        until(lambda: counted(craft) == [1])
        for _ in range(3):
            craft.news = {}
            until(lambda: craft.news)
        if ending == "stops":
            process.terminate()
            assert finish(process)["skipped"] == {"in water that another feed owns": 1}
            assert counted(craft) == [1]
        else:
            process.kill()
            process.wait()
            craft.owners = list
            process, _ = listening(feed, craft, address=address)
            time.sleep(2)
            process.terminate()
            assert (finish(process)["waiting"], counted(craft)) == (0, [0, 1])


class SlowCraft(ScriptedCraft):
    at_once = most_at_once = 0

    async def _open(self, request):
        self.feeds["f0"] = 0
        return reply(201, feed="f0", window=32)

    async def _put(self, request):
        self.at_once += 1
        self.most_at_once = max(self.most_at_once, self.at_once)
        response = await super()._put(request)
        await asyncio.sleep(3)
        self.at_once -= 1
        return response


@pytest.mark.long
def test_a_feed_keeps_up_with_slow_saves_by_full_batches_that_overlap(feed):
    with serving(SlowCraft()) as craft:
        _, address = listening(feed, craft)
        for sent in range(0, 3000, 100):
            lines = (vdm(mmsi=367000000 + sent + vessel, speed=0).encode() for vessel in range(100))
            broadcast(lines, address)
            time.sleep(0.5)
        until(lambda: len(craft.rows()) == 3000)
    assert craft.most_at_once > 2
    assert len(craft.folded) < 30


def test_a_spool_that_a_power_cut_brings_back_is_not_heard_again(tmp_path):
    """Its log is torn anywhere after the last sync."""
    row, found = (T, -4.0, 53.8, 1.0, 0.0, 7, 0), set()

    async def hear_and_plan(backlog, log):
        await backlog.in_thread(backlog.db.executescript, "PRAGMA wal_checkpoint(TRUNCATE)")
        backlog.spool(Entry(stamp(), [row, row]))
        await backlog.flush()
        synced = log.stat().st_size
        await backlog.read()
        backlog.plan([Parcel("", {"t": [T, T]})], [])
        await backlog.in_thread(backlog.commit)
        backlog.spool(Entry(stamp(), [row]))
        await backlog.in_thread(backlog.commit)
        return backlog.path.read_bytes(), log.read_bytes(), synced

    with closing(Backlog.new(tmp_path, Label("udp://:1", frozenset()))) as backlog:
        log = backlog.path.with_suffix(".sqlite-wal")
        stored, logged, synced = asyncio.run(hear_and_plan(backlog, log))
    for end in *range(synced, len(logged), 199), len(logged):
        (path := tmp_path / f"live-{end}.sqlite").write_bytes(stored)
        path.with_suffix(".sqlite-wal").write_bytes(logged[:end].ljust(len(logged), b"\0"))
        with closing(Backlog(path)) as backlog:
            found.add((sum(map(len, backlog.resume()[1])), backlog.unread))
    assert found == {(0, 2), (2, 0), (2, 1)}


def radar_second(second, course=0, own_course=0, vectors="T"):
    """A craft and three targets that sail north, at 10 and 20 knots, and one AIS report."""
    when = time.strftime("%H%M%S.00,A,{:.5f},N,00400.0,W,10,{},%d%m%y", time.gmtime(T + second))
    lines = [framed(f"GPRMC,{when.format(5348 + second / 360.6, own_course)},,,A")]
    for number in range(3):
        motion = f"{20 if vectors == 'T' else 10},{course},{vectors}"
        miles = 1 + number / 4 + second / 360
        lines.append(framed(f"RATTM,0{number},{miles:.4f},0.0,T,{motion},,,N,,T,,,A"))
    return [line.encode() for line in (*lines, vdm(mmsi=367000000 + second, speed=0, second=60))]


@pytest.mark.parametrize(
    ("mistake", "targets"),
    [
        ({}, 90),
        ({"vectors": "R"}, 90),
        ({"course": 90}, 0),
        ({"vectors": "R", "own_course": 90}, 0),
    ],
)
def test_a_live_radar_that_is_wrong_from_its_start_gives_no_row_and_no_watch(
    feed, mistake, targets
):
    with serving(ScriptedCraft()) as craft:
        process, address = listening(feed, craft)
        for second in range(30):
            broadcast(radar_second(second, **mistake), address)
            time.sleep(1.5 if second == 1 else 0.02)
        until(lambda: len(craft.rows()) >= 30 + targets)
        process.terminate()
        summary = finish(process)
    assert (summary["saved"], summary["waiting"]) == (30 + targets, 0)
    assert sum(summary["skipped"].values()) == 90 - targets
    assert all(batch["watch"]["ais"] for batch in craft.folded) == (not targets)


def test_a_radars_rows_outlast_a_kill_during_its_trial(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        process, address = listening(feed, craft)
        broadcast(radar_second(0), address)
        until(lambda: spooled(tmp_path) == 4)
        process.kill()
        process.wait()
        listening(feed, craft)
        until(lambda: len(craft.rows()) == 4)


@pytest.mark.long
def test_two_boats_that_send_to_one_feed_are_two_radars_each_about_its_own_position(feed):
    with serving(ScriptedCraft()) as craft:
        process, address = listening(feed, craft)
        until(lambda: craft.news)
        for host, minutes in ("127.0.0.1", "00400.0"), ("127.0.0.2", "00406.0"):
            fix = framed(f"GPRMC,140500.00,A,5348.0,N,{minutes},W,0,0,310124,,,A").encode()
            with socket.socket(type=socket.SOCK_DGRAM) as boat:
                boat.bind((host, 0))
                boat.sendto(fix + b"\n" + target(1), address)
        until(lambda: craft.news.get("backlog") == 2)
        process.terminate()
        assert finish(process)["saved"] == 2
    watches = {batch["watch"]["source"]: batch["watch"]["x"] for batch in craft.folded}
    assert sorted(watches.values()) == pytest.approx([13_410, 20_000], abs=20)


class Changing(ScriptedCraft):
    fleet = "old"

    async def _area(self, _):
        return reply(200, fleet=self.fleet, area=msgspec.to_builtins(self.area))


@pytest.mark.long
def test_a_live_feed_places_its_rows_in_the_area_of_a_fleet_that_is_made_anew(feed):
    with serving(Changing()) as craft:
        process, address = listening(feed, craft)
        broadcast([report(0)], address)
        until(craft.rows)
        craft.fleet, craft.area = "new", Area(lon=-4.1)
        craft.replace()
        broadcast([report(1)], address)
        until(lambda: len(craft.rows()) > 1 or select.select([process.stderr], [], [], 0)[0])
        broadcast([report(2)], address)
        until(lambda: T + 2 in craft.rows())
    assert craft.rows("x") == pytest.approx([20_000, 26_590], abs=20)


@pytest.mark.long
@pytest.mark.parametrize("at_its_start", [True, False])
def test_a_live_feed_goes_on_recording_while_it_is_denied(feed, at_its_start):
    with serving(ScriptedCraft()) as craft:
        craft.key = "other" if at_its_start else "key"
        process, address = listening(feed, craft)
        until(lambda: at_its_start or craft.news)
        craft.key = "other"
        broadcast([report(0)], address)
        assert "Waiting" in process.stderr.readline()
        broadcast([report(1)], address)
        craft.key = "key"
        until(lambda: counted(craft) == [0, 1])


class Remembering(ScriptedCraft):
    """The first feed's source is number 1, and once that has gone it seems to own all for good."""

    first = None

    async def _water(self, request):
        self.news = news = msgspec.msgpack.decode(await request.read())
        self.first = self.first or news["source"]
        numbers = {its: 1 + (its != self.first) for its in news.get("inherited", ())}
        owners = [] if news["source"] == self.first else self.owners()
        return reply(200, name="1 2", craft=300, owners=owners, numbers=numbers)


@pytest.mark.long
def test_a_backlog_does_not_wait_for_the_claim_of_the_feed_that_left_it(feed, tmp_path):
    with serving(Remembering()) as craft:
        owner_of_all(craft)
        process, address = listening(feed, craft)
        until(lambda: craft.news)
        label = Label("udp://{}:{}".format(*address), frozenset({craft.api}))
        process.terminate()
        finish(process)
        with closing(Backlog.new(tmp_path / "wakemap", label)) as backlog:
            backlog.spool(Entry(stamp(), [(T, -4.0, 53.8, 1.0, 0.0, 7, True)]))
        listening(feed, craft, address=("127.0.0.2", address[1]))
        until(lambda: counted(craft) == [0])
