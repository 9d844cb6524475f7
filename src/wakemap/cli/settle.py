"""`wakemap settle`: has every stream publish what it holds back."""

import asyncio
import time
from math import inf

import click

from wakemap.cli import _ask
from wakemap.cli._options import POSITIVE, duration
from wakemap.client import ClientError, Unavailable, session

_ORDER_EVERY_S = 20.0
"""The craft that took an order may have gone off before it could pass that on."""


@click.command()
@_ask.options("sensor", sends=False)
@duration("--patience", POSITIVE, "Give up after this long without progress.", 120)
def command(target: _ask.Target, patience_s: float) -> None:
    """Have every stream publish all that it has saved, and wait until it has.

    On radios, a fleet otherwise leaves that until batches flow again.
    """
    count = asyncio.run(_settle(target, patience_s))
    click.echo(f"Nothing is held back at the {count} craft that answer.")


async def _settle(target: _ask.Target, patience_s: float) -> int:
    async with session(target.ca) as http:
        least, moved_s, ordered_s = inf, -inf, -inf
        while True:
            polled = await target.survey(http, "/v1/settle", 5)
            held = {name: a.reply["holding_back"] for name, a in polled.items() if a.status == 200}
            if not held:
                failed = max(polled.values(), key=lambda attempt: attempt.status)
                raise ClientError(failed.error, failed.status, failed.reply)
            if not any(held.values()):
                return len(held)
            if sum(held.values()) < least:
                least, moved_s = sum(held.values()), time.monotonic()
            elif time.monotonic() - moved_s > patience_s:
                raise Unavailable(
                    f"{max(held.values())} streams still hold back: their sensors go on sending,"
                    " or their craft and its keepers are all off"
                )
            if time.monotonic() - ordered_s > _ORDER_EVERY_S:
                ordered_s = time.monotonic()
                await target.order_settling(http, [name for name in held if held[name]])
            await asyncio.sleep(0.5)
