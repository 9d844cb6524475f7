"""Each event costs a commit, so a craft that hears news all the time tells it in few events."""

import asyncio
import time

import uvloop
from node.read_replica import A, B, Replica, next_event, watching

from wakemap.replication import stream_name

PERIOD_S = 0.4


def test_a_stream_of_news_takes_one_commit_a_period_and_its_last_step_is_told():
    async def run():
        replica, commits = Replica(), []
        replica.recall.keep = lambda: commits.append(0) or 0
        replica.publish({A: 1, B: 1})
        began_s, told = time.monotonic(), {}
        async with watching(replica, clock=time.monotonic) as (reader, _):
            for n in range(2, 101):
                replica.publish({(A, B)[n % 2]: n})
                await asyncio.sleep(0.001)
            while told != {stream_name(A): 100, stream_name(B): 99}:
                told |= await next_event(reader)
        assert len(commits) <= 2 + (time.monotonic() - began_s) / PERIOD_S

    uvloop.run(run())
