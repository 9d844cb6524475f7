"""Runs `wakemap bench` with the given options, and says what its craft spent their time on.

    python benchmarks/where_time_goes.py --craft 300 --seconds 90 --no-maps

It needs Linux and `py-spy`. The kernel gives each craft's time on a core, and in the queue for one.
Its time on the disk is the share of samples in which one of its threads awaits the disk. A few
craft's stacks are sampled too, and each sample goes to the part of wakemap that it lies in. Only a
thread that holds Python's lock is sampled: one that has just been woken would else seem to work
where it slept, for as long as it is queued.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import numpy as np

from wakemap.lab.bench.plan import Plan

PROFILED, SAMPLES_PER_S, MOST_FUNCTIONS = 8, 100, 8
PARTS = {
    "model/fuse": "fusing and solving",
    "questions/": "fusing and solving",
    "model/learner.py": "learning",
    "node/storage": "writing the disk",
    "_commit_forever": "writing the disk",
    "node/links": "sealing, sending and receiving",
    "model/": "coding and applying steps",
    "replication/": "replication",
    "node/api": "HTTP",
    "aiohttp/": "HTTP",
}
"""A stack belongs to the first of these that it passes through."""
_REST = "the event loop, and all else"


def threads(pid, file):
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with suppress(OSError):
            yield (thread / file).read_text()


def scheduled_s(pid):
    """On a core, in the queue for one, and the part of the first that was in the kernel."""
    times = [line.split()[:2] for line in threads(pid, "schedstat")]
    ticks = sum(int(stat.rpartition(") ")[2].split()[12]) for stat in threads(pid, "stat"))
    on_core_s, queued_s = np.array(times, float).reshape(-1, 2).sum(axis=0) / 1e9
    return on_core_s, queued_s, ticks / os.sysconf("SC_CLK_TCK")


def awaits_disk(pid):
    return any(stat.rpartition(") ")[2][0] == "D" for stat in threads(pid, "stat"))


def profile(pid, seconds, path):
    options = "--nonblocking", "--full-filenames", "--nolineno", "--format=raw", f"--output={path}"
    command = "py-spy", "record", f"--pid={pid}", f"--duration={seconds}", f"--rate={SAMPLES_PER_S}"
    return subprocess.Popen([*command, "--gil", *options], stdout=subprocess.DEVNULL)


def measure(pids, seconds):
    """By craft: the shares of the time that `scheduled_s` gives, and that awaiting the disk."""
    began_s, before = time.monotonic(), [scheduled_s(pid) for pid in pids.values()]
    samples = []
    while time.monotonic() < began_s + seconds:
        samples.append([awaits_disk(pid) for pid in pids.values()])
        time.sleep(0.37)  # Out of step with the batches.
    shares = np.subtract([scheduled_s(pid) for pid in pids.values()], before)
    shares = np.column_stack([shares / (time.monotonic() - began_s), np.mean(samples, axis=0)])
    return {name: its for name, its in zip(pids, shares, strict=True) if its[0] > 0}


def describe_stacks(paths):
    parts, functions = Counter(), Counter()
    for line in (line for path in paths if path.exists() for line in path.open()):
        stack, _, count = line.rpartition(" ")
        parts[next((part for place, part in PARTS.items() if place in stack), _REST)] += int(count)
        own = [frame for frame in stack.split(";") if "/wakemap/" in frame] or ["none"]
        name, _, place = own[-1].partition(" (")
        functions[f"{place.rpartition('/wakemap/')[2].rstrip(')')} {name}"] += int(count)
    for counts in parts.most_common(), functions.most_common(MOST_FUNCTIONS):
        print("   ", "; ".join(f"{name} {count / parts.total():.0%}" for name, count in counts))


def describe(run, shares, stacks):
    warm = run["phases"]["warm"]
    times = {"first saves": run["first_saves"], "a sensor's own lateness": warm["sensor_lateness"]}
    times["a save, with that"] = warm["save"]
    times |= {f"a batch at {share} of the craft": its for share, its in warm["spread"].items()}
    times |= {"a batch at all craft": warm["freshness"], **warm["queries"]}
    times |= {"all batches, after the last": run["drained"]}
    print(f"{'seconds':32}     p50     p90     p99     max  missed")
    for title, its in times.items():
        ranks = (its[f"{rank}_ms"] for rank in ("p50", "p90", "p99", "max"))
        figures = "".join("    miss" if ms is None else f"{ms / 1000:8.3f}" for ms in ranks)
        print(f"{title:32}{figures}  {its['misses']} of {its['count']}")
    last = Counter(warm["last_craft"])
    groups = {"asked": run["asked"], "unasked": shares.keys() - set(run["asked"])}
    groups["most often last"] = [name for name, _ in last.most_common(len(shares) // 10 or 1)]
    for title, names in groups.items():
        if names := set(names) & shares.keys():
            on_core, queued, in_kernel, on_disk = np.mean([shares[name] for name in names], axis=0)
            was_last = sum(last[name] for name in names) / max(last.total(), 1)
            print(
                f"{len(names)} {title}: {on_core:.1%} on a core ({in_kernel:.1%} in the kernel),"
                f" {queued:.1%} queued for one, {on_disk:.1%} on the disk;"
                f" last for {was_last:.0%} of the batches"
            )
            describe_stacks(stacks.get(title, ()))


def main(options, folder):
    command = sys.executable, "-m", "wakemap", "bench", *options, "--keep", folder / "run"
    given = dict(pairwise(options))
    seconds, warm_up_s = int(given["--seconds"]), int(given["--warm-up"])
    bench = subprocess.Popen([*command, "--json", folder / "report"], stderr=subprocess.PIPE)
    for line in bench.stderr:
        sys.stderr.buffer.write(line)
        if line.startswith(b"Sending"):
            break
    else:
        sys.exit(bench.wait())
    time.sleep(warm_up_s)
    running = json.loads((folder / "run/fleet/running.json").read_text())
    pids = {craft["name"]: craft["pid"] for craft in running["craft"] if craft["pid"]}
    plan = Plan(craft=len(running["craft"]), seconds=1, warm_up_s=0, seed=int(given["--seed"]))
    order = [running["craft"][index]["name"] for index in plan.survivors]
    order, operators = [name for name in order if name in pids], int(given["--operators"])
    chosen = {"asked": order[::-1][: min(operators, PROFILED)], "unasked": order[:PROFILED]}
    stacks = {title: [folder / name for name in names] for title, names in chosen.items()}
    spies = [
        profile(pids[path.name], seconds - warm_up_s, path)
        for paths in stacks.values()
        for path in paths
    ]
    shares = measure(pids, seconds - warm_up_s)
    for spy in spies:
        spy.wait()
    print(bench.communicate()[1].decode()[-1000:])
    describe(json.loads((folder / "report").read_text())["wakemap"], shares, stacks)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        usual = "--seconds", "90", "--warm-up", "30", "--operators", "20", "--seed", "1"
        main([*usual, *sys.argv[1:]], Path(scratch))
