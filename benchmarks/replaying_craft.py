"""A craft that is also offered the recorded steps of craft that do not run."""

import asyncio
import pickle
import sys
import time

from msgspec.structs import replace

from wakemap import cli, model
from wakemap.node import run
from wakemap.replication import home

ORDERS = "replay.pickle"
"""In the fleet's folder: the craft that replays, and each step with its time and its craft."""


async def replay(folder, me, driver):
    while not (folder / ORDERS).exists():
        await asyncio.sleep(0.1)
    with open(folder / ORDERS, "rb") as orders:
        moments = pickle.load(orders) if pickle.load(orders) == me else {}
    for at_s, steps in moments.items():
        await asyncio.sleep(at_s - time.monotonic())
        with driver as core:
            for craft, step in steps:
                head = core.face.summaries[home(craft)]
                body = model.patch(head.body, step, 0)
                core.face._replica.offer(replace(head, n=head.n + 1, body=body, settled=False))


def main():
    tasks, plain = [], run.assemble

    def assemble(options, bundle, driver, *others):
        tasks.append(asyncio.create_task(replay(options.data.parents[1], bundle.craft, driver)))
        return plain(options, bundle, driver, *others)

    run.assemble = assemble
    sys.exit(cli.main())


if __name__ == "__main__":
    main()
