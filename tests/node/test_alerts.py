"""Which of the alerts in deploy/ would fire, if what real craft report went on for an hour."""

import asyncio
import re
import resource
import shutil
import socket

import pytest
from calls import Caller, eventually, rows
from node.test_prometheus import assert_firing

from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls

pytestmark = pytest.mark.long


def scrape(fleet, craft):
    text = Caller(fleet.running, craft).get("/metrics")[1].decode()
    return {name: float(value) for name, value in re.findall(r"^(wakemap_.*) (\S+)$", text, re.M)}


def await_value(fleet, crafts, name, value):
    eventually(lambda: {scrape(fleet, craft)[f"wakemap_{name}"] for craft in crafts} == {value}, 60)


def hour(fleet, crafts, rising=()):
    """Those that are `rising` go on so, if they have begun."""
    for craft in crafts:
        for series, value in scrape(fleet, craft).items():
            name, _, labels = series.removesuffix("}").partition("{")
            step = 60 * (value > 0 and name.removeprefix("wakemap_") in rising)
            labels = f'job="wakemap",instance="{craft}",{labels}'
            yield {"series": f"{name}{{{labels}}}", "values": f"{value:f}+{step}x60"}


def test_craft_without_sensors_raise_none_and_a_split_is_seen(make_fleet, tmp_path):
    fleet = make_fleet(4, cuttable=True)
    await_value(fleet, range(4), "unreachable_craft", 0)
    assert_firing(tmp_path, hour(fleet, range(4), ["sensor_silent_seconds"]), [], ["LinkLossy"])

    fleet.partition([range(3), [3]])
    await_value(fleet, [3], "unreachable_craft", 3)
    Caller(fleet.running, 0).save(rows())
    firing = ["CraftBehind", "CraftOutOfReach", "SensorSilent"]
    assert_firing(tmp_path, hour(fleet, range(4), ["sensor_silent_seconds"]), firing, ["LinkLossy"])


def test_a_retired_craft_that_still_runs_raises_none(make_fleet, tmp_path):
    fleet = make_fleet(4)
    Caller(fleet.running, 0).status(Caller(fleet.running, 3).save(rows())["token"])
    (authority := Authority(fleet.folder)).retire(3)
    Calls(authority).ask([c.api for c in fleet.running.craft], roster=authority.signed_roster())
    Caller(fleet.running, 0).save(rows())
    await_value(fleet, range(3), "batches", 2)
    await_value(fleet, [3], "unreachable_craft", 3)
    await_value(fleet, range(3), "unreachable_craft", 0)
    assert_firing(tmp_path, hour(fleet, range(4)), [], ["LinkLossy"])


def test_each_trouble_of_one_craft_raises_its_own(make_fleet, tmp_path):
    fleet = make_fleet(3)
    craft, command = Caller(fleet.running, 0), fleet.running.craft[0].command
    for each in range(3):
        fleet.kill(each)
    shutil.rmtree(fleet.running.craft[0].data)
    fleet.start(0)
    await_value(fleet, [0], "ready", 0)
    resource.prlimit(fleet.pid(0), resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    (authority := Authority(fleet.folder)).name_pattern("abcd2345", "Something to write")
    asyncio.run(Calls(authority).attempts([craft.api], roster=authority.signed_roster()))
    host, port = command[command.index("--peer") + 1].rsplit(":", 1)
    shown = "disk_errors_total", "rejected_messages_total", "unreachable_craft"

    def shows_all():
        with socket.socket(type=socket.SOCK_DGRAM) as stranger:
            stranger.sendto(b"\1" + bytes(6), (host, int(port)))  # As release 0.2.0 knocks.
        found = scrape(fleet, 0)
        return all(found[f"wakemap_{name}"] for name in shown)

    eventually(shows_all, 60)
    firing = ["CraftAnswersNoReads", "CraftOutOfReach", "DiskFails", "MessagesRejected"]
    assert_firing(tmp_path, hour(fleet, [0], shown[:2]), firing)


def test_a_feed_that_is_deaf_and_stuck_raises_both(make_fleet, tmp_path):
    fleet = make_fleet(3)
    stuck = {"source": "ais", "backlog": 9, "stalled_s": 70, "silent_s": 600, "has_heard": False}

    def once_it_shows():
        Caller(fleet.running, 0).write("POST", "/v1/water", stuck)
        is_dead = scrape(fleet, 0)['wakemap_sensor_state{state="silent"}']
        return is_dead and [*hour(fleet, [0], ["sensor_silent_seconds"])]

    firing = ["SensorSilent", "SensorDead", "FeedBacklog"]
    assert_firing(tmp_path, eventually(once_it_shows, 60), firing, ["LinkLossy", "CraftOutOfReach"])
