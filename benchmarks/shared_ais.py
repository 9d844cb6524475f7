"""Craft that hear the same AIS, each through its own `wakemap feed`, against one receiver.

    python benchmarks/shared_ais.py --receivers 10 [--kill-at 40] [--miss 0.2] [--seconds 90]

Eight lanes are broadcast in real time to all receivers, and a ninth, which crosses them, to the
last alone. With --receivers 1 it gives the map to compare with.
"""

import json
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.request import Request, urlopen

import click
import numpy as np
from pyais import encode_dict

from wakemap import Operator
from wakemap.area import KNOT_M_S, Area
from wakemap.lab.launcher import LocalFleet

AREA = Area(width_m=12_000, height_m=12_000)
VESSELS_IN_LANE, EVERY_S, LENGTH_M = 24, 3, 4000
LANES = [(2000 + 5000 * (i % 2), 1500 + 1250 * i, 90, 8 + i) for i in range(8)]
LANES.append((4000, 2000, 0, 12))
"""Where each starts, its course and its knots."""


def sentences(second, random):
    """Each lane's reports of this second."""
    for lane, (x0, y0, course, knots) in enumerate(LANES):
        ahead = np.exp(1j * np.radians(90 - course))
        for slot in range(second % EVERY_S, VESSELS_IN_LANE, EVERY_S):
            lap, run_m = divmod(
                slot * LENGTH_M / VESSELS_IN_LANE + second * knots * KNOT_M_S, LENGTH_M
            )
            at = complex(x0, y0) + ahead * complex(run_m, slot * 37 % 200 - 100)
            lon, lat = map(float, AREA.to_lonlat(at.real, at.imag))
            report = {"type": 1, "mmsi": 367_000_000 + lane * 10_000 + int(lap) * 100 + slot}
            report |= {"lon": lon, "lat": lat, "speed": knots + random.normal(0, 0.3)}
            report |= {"course": (course + random.normal(0, 2)) % 359.9, "second": second % 60}
            yield lane, encode_dict(report, sentence_type="VDM")[0].encode()


def free_address():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()


def radio_bytes(fleet):
    headers = {"Authorization": f"Bearer {fleet.running.operator_key}"}
    text = urlopen(Request(fleet.running.craft[-1].api + "/metrics", headers=headers)).read()
    return float(text.split(b'wakemap_radio_bytes_total{direction="received"}')[1].split()[0])


@click.command()
@click.option("--receivers", default=10)
@click.option("--craft", default=10)
@click.option("--seconds", default=90)
@click.option("--kill-at", default=-1, help="Kills the first craft and its feed at this second.")
@click.option("--miss", default=0.0, help="The share of reports that each receiver misses.")
def main(receivers, craft, seconds, kill_at, miss):
    with tempfile.TemporaryDirectory() as temp, LocalFleet(Path(temp, "f"), craft, AREA) as fleet:
        addresses, feeds = [free_address() for _ in range(receivers)], []
        for member, address in zip(fleet.running.craft, addresses, strict=False):
            command = [sys.executable, "-m", "wakemap", "feed", "udp://{}:{}".format(*address)]
            command += ["--fleet", fleet.folder, "--craft", member.name, "--json"]
            command += ["--state-dir", Path(temp, member.name)]
            feeds.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        for feed in feeds:
            feed.stderr.readline()
        air, random = socket.socket(type=socket.SOCK_DGRAM), np.random.default_rng(1)
        operator = Operator.of_fleet(fleet.folder, fleet.running.craft[-1].name)
        began_s, sent, behind, bytes_before = time.monotonic(), 0, [], radio_bytes(fleet)
        for second in range(seconds):
            time.sleep(max(began_s + second - time.monotonic(), 0))
            if second == kill_at:
                fleet.kill(0)
                feeds[0].kill()
            behind.append(sent - operator.status()["measurements"])
            for lane, line in sentences(second, random):
                in_range = addresses[-1:] if lane == 8 else addresses
                hearers = [address for address in in_range if random.random() >= miss]
                sent += bool(hearers)
                for address in hearers:
                    air.sendto(b"\\c:%d*00\\%b\r\n" % (1_767_600_000 + second, line), address)
        heard_bytes = radio_bytes(fleet) - bytes_before
        for feed in feeds:
            feed.send_signal(signal.SIGTERM)
        summaries = [json.loads(feed.communicate()[0] or "{}") for feed in feeds]
        time.sleep(10)
        [candidate, *_] = operator.read("/v1/velocity?x=9000&y=2750")["candidates"]
        result = {
            "broadcast": sent,
            "counted": operator.status()["measurements"],
            "patterns": len(patterns := operator.patterns()["patterns"]),
            "vessels": round(sum(pattern.get("vessels", 0) for pattern in patterns)),
            "margin_m_s": round(float(np.sqrt(np.trace(candidate["mean_cov"]))), 4),
            "saved": [summary.get("saved") for summary in summaries],
            "left": [summary.get("left_to_other_craft") for summary in summaries],
            "seconds_behind": [round(rows * seconds / sent) for rows in behind[::3]],
            "last_craft_received_bytes_s": round(heard_bytes / seconds),
        }
        print(json.dumps(result))


if __name__ == "__main__":
    main()
