"""Runs a member's part in `history.relay`: it passes calls and replies on, and answers its own."""

import zlib
from collections.abc import Iterable
from contextlib import suppress
from random import Random

from msgspec import DecodeError, msgpack

from wakemap.history.relay import ANYONE, BYTES_S, Calling, Relay
from wakemap.node.driver import Driver
from wakemap.node.past.gathering import Gathering
from wakemap.node.past.keeping import Keeping
from wakemap.node.past.messages import TallyReply, TallyRequest

_PAGE_BYTES = 4000


class Relaying:
    """The links vouch for each hop, as they do for summaries. So nothing here is signed."""

    def __init__(self, driver: Driver, keeping: Keeping, gathering: Gathering) -> None:
        self._driver, self._craft = driver, driver.craft
        self._keeping, self._gathering = keeping, gathering
        self._relay = Relay(driver.craft.me, self._tell, Random())
        self._calling: Calling | None = None

    def _tell(self, neighbours: Iterable[int], data: bytes) -> None:
        with self._driver as core:
            core.tell(neighbours, data)

    async def tend(self) -> None:
        """About once a second."""
        craft, relay = self._craft, self._relay
        if craft.errands or relay.is_busy:
            told = [craft.errands.popleft() for _ in range(len(craft.errands))]
            relay.tick(craft.now, told, craft.neighbours)
        with suppress(OSError, DecodeError, zlib.error):  # The craft's next turn makes up for it.
            while relay.requests:
                trip, asked = relay.requests.pop()
                request = msgpack.decode(asked, type=TallyRequest)
                reply = await self._keeping.answer(request, _PAGE_BYTES)
                if request.to == ANYONE:  # The station then calls one of the holders by name.
                    if not reply.tallies:
                        continue
                    reply.tallies, reply.rest = [], []
                relay.answer(trip, zlib.compress(msgpack.encode(reply)))
            if craft.is_station and craft.ready:
                await self._call()

    async def _call(self) -> None:
        craft, roster = self._craft, self._craft.roster
        bytes_s = BYTES_S / max(len(roster.stations - roster.retired), 1)
        calling = self._calling or Calling(self._relay, craft.now, len(roster.names), bytes_s)
        self._calling = calling
        for member, data in calling.replies(craft.now):
            reply = msgpack.decode(zlib.decompress(data), type=TallyReply)
            await self._gathering.take_relayed(member, reply)
        if calling.is_due(craft.now) and (requests := self._gathering.beyond_direct_links()):
            encoded = {member: msgpack.encode(its) for member, its in requests.items()}
            self._gathering.on_called(requests[calling.call(encoded, craft.neighbours)])
