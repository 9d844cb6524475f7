"""The production core on modelled radios of short range, in simulated time.

\b
steady  traffic, on a fleet that is already up
cold    a new fleet starts, with its traffic
stop    the inputs stop; then the fleet is told to settle
heal    they stop as a ten-minute partition heals
part    the same, but the ten minutes are run, so that no craft has booted meanwhile
cut     they stop with a power cut, and all boot again
land    they stop as a quarter of the craft go off
back    they stop as a quarter return from 25 minutes off
empty   traffic goes on as one craft boots with an empty disk
shore   standing craft; then with an empty station in the densest place; then without it again
shift   a quarter is off, then another; 20 s later the power is cut, and a third stays off

The statistics are the real model's, recorded from a few sectors and reused. Time apart is put on
the disks, not run. Clocks differ and drift, and frames leave a little late. The cipher's
bytes are counted. With --kbit, frames collide as in `wakemap.lab.channel`.
"""

import gc
import importlib
import time
from ast import literal_eval
from collections import Counter
from functools import cache, partial
from pathlib import Path
from random import Random

import click
import numpy as np
from air_channel import Air, share_work
from msgspec import msgpack
from msgspec.structs import replace
from scipy.sparse.csgraph import connected_components
from scipy.spatial.distance import cdist

from wakemap.lab.bench import ageing
from wakemap.replication import Craft, Effects, Settings, owner, provisioned
from wakemap.replication.limits import LIMITS
from wakemap.replication.saving.ledger import Standing
from wakemap.replication.saving.placement import KEEPERS
from wakemap.replication.state.landmarks import EVERY

BOOTS_S = 5  # After a power cut, as for 300 processes on 32 cores.
MOTIONS = click.Choice(["stand", "patrol", "roam"])


def holders(places):
    """For each craft, itself and its keepers."""
    return [
        away_m.argsort()[: 1 + KEEPERS].tolist()
        for away_m in cdist(places, places) - np.eye(len(places))
    ]


def install(air, apart_s=0, running=(0, 1)):
    """Each side's disks hold its own streams as they are `apart_s` later, if it was running."""
    random, first = Random(air.o["seed"]), air.age_s * (air.tapes is air.young)
    blank = dict.fromkeys(range(len(air.nodes)), ageing.Aged(1, b"", b"", b""))
    heads, together = ageing.heads(blank, Random(0)), holders(air.places)
    parted = holders(air.places + 1e6 * air.sides[:, None])
    starts = [first + random.randrange(EVERY) for _ in air.nodes]

    @cache
    def version(craft, at):
        coarse, fine = air.tapes[craft % len(air.tapes)][at]
        n = (air.age_s - first) // EVERY * EVERY + at
        return replace(heads[craft], n=n, body=coarse, fine=fine)

    for side in set(sides := air.sides.tolist()):
        settings = Settings(len(air.nodes), "", 0, b"", short_range=True, direct=False)
        witness, held = Craft(settings, Effects(0, random), air.codec, provisioned()), []
        are_few = len(sides) - sides.count(side) <= LIMITS.few_off
        for craft, its_side in enumerate(sides):
            last = starts[craft] + apart_s * (its_side == side and side in running)
            for at in (
                *range(0, last - last % EVERY, EVERY),
                *range(last - last % EVERY, last + 1),
            ):
                if version(craft, at).n:
                    witness.replica.offer(version(craft, at))
            near = (parted if its_side == side and side in running else together)[craft]
            held += [(version(craft, last), near)] if version(craft, last).n else []
            has_landed = air.patrols and its_side not in running
            is_settled = are_few and (has_landed or side in air.sides[near])
            if its_side != side and side in running and is_settled:
                witness.replica.offer(version(craft, last).settle())
        checkpoint = witness.checkpoint()()
        for node in air.nodes:
            if air.sides[node.me] == side:
                its = [head for head, near in held if node.me in near]
                node.records = ageing.ledger(node.me, its, air.codec, b"")
                standing = msgpack.decode(node.records["state"], type=Standing)
                keepers = frozenset(parted[node.me][1:])
                node.records["state"] = msgpack.encode(replace(standing, keepers=keepers))
                node.checkpoint = checkpoint


def boot(air, nodes, within_s=2):
    for node in nodes:
        node.craft = None
        air.clock.after(air.clock.random.random() * within_s, node.boot)


def account(air, first, rate=True):
    """The busiest channel's load since that second, by kind."""
    seconds = air.seconds[first:]
    total = {kind: sum(s.get(kind, 0) for s in seconds) for kind in set().union(*seconds)}
    count, load = total.pop("#"), sum(total.values())
    at, unit = load.argmax(), 8e-3 / len(seconds) if rate else 1e-3
    each = np.cumsum([0 * load, *(sum(s.values()) - s.get("#", 0) + 0 * load for s in seconds)], 0)
    window = min(10, len(seconds))
    worst = (each[window:] - each[:-window]).max() * 8e-3 / window
    kinds = sorted(((its[at] * unit, kind) for kind, its in total.items()), reverse=True)
    return (
        f"busiest {load[at] * unit:.0f} {'kbit/s' if rate else 'kB'},"
        f" median {np.median(load) * unit:.0f}, worst 10 s {worst:.0f} kbit/s,"
        f" {count[at] / len(seconds):.0f} frames/s\n    "
        + ", ".join(f"{kind} {size:.1f}" for size, kind in kinds if size >= 0.2)
    )


def phase(air, name, span_s):
    """Runs, and returns a function that reports once the batches have had time to spread."""
    channel = air.channel
    began, first, copies, lost = air.clock.now, len(air.seconds), channel.copies, channel.lost
    on_air_s = np.array([station.on_air_s for station in channel.stations])
    air.clock.run(span_s)
    duties = ([station.on_air_s for station in channel.stations] - on_air_s) / span_s
    duty, sent = duties.max(), Counter()
    for second in air.senders[first:]:
        sent.update({kind: its[duties.argmax()] / span_s for kind, its in second.items()})
    load, loss = account(air, first), (channel.lost - lost) / (channel.copies - copies)
    load += "\n    busiest craft, B/s: " + ", ".join(f"{k} {n:.0f}" for k, n in sent.most_common(6))

    def report():
        since, cut_off = max(began - 30, 3), np.array(air.cut_off)
        up = [node for node in air.nodes if node.craft and node.booted_at < since]
        up = [node for node in up if not cut_off[int(since) :, node.me].any()]
        saved = [save for save in air.saved if began <= save[0] < began + span_s]
        fresh = [
            max(next((t for m, t in air.seen[s, node.me] if m >= n), 99 + at) for node in up) - at
            for at, done, s, n in saved
            if not s % 8 and not cut_off[int(at) : int(done) + 2, owner(s)].any()
        ]
        saves = [done - at for at, done, _, _ in saved]
        fresh, saves = (np.percentile(times or [0], [50, 99]) for times in (fresh, saves))
        share = len(saved) * air.o["every"] / span_s / sum(bool(n.craft) for n in air.nodes)
        click.echo(
            f"{name}: fresh {fresh[0]:.2f}, p99 {fresh[1]:.2f} s; save {saves[0] * 1e3:.0f},"
            f" p99 {saves[1] * 1e3:.0f} ms; {share:.0%} saved; loss {loss:.0%};"
            f" {cut_off[int(since) :].any(axis=0).sum()} cut off; on the air {duty:.1%}; {load}"
        )

    return report


def agree(air, name, most_s, settled=False):
    """Until all answer reads and hold the same summaries, and have kept them."""
    air.sensing, air.has_stopped, began, first = False, True, air.clock.now, len(air.seconds)
    for node in air.nodes:
        node.backlog.clear()
    since, before, load, behind = None, None, "", []
    while air.clock.now < (began + most_s if since is None else since + air.o["stay"]):
        air.clock.run(1)
        up = [node.craft for node in air.nodes if node.craft]
        marks = [{k: s.mark for k, s in craft.replica.summaries.items()} for craft in up]
        best = {key: max(its.get(key, 0) for its in marks) for key in set().union(*marks)}
        behind.append(sum(len(best.items() - its.items()) for its in marks))
        done = all(craft.ready for craft in up) and (
            not settled or all(m & 1 for m in best.values())
        )
        is_saving = any(node.in_flight for node in air.nodes if node.craft)
        if behind[-1] or is_saving or not done or air.clock.now < began + 2:
            since = None
        elif since is None or best != before:
            since, load = air.clock.now, account(air, first, rate=False)
        before = best
    took = (
        f"identical after {since - began:.0f} s; {load}"
        if since
        else f"never; {account(air, first, False)}"
    )
    behind = behind[: int((since or 1e9) - began)]
    click.echo(f"{name}: {took}\n    {len(best)} streams; pairs behind each second: {behind}")


def trace(air, every_s):
    if air.seconds:
        up = [node.craft for node in air.nodes if node.craft]
        lacks = [len(craft._radio._wants.lacks) for craft in up]
        click.echo(
            f"{air.clock.now:.0f} s: {sum(craft.ready for craft in up)} of {len(up)} ready,"
            f" {sum(craft._recovery.caught_up for craft in up)} caught up,"
            f" {np.mean(lacks):.1f} lacks, most {max(lacks)}; {account(air, -every_s)}"
        )
    air.clock.after(every_s, partial(trace, air, every_s))


def fly(air, returns):
    """Craft that land lose their power, and those that take off boot. Notes when they answer.

    That ends with the inputs: a take-off would begin the 30 s anew.
    """
    if air.has_stopped:
        return
    _, on = air.patrols.at(air.age_s + air.clock.now)
    for node in air.nodes:
        if on[node.me] and not node.craft:
            node.boot()
            returns[node] = None
        elif not on[node.me]:
            node.craft = None
        elif returns.get(node, 0) is None and node.craft.ready:
            returns[node] = round(air.clock.now - node.booted_at)
    air.clock.after(1, partial(fly, air, returns))


def shift(air, cut, span_s):
    """Another quarter is off, such that the rest are joined."""
    while True:
        on = np.sort(air.rng.permutation(len(air.nodes))[len(air.nodes) // 4 :])
        if connected_components(air.hears[on][:, on])[0] == 1:
            break
    for node in air.nodes:
        node.craft = None if cut or node.me not in on else node.craft
    boot(air, [air.nodes[i] for i in on if not air.nodes[i].craft])
    air.clock.run(span_s)


def fill(air, node):
    began, first = air.clock.now, len(air.seconds)
    node.records, node.checkpoint = {}, []
    node.boot()
    ready = air.clock.run_until(lambda: node.craft.ready, 180)
    took = f"answers after {air.clock.now - began:.0f} s" if ready else "never"
    click.echo(f"empty: {took}; {account(air, first, rate=False)}")


def beside_a_station(air, station, span_s):
    reports = [phase(air, "before", span_s)]
    fill(air, station)
    air.clock.run(air.o["boot"] + 30)
    first = len(air.senders)
    reports.append(phase(air, "with the station", span_s))
    sent = sum(its[station.me] for s in air.senders[first:] for k, its in s.items() if k != "#")
    click.echo(f"the station sends {sent * 8e-3 / span_s:.2f} kbit/s")
    air.clock.run(air.o["stay"])
    reports.pop()()
    station.craft = None
    air.clock.run(air.o["stay"])
    reports.append(phase(air, "after", span_s))
    air.clock.run(air.o["stay"])
    for report in reports:
        report()


def run(air, scenario, o):
    nodes, random = air.nodes, air.clock.random
    if o["trace"]:
        trace(air, o["trace"])
    quarter = random.sample(nodes, len(nodes) // 4)
    off, returns = quarter if scenario in ("back", "shift") else [], {}
    if air.patrols:
        off = [node for node, on in zip(nodes, air.patrols.at(air.age_s)[1], strict=True) if not on]
    if scenario == "shore":
        air.places[-1], off = air.places[air.hears.sum(axis=1).argmax()], nodes[-1:]
    west = (air.places[:, 0] < np.median(air.places[:, 0])).astype(int)
    if scenario == "heal":
        air.part(west)
        install(air, 600)
    elif off and scenario != "cold":
        air.part(np.array([node in off for node in nodes], int))
        install(air, o["off_s"], running=(0,))
        air.part(0 * air.sides)
    elif scenario != "cold":
        install(air)
    boot(air, [node for node in nodes if node not in off])
    if air.patrols:
        air.clock.after(2, partial(fly, air, returns))
    if scenario == "cold":
        air.sensing, span_s = True, max(10, o["seconds"] // 8)
        starts = range(0, o["seconds"], span_s)
        reports = [phase(air, f"{at} to {at + span_s} s", span_s) for at in starts]
        click.echo(f"in all: {account(air, 0)}")
        air.clock.run(o["stay"])
        click.echo(f"last refusal at {air.refused_at:.0f} s")
        return [report() for report in reports]
    air.clock.run(o["boot"])
    air.sensing = True
    for node in nodes if scenario == "cut" else ():
        air.clock.after(random.uniform(0, o["warm_up"]), node.save_checkpoint)
    air.clock.run(o["warm_up"])
    if scenario == "steady":
        report = phase(air, "steady", o["seconds"])
        air.clock.run(o["stay"])
        for node, took_s in returns.items():
            since_s = air.clock.now - node.booted_at
            click.echo(f"back: {f'after {took_s}' if took_s else f'not in {since_s:.0f}'} s")
        return report()
    if scenario == "shore":
        return beside_a_station(air, nodes[-1], o["seconds"])
    if scenario == "part":
        air.part(west)
        air.clock.run(600)
    if scenario == "empty":
        return fill(air, random.choice(nodes))
    if scenario == "shift":
        shift(air, cut=False, span_s=20)
        shift(air, cut=True, span_s=o["after"])
        return agree(air, scenario, 75)
    air.part(0 * air.sides)
    if scenario == "cut":
        boot(air, [node for node in nodes if node.craft], BOOTS_S)
    elif scenario == "back":
        boot(air, off)
    for node in quarter if scenario == "land" else ():
        node.craft = None
    agree(air, scenario, 75)
    if scenario == "stop":
        nodes[0].step(nodes[0].craft.settle)
        agree(air, "told to settle", 90, settled=True)


@click.command(help=__doc__)
@click.argument(
    "scenario",
    type=click.Choice(
        "steady cold stop heal part cut land back empty shore shift".split()  # noqa: SIM905
    ),
)
@click.option("--age", default=24.0, help="Hours in service, but for `cold`.")
@click.option("--hour", type=float, help="Of the day. Without it, saves carry no tallies.")
@click.option("--craft", default=300)
@click.option("--range-km", default=5.0)
@click.option("--loss", default=0.02)
@click.option("--kbit", default=0, help="The channel's rate. 0 has no air time or collisions.")
@click.option("--kbit-from", default=0, help="The second from which that holds.")
@click.option("--jitter-ms", default=1.0, help="The mean of the delay before a frame is sent.")
@click.option("--radio-kbit", default=0, help="What the craft are told. The default is --kbit.")
@click.option("--duty", type=float, help="The share of an hour for which a craft may send.")
@click.option(
    "--detail", type=float, help="A budget of detail, B/s. The default is a real craft's."
)
@click.option("--km", type=(float, float), help="The area. The default has sectors of 2.3 km.")
@click.option("--port", default=0, help="So many stand within 6 km by 6, halfway along the coast.")
@click.option("--motion", type=MOTIONS, default="stand", help="Of a patrol, a third are off.")
@click.option("--bodies", type=MOTIONS, help="Whose statistics to use. The default is --motion.")
@click.option("--world", default="fields12", help="Of those statistics. `mixed` has fewer cells.")
@click.option("--up-s", default=1, help="The first boots' pieces are of any age up to this.")
@click.option("--off-s", default=1500, help="For which those that return have been off.")
@click.option("--after", default=12, help="Seconds of traffic after the power cut of `shift`.")
@click.option("--every", default=1, help="Seconds between a sensor's batches.")
@click.option("--boot", default=18, help="Seconds before the traffic.")
@click.option("--warm-up", default=12, help="Seconds of traffic before anything is measured.")
@click.option("--seconds", default=16, help="That are measured, in `steady` and `cold`.")
@click.option("--stay", default=15, help="Seconds for which an agreement is watched.")
@click.option("--trace", default=0, help="Print the state and the load every so many seconds.")
@click.option("--seed", default=1)
@click.option("--tape-s", default=2200, help="The length of the recordings.")
@click.option("--cache", type=Path, required=True, help="A folder for the recordings.")
@click.option("--set", "changes", multiple=True, help="A constant to change: relay.WORTH=1")
def main(scenario, changes, **o):
    for name, value in (change.split("=") for change in changes):
        module, constant = name.split(".")
        module = importlib.import_module(f"wakemap.replication.spread.{module}")
        setattr(module, constant, literal_eval(value))
    share_work()
    gc.disable()
    o["station"] = scenario == "shore"
    run(Air(o | {"age": 0} if scenario == "cold" else o), scenario, o)
    click.echo(f"{time.process_time():.0f} s of CPU")


if __name__ == "__main__":
    main()
