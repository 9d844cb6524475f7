"""The dashboard and the alerts in deploy/, against a real Prometheus."""

import json
import re
import socket
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlencode

import pytest
from calls import Caller, call, eventually
from straight_lanes import crossing_lanes
from tools import need

DEPLOY = Path(__file__).parents[2] / "deploy"


@pytest.mark.long
def test_every_query_of_the_dashboard_and_every_alert_finds_data(tmp_path, request):
    need("prometheus")
    with crossing_lanes(tmp_path) as fleet, socket.socket() as spare:
        fleet.kill(0)
        fleet.running.craft[0].command.append("--pattern-metrics")
        fleet.start(0)
        fleet.wait_ready([0])
        craft, name = Caller(fleet.running), 'East "ferry" \\ Süd'
        patterns = {p["id"]: p["vessels"] for p in craft.get("/v1/patterns")[1]["patterns"]}
        naming = [sys.executable, "-m", "wakemap", "name", fleet.folder, min(patterns), name]
        subprocess.run(naming, check=True)
        job = {
            "job_name": "wakemap",
            "authorization": {"credentials_file": str(fleet.folder / "operator.key")},
            "static_configs": [{"targets": [c.api[7:] for c in fleet.running.craft]}],
        }
        config = {"global": {"scrape_interval": "1s", "evaluation_interval": "1s"}}
        config |= {"rule_files": [str(DEPLOY / "alerts.yml")], "scrape_configs": [job]}
        (tmp_path / "prometheus.yml").write_text(json.dumps(config))
        spare.bind(("127.0.0.1", 0))
        where = "{}:{}".format(*spare.getsockname())
        spare.close()
        options = [f"--web.listen-address={where}", f"--storage.tsdb.path={tmp_path}/history"]
        options += [f"--config.file={tmp_path}/prometheus.yml"]
        server = subprocess.Popen(["prometheus", *options])
        request.addfinalizer(server.wait)
        request.addfinalizer(server.kill)

        def get(path):
            status, reply, _ = call(f"http://{where}", "GET", f"/api/v1/{path}")
            assert status in (200, 503), reply
            return reply["data"] if status == 200 else {}

        def query(expr):
            found = get(f"query?{urlencode({'query': expr})}").get("result", ())
            return [one for one in found if one["value"][1] != "NaN"]

        panels = json.loads((DEPLOY / "dashboard.json").read_text())["panels"]
        for expr in (target["expr"] for panel in panels for target in panel["targets"]):
            eventually(lambda: craft.get("/v1/patterns") and query(expr))  # noqa: B023

        series = query("wakemap_pattern_vessels")
        assert {one["metric"]["instance"] for one in series} == {craft.api[7:]}
        found = {one["metric"]["pattern"]: float(one["value"][1]) for one in series}
        assert len(found) == 2 and found == pytest.approx(patterns, rel=0.2)
        assert {one["metric"].get("name") for one in series} == {name, None}

        fleet.kill(2)
        waiting = {"CraftDown", "CraftOutOfReach"}
        eventually(lambda: waiting <= {one["metric"]["alertname"] for one in query("ALERTS")})
        (group,) = get("rules")["groups"]
        assert {rule["health"] for rule in group["rules"]} == {"ok"}
        used = {
            name for rule in group["rules"] for name in re.findall(r"wakemap_\w+", rule["query"])
        }
        assert all(map(query, used))


CASES = {
    "sound": ({}, []),
    "an even split": ({"wakemap_unreachable_craft": "3+0x60"}, ["CraftOutOfReach"]),
    "a restart": ({"wakemap_unreachable_craft": "0 0 1 1 0+0x56"}, []),
    "loss": ({"wakemap_link_loss_ratio": "0.85+0x60"}, ["LinkLossy"]),
    "silence": ({"wakemap_sensor_silent_seconds": "0+60x60"}, ["SensorSilent"]),
    "a dead sensor": ({"wakemap_sensor_state": "1+0x60"}, ["SensorDead"]),
    "off": ({"up": "0+0x60"}, ["CraftDown"]),
    "a recharge": ({"up": "0+0x20 1+0x40"}, []),
    "waiting": ({"wakemap_ready": "0+0x60"}, ["CraftAnswersNoReads"]),
    "a boot": ({"wakemap_ready": "0 0 1+0x58"}, []),
    "cut off": ({"wakemap_batches": ("1000+180x60", "1000+0x60")}, ["CraftBehind"]),
    "a little behind": ({"wakemap_batches": ("1000+180x60", "900+180x60")}, []),
    **{
        f"the event {kind}": (
            {f'wakemap_recent_event/kind="{kind}",about="Bar"': "0 1+0x59"},
            firing,
        )
        for kind, firing in {
            "stopped": ["TrafficStopped"],
            "leapt": ["TrafficLeapt"],
            "opened": ["LaneOpenedOrClosed"],
            "closed": ["LaneOpenedOrClosed"],
            "silent": ["SensorSilentAtStation"],
            "heard": [],
        }.items()
    },
    "a backlog": ({"wakemap_feed_backlog_rows": "0+1000x60"}, ["FeedBacklog"]),
    "a stalled feed": ({"wakemap_feed_stalled_seconds": "0+60x60"}, ["FeedBacklog"]),
    "a refused feed": ({"wakemap_calls_total": "0+30x60"}, ["FeedBacklog"]),
    "a mistyped key": ({"wakemap_calls_total": "0+0x30 9+0x30"}, []),
    "a bad disk": ({"wakemap_disk_errors_total": "0+0x30 1+0x30"}, ["DiskFails"]),
    "a failed fold": ({"wakemap_model_failures_total": "0+0x30 1+0x30"}, ["ModelFails"]),
    "a stranger": ({"wakemap_rejected_messages_total": "0+5x60"}, ["MessagesRejected"]),
    "one bad packet": ({"wakemap_rejected_messages_total": "0+0x30 1+0x30"}, []),
    "two releases": ({"wakemap_release_info": "1+0x60"}, ["MixedReleases"]),
}


def test_every_alert_has_a_case():
    alerts = re.findall(r"alert: (\w+)", (DEPLOY / "alerts.yml").read_text())
    assert {name for _, firing in CASES.values() for name in firing} == set(alerts)


@pytest.mark.parametrize(("series", "firing"), CASES.values(), ids=CASES)
def test_which_alerts_fire_within_an_hour(tmp_path, series, firing):
    sound = {
        "wakemap_batches": "1000+180x60",
        "up": "1+0x60",
        "wakemap_unreachable_craft": "0+0x60",
    }
    inputs = []
    for key, values in (sound | series).items():
        name, _, own = key.partition("/")
        for half, its in zip(
            "ab", [values] * 2 if isinstance(values, str) else values, strict=True
        ):
            labels = f'job="wakemap",instance="{half}"' + f',version="{half}"' * ("info" in name)
            labels += ',state="silent"' * name.endswith("_state")
            labels += ',route="/v1/water",status="401"' * ("calls" in name)
            inputs.append({"series": f"{name}{{{labels},{own}}}", "values": its})
    assert_firing(tmp_path, inputs, firing)


def assert_firing(tmp_path, inputs, firing, unjudged=()):
    need("promtool")
    alerts = 'ALERTS{{alertstate="firing",alertname!~"{}"}}'.format("|".join(unjudged))
    fired = {
        "expr": f"group by (alertname) (count_over_time({alerts}[1h]))",
        "eval_time": "1h",
        "exp_samples": [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in firing],
    }
    case = {"interval": "1m", "input_series": [*inputs], "promql_expr_test": [fired]}
    path = tmp_path / "case.yml"
    path.write_text(json.dumps({"rule_files": [str(DEPLOY / "alerts.yml")], "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)
