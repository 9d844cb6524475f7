"""Real craft and feeds whose receivers move, hear the same AIS, and go through faults."""

import json
import os
import socket
import subprocess
import time
from contextlib import suppress
from functools import cache
from unittest.mock import patch

import numpy as np
from calls import Caller
from feeder.receivers import Receivers, lanes
from pyais import encode_dict
from readers.eight_rows import WAKEMAP
from readers.sentences import framed

from wakemap.area import KNOT_M_S

EVERY_S, OFF_S = 5, 25


@cache
def faketime_library():
    """`faketime` fails if a killed process with the same id has left its semaphore behind."""
    command = ["faketime", "-f", "+0", "printenv", "LD_PRELOAD"]
    for _ in range(20):
        if not (run := subprocess.run(command, capture_output=True, text=True)).returncode:
            return run.stdout.strip()
    raise RuntimeError(run.stderr)


def clock_of(path):
    """The environment of a process whose wall clock is off by the seconds in this file."""
    path.write_text("+0")
    names = "LD_PRELOAD", "FAKETIME_TIMESTAMP_FILE", "FAKETIME_CACHE_DURATION"
    settings = dict(zip(names, (faketime_library(), str(path), "1"), strict=True))
    # With its "fix", a wait for Python's global lock spins, and starves the thread that has it.
    return settings | {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}


def position(lon, lat):
    """A fix without a date, so the rows take the machine's clock."""
    north, east = (f"{abs(d) // 1 * 100 + abs(d) % 1 * 60:010.4f}" for d in (lat, lon))
    return framed(f"GPGLL,{north[1:]},{'NS'[lat < 0]},{east},{'EW'[lon < 0]},,A,A")


class Harbour:
    """The last craft only answers. Each other has a receiver, and shares a clock with its feed."""

    def __init__(self, fleet, folder, seconds, seed=0, motion="roam", ranges=(0.3, 0.6)):
        self.fleet, self._folder, self._area = fleet, folder, fleet.running.area
        self.count, size_m = len(fleet.running.craft) - 1, self._area.width_m
        self._rows = lanes(seed, seconds, size_m, an_hour=(60, 90, 120), every_s=EVERY_S)
        self._receivers = Receivers(seed, self.count, size_m, motion, ranges)
        self._clocks = [clock_of(folder / f"clock-{k}") for k in range(self.count)]
        self._feeds, self.heard, self.vessels = {}, 0, []
        """Each second's true count, in `vessels`."""
        self.caller = Caller(fleet.running, self.count)

    def __enter__(self):
        for k in range(self.count):
            self._start_feed(k)
        for feed in self._feeds.values():
            feed.stderr.readline()
        self._began_s = time.monotonic()
        return self

    def __exit__(self, *_):
        for feed in self._feeds.values():
            feed.terminate()
        self.summaries = [json.loads(f.communicate()[0] or "{}") for f in self._feeds.values()]

    def _host(self, k):
        return self.fleet.running.craft[k].peer.partition(":")[0]

    def _start_feed(self, k):
        command = [*WAKEMAP, "feed", f"udp://{self._host(k)}:10110", "--fleet", self.fleet.folder]
        command += ["--craft", f"craft-{k:03}", "--json", "--state-dir", self._folder / f"feed-{k}"]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        self._feeds[k] = subprocess.Popen(command, env=os.environ | self._clocks[k], **pipes)

    def switch_off(self, k):
        self.fleet.kill(k)
        self._feeds[k].kill()
        self._feeds.pop(k).communicate()

    def switch_on(self, k):
        with patch.dict(os.environ, self._clocks[k]):
            self.fleet.start(k)
        self._start_feed(k)

    def set_clock(self, k, off_s):
        (self._folder / f"clock-{k}").write_text(f"{off_s:+}")

    def sail(self, seconds):
        with socket.socket(type=socket.SOCK_DGRAM) as air:
            for second in range(len(self.vessels), len(self.vessels) + seconds):
                time.sleep(max(self._began_s + second - time.monotonic(), 0))
                rows = self._rows[self._rows.t // 1 == second]
                lines, heard = np.array(self._sentences(rows)), self._receivers.hear(second, rows)
                at = self._receivers.at(second)
                for k, place in enumerate(np.transpose(self._area.to_lonlat(at.real, at.imag))):
                    text = "\r\n".join([position(*place.tolist()), *lines[heard[k]], ""])
                    with suppress(ConnectionError):
                        air.sendto(text.encode(), (self._host(k), 10110))
                self.heard += int(heard[list(self._feeds)].any(axis=0).sum())
                self.vessels.append(len(rows) * EVERY_S)

    def _sentences(self, rows):
        lon, lat = self._area.to_lonlat(rows.x, rows.y)
        speed, course = np.hypot(rows.vx, rows.vy) / KNOT_M_S, np.arctan2(rows.vx, rows.vy)
        columns = rows.track, lon, lat, speed, np.degrees(course) % 359.9
        return [
            encode_dict(
                dict(
                    zip(("mmsi", "lon", "lat", "speed", "course"), row, strict=True),
                    type=1,
                    second=60,
                ),
                sentence_type="VDM",
            )[0]
            for row in zip(*(column.tolist() for column in columns), strict=True)
        ]

    def read(self):
        """The fleet's `vessels` over the truth: for all time, and now."""
        truths = {"?period=all": np.mean(self.vessels), "": np.mean(self.vessels[-120:])}
        return [
            float(
                sum(p["vessels"] for p in self.caller.get(f"/v1/patterns{query}")[1]["patterns"])
                / truth
            )
            for query, truth in truths.items()
        ]

    def go_through_faults(self, phase_s):
        """Gives each phase's name and readings, at its end. A third of the craft reboot."""
        everyone, some = range(self.count + 1), range(0, self.count, 3)
        self.sail(phase_s)
        yield "calm", self.read()
        self.fleet.partition([everyone[::2], everyone[1::2]])
        self.sail(phase_s)
        self.fleet.heal()
        self.sail(OFF_S)
        yield "partition", self.read()
        for k in some:
            self.switch_off(k)
            self.sail(phase_s // 2 // len(some))
        self.sail(OFF_S)
        for k in some:
            self.switch_on(k)
        self.sail(phase_s // 2)
        yield "reboots", self.read()
        for k in range(self.count // 3 + 1):
            self.set_clock(k, (3600, -90, -86_400)[k % 3])
        self.sail(phase_s)
        yield "clock steps", self.read()
