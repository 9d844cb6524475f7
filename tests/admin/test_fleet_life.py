import itertools
import json
import shlex
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
from contextlib import ExitStack
from random import Random

import pytest
from admin.commands import run, save_lane
from calls import Caller, call, eventually, rows

from wakemap.admin.authority import Authority
from wakemap.admin.publish import changing
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.fleet import Running

WAKEMAP = [sys.executable, "-m", "wakemap"]


@pytest.fixture
def spawn():
    with ExitStack() as stack:

        def start(*command, **options):
            process = subprocess.Popen(list(map(str, command)), **options)
            stack.callback(process.wait)
            stack.callback(process.terminate)
            return process

        yield start


@pytest.mark.long
def test_up_writes_running_json_and_a_later_up_has_the_same_data(tmp_path, spawn):
    up = spawn(
        *WAKEMAP,
        "up",
        tmp_path,
        "--craft",
        3,
        "--size-km",
        "10x20",
        "--centre",
        "-74,40.6",
        stdout=subprocess.PIPE,
    )
    assert any(f"wakemap sim --fleet {tmp_path}".encode() in line for line in up.stdout)
    eventually((tmp_path / "running.json").exists)
    listed = json.loads((tmp_path / "running.json").read_text())["craft"]
    assert set(listed[0]) == {"name", "pid", "api", "peer", "data", "command"}
    Caller(Running.load(tmp_path)).save(rows(5))
    up.send_signal(signal.SIGTERM)
    assert up.wait(60) == 0
    with pytest.raises(OSError):
        call(listed[0]["api"], "GET", "/healthz")

    spawn(*WAKEMAP, "up", tmp_path)
    eventually((tmp_path / "running.json").exists)
    status = Caller(Running.load(tmp_path)).status()
    assert status["measurements"] == 5
    assert status["area"] == {"lon": -74, "lat": 40.6, "width_m": 10_000, "height_m": 20_000}


@pytest.mark.long
def test_add_retire_and_new_keys_on_a_running_fleet(make_fleet, spawn):
    fleet = make_fleet(4)
    leaving, staying = Caller(fleet.running, 0), Caller(fleet.running, 1)
    token = leaving.save(rows(5))["token"]

    command = shlex.split(run("add", fleet.folder, "--name", "tender").output.splitlines()[-1])
    spawn(*command)
    added = Caller(fleet.running)
    added.api = f"http://{command[command.index('--api') + 1]}"
    assert added.status(token)["craft"] == "tender"
    token += "," + added.save(rows(7))["token"]

    assert run("retire", fleet.folder, "craft-000").exit_code == 0
    eventually(lambda: staying.status()["retired"] == ["craft-000"])
    eventually(lambda: "retired" in leaving.get("/v1/status")[1].get("error", ""))
    assert leaving.write("POST", "/v1/feeds")[0] == 503
    assert staying.status(token)["measurements"] == 12

    assert run("keys", fleet.folder, "--new", "operator").exit_code == 0
    new_key = (fleet.folder / "operator.key").read_text().strip()
    eventually(lambda: call(added.api, "GET", "/v1/status", new_key)[0] == 200)
    assert added.get("/v1/status")[0] == 200
    assert run("keys", fleet.folder, "--drop-old", "operator").exit_code == 0
    eventually(lambda: added.get("/v1/status")[0] == 401)


@pytest.mark.long
def test_a_craft_that_retires_with_its_keepers_loses_no_row_to_a_power_cut(make_fleet):
    fleet = make_fleet(8)
    leaving, staying = Caller(fleet.running, 0), range(5, 8)
    fleet.partition([range(5), staying])
    feed = leaving.feed()
    while leaving.put(feed, 1, rows(5))[0] != 200:
        feed = leaving.feed()
    names = [craft.name for craft in fleet.running.craft[:5]]
    assert run("retire", fleet.folder, *names).exit_code == 0
    for craft in range(8):
        fleet.kill(craft)
    for craft in staying:
        fleet.start(craft)
    for craft in staying:
        status = Caller(fleet.running, craft).status()
        assert (status["measurements"], status["holding_back"]) == (5, 0)
        assert status["totals"]["cells"][0] > 0


@pytest.mark.long
@pytest.mark.parametrize("hears", ["from the fleet", "from its bundle", "from the next command"])
def test_a_late_discard_takes_all_until_its_craft_hears_and_no_more(make_fleet, hears):
    fleet = make_fleet(6, cuttable=True)
    fleet.partition([range(5), [5]])
    late, told = Caller(fleet.running, 0), fleet.running.craft[5].api
    save_lane(late, 3000.0)
    done = run("discard", fleet.folder, "craft-000", "--api", told, "--late")
    assert done.output.startswith("Out of reach: craft-000. So all that each measures until it")
    save_lane(late, 6000.0)
    if hears == "from the fleet":
        fleet.heal()
    elif hears == "from its bundle":
        fleet.kill(0)
        fleet.start(0)
    else:
        assert run("keys", fleet.folder, "--api", late.api).exit_code == 0

    def lanes():
        reads = (f"/v1/velocity?x=5400&y={y}&period=all" for y in (3040, 6040, 9040, 12040))
        return [bool(late.get(read)[1].get("candidates", True)) for read in reads]

    eventually(lambda: not any(lanes()))
    assert late.get("/v1/patterns?period=all")[1]["other"] == 2000
    save_lane(late, 9000.0, age_s=[60] * 200)
    save_lane(late, 12000.0)
    eventually(lambda: lanes() == [False, False, False, True], within_s=30)
    eventually(lambda: not late.status()["holding_back"])
    patterns = late.get("/v1/patterns?period=all")[1]
    assert (patterns["other"], patterns["measurements"]) == (3000, 4000)


@pytest.mark.long
def test_a_discard_is_refused_unless_its_craft_answers_or_is_retired(make_fleet):
    fleet = make_fleet(5)
    apis = [f"--api={craft.api}" for craft in fleet.running.craft]
    refused = run("discard", fleet.folder, "craft-000", "craft-004", apis[4])
    assert refused.exit_code == 1
    assert "nothing is discarded: craft-000 did not answer" in refused.output
    assert f"craft-000 craft-004 {apis[4]} --late" in refused.output
    assert not roster_of(fleet.folder).discards
    for late in (), ("--late",):
        done = run("discard", fleet.folder, "craft-000", "craft-004", apis[0], apis[4], *late)
        assert (done.exit_code, "Out of reach" in done.output) == (0, False)
    fleet.kill(0)
    assert run("discard", fleet.folder, "craft-000").exit_code == 1
    assert run("retire", fleet.folder, "craft-000", "--stolen").exit_code == 0
    assert run("discard", fleet.folder, "craft-000").exit_code == 0


@pytest.mark.long
def test_later_rows_outlast_a_lost_disk_and_a_backlog_goes(make_fleet):
    fleet = make_fleet(6, cuttable=True)
    craft = Caller(fleet.running, 0)
    save_lane(craft, 3000.0)
    assert run("discard", fleet.folder, "craft-000").exit_code == 0
    fleet.partition([range(3), range(3, 6)])
    save_lane(craft, 6000.0, age_s=[60] * 200)
    save_lane(craft, 9000.0, age_s=[0] * 200)
    assert craft.put(craft.feed(), 1, rows(1, age_s=[-1]))[0] == 422
    fleet.kill(0)
    shutil.rmtree(fleet.running.craft[0].data)
    fleet.heal()
    fleet.start(0)

    def lanes():
        reads = (f"/v1/velocity?x=5400&y={y}&period=all" for y in (3040, 6040, 9040))
        return [bool(Caller(fleet.running, 5).get(read)[1]["candidates"]) for read in reads]

    eventually(lambda: lanes() == [False, False, True], within_s=30)


@pytest.mark.long
def test_an_operator_cannot_ask_for_a_hand_over(fleet):
    craft = Caller(fleet.running)
    decree = craft.get("/v1/roster")[1] | {"hand_over": True}
    assert call(craft.api, "PUT", "/v1/roster", fleet.running.operator_key, decree)[0] == 403


@pytest.mark.long
def test_a_retired_craft_is_told_so_by_the_longest_roster(make_fleet):
    fleet, random = make_fleet(4), Random(1)
    with changing(fleet.folder, [fleet.running.craft[1].api]) as authority:
        authority._held.dropped_keys |= {random.randbytes(32).hex() for _ in range(500)}
        authority.retire(0)
        fleet.kill(0)
    for other in (1, 2, 3):
        eventually(lambda other=other: Caller(fleet.running, other).status()["retired"])
    fleet.start(0)
    eventually(lambda: "retired" in Caller(fleet.running).get("/v1/status")[1].get("error", ""), 30)


def roster_of(folder):
    bundle = Bundle.load(folder / "bundles/craft-001")
    return bundle.open_roster(bundle.labelled_roster)


def test_discard_raises_generations_also_of_retired_craft(tmp_path):
    for command in (["init", "--craft", 4], ["retire", "craft-003"]):
        assert run(command[0], tmp_path, *command[1:]).exit_code == 0
    began_t, found = int(time.time()), []
    for more in (), ("craft-003", "craft-003"):
        assert run("discard", tmp_path, "craft-000", *more, "--late").exit_code == 0
        found.append(roster_of(tmp_path).generations())
    assert "no craft named" in run("discard", tmp_path, "craft-001", "nobody").output
    assert began_t <= found[0][0] < found[1][0] <= time.time() + 1
    assert roster_of(tmp_path).generations() == {0: found[1][0], 3: found[1][0]}


def test_patterns_are_named_within_bounds(tmp_path):
    run("init", tmp_path)
    assert "abcd2345  Færge <b>" in run("name", tmp_path, "abcd2345", " Færge\n<b> ").output
    for bad in (["abcd2345", "x" * 61], ["abcd2345", "\x1b[2J"], ["Ferry", "x"], ["abcd2345"]):
        assert run("name", tmp_path, *bad).exit_code != 0
    assert roster_of(tmp_path).pattern_names == {"abcd2345": "Færge <b>"}
    assert run("name", tmp_path, "abcd2345", "--remove").exit_code == 0
    assert roster_of(tmp_path).pattern_names == {}
    authority = Authority(tmp_path)
    with pytest.raises(WakemapError, match="100 patterns have names"):
        for letters in itertools.product("ab", repeat=8):
            authority.name_pattern("".join(letters), "lane")


def test_a_coastline_is_checked_and_goes_into_every_bundle(tmp_path):
    def init(ring, encoding="utf-8"):
        shape = {"type": "Polygon", "coordinates": [ring]}
        (tmp_path / "land.json").write_text(json.dumps(shape), encoding)
        return shape, run("init", folder, "--centre=-74,40", "--coastline", tmp_path / "land.json")

    folder, ring = tmp_path / "fleet", [[-74, 40], [-74.1, 40], [-74, 40.1], [-74, 40]]
    assert "longitude comes before" in init([point[::-1] for point in ring])[1].output
    assert "EPSG:4326" in init([[5e5, 4e6]] * 4)[1].output
    assert "not GeoJSON" in init([1, 2])[1].output
    shape, _ = init(ring, "utf-8-sig")
    run("add", folder)
    lands = [json.loads(Bundle.load(bundle).coastline) for bundle in folder.glob("bundles/*")]
    assert lands == [shape] * 4


def test_an_api_beyond_loopback_uses_tls_that_the_fleets_ca_vouches_for(tmp_path, spawn):
    assert run("init", tmp_path, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3").exit_code == 0
    with socket.create_server(("", 0)) as free:
        port = free.getsockname()[1]
    folders = tmp_path / "bundles/craft-000", "--data", tmp_path / "data/craft-000"
    spawn(*WAKEMAP, "node", *folders, "--api", f"0.0.0.0:{port}", "--peer", f"127.0.0.1:{port}")
    context = ssl.create_default_context(cafile=tmp_path / "ca.pem")
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    api, key = f"https://127.0.0.1:{port}", Running.load(tmp_path).operator_key
    status, reply, headers = eventually(
        lambda: call(api, "GET", "/v1/status", key, context=context)
    )
    assert (status, headers["Retry-After"]) == (503, "1")
    assert reply["waiting_for"] == ["a full exchange with another craft"]
    with pytest.raises(OSError):
        call(f"http://127.0.0.1:{port}", "GET", "/healthz")


@pytest.mark.long
@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["init", "--craft", 2], "three disks"),
        (["init", "--centre", "40.6"], "LON,LAT"),
        (["init", "--size-km", "0"], "W or WxH"),
        (["init", "--hosts", "a,b,c:7400"], "leave out any port"),
        (["init", "--hosts", "fe80::1%radio,fe80::2%radio,fe80::3%radio"], "`%radio`"),
        (["up"], "--craft"),
        (["retire", "craft-000"], "wakemap init"),
        (["node", "--data", "unused"], "a bundle"),
    ],
)
def test_bad_input_names_the_cause_and_changes_nothing(tmp_path, arguments, cause):
    command = [*WAKEMAP, arguments[0], "fleet", *map(str, arguments[1:])]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode != 0
    assert cause in result.stderr
    assert "Traceback" not in result.stderr
    assert not list(tmp_path.iterdir())
