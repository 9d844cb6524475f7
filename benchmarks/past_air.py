"""What tallies add to the radios' load, on the production core and the channel of `air_model`.

    PAST="3500 10 corner" python benchmarks/past_air.py steady --motion patrol ...

It takes the options of `air_model.py`. `PAST` has the bytes of a reply, the seconds between calls,
and where the station is: `corner` or `middle`. A craft that stays in the air plays the station. It
calls far more often than its budget allows. The load that is printed is that of the true budget.
"""

import os
from collections import Counter
from functools import partial
from random import Random

import air_model
import click
import numpy as np

from wakemap.history import relay

SIZE, PAUSE_S, WHERE = os.environ.get("PAST", "3500 10 corner").split()
LAST_S = 130
"""Of the run, in which no call is made."""
plain = air_model.phase


def phase(air, name, span_s):
    relays, counts, first, clock = {}, Counter(), len(air.seconds), air.clock
    stays = [air.patrols.at(air.age_s + clock.now + s)[1] for s in range(0, span_s + 20, 10)]
    away_m = np.hypot(*(air.places - air.places.mean(axis=0) * (WHERE == "middle")).T)
    station = air.nodes[np.where(np.all(stays, axis=0), away_m, np.inf).argmin()]

    def tell(craft, readers, data):
        counts[("floods", "parts", "acknowledgements")[data[1]]] += 1
        craft.tell(readers, data)

    def relay_of(node):
        if node.craft not in relays:
            relays[node.craft] = relay.Relay(node.me, partial(tell, node.craft), Random(node.me))
        return relays[node.craft]

    calling = relay.Calling(relay_of(station), clock.now, 300, 1e6, int(PAUSE_S))
    ends_at = clock.now + span_s - LAST_S

    def tend(node):
        own, face = relay_of(node), node.craft.face
        own.tick(clock.now, [face.errands.popleft() for _ in [*face.errands]], face.neighbours)
        while own.requests:
            own.answer(own.requests.pop()[0], bytes(int(SIZE)))
        if node is station:
            counts["replies"] += len(calling.replies(clock.now))
            if calling.is_due(clock.now) and clock.now < ends_at:
                flying = [its.me for its in air.nodes if its.craft and its is not station]
                clock.random.shuffle(flying)
                calling.call(dict.fromkeys(flying, bytes(32)), face.neighbours)
                counts["calls"] += 1

    def each_second(node):
        if node.craft:
            node.step(partial(tend, node))
        clock.after(1, partial(each_second, node))

    for node in air.nodes:
        clock.after(clock.random.random(), partial(each_second, node))
    report = plain(air, name, span_s)
    load = sum(second.get("tallies", 0) for second in air.seconds[first:])
    spent = counts["calls"] * 800 + counts["replies"] * int(SIZE)
    click.echo(
        f"{dict(counts)} in {span_s} s. At the worst place {load.max():.0f} B, for {spent} B of the"
        f" budget: {load.max() / spent * relay.BYTES_S * 8e-3:.2f} kbit/s if all of that is spent"
    )
    return report


if __name__ == "__main__":
    air_model.phase = phase
    air_model.main()
