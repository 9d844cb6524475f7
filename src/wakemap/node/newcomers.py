"""Finds added or moved craft whose seeds are off or have left, and stops one whose id is taken."""

import asyncio
import random
from contextlib import suppress
from itertools import cycle

from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.node.driver import Driver
from wakemap.node.links import addresses

_LOOK_UP_EVERY_S = 5.0  # By then the seeds have served, as a rule.
_AT_ONCE = 64


async def keep_identity(driver: Driver, bundle: Bundle) -> None:
    """Raises if two copies of the fleet's folder gave this craft's id out, and the other won.

    To the fleet, this craft was then a second copy of the other, so what it saved stays counted.
    It also raises if a roster shows the bundle to be damaged, or names a later format.
    """
    own, craft = bundle.open_roster(bundle.roster), driver.craft
    while not own.disputes(craft.roster, craft.me):
        bundle.check_against(craft.roster)
        driver.release.check(craft.roster.format)
        await driver.new_roster()
    durable = asyncio.Event()
    with driver as core:  # So that no later boot disturbs the other.
        core.io.when_durable(durable.set)
    await durable.wait()
    raise WakemapError(
        "another copy of the fleet's folder gave this craft's id to its own"
        f" {craft.roster.name(craft.me)}. Run `wakemap add` there, and install what it makes"
    )


async def seek(driver: Driver, bundle: Bundle) -> None:
    """Until cancelled. Once it has an address, such a craft is probed like any that is silent.

    A silent craft may also have moved. Where its card and its host differ, each gets a turn.
    """
    craft, port = driver.craft, bundle.peer_port

    def unheard() -> frozenset[int]:
        return craft.everyone.difference(craft.cards).union(craft.silent())

    async def locate(other: int, host: str, is_hosts_turn: bool) -> None:
        found = []
        with suppress(WakemapError):
            found = await addresses.look_up(addresses.join(host, port))
        address = addresses.join(found[0], port) if found else ""
        if card := craft.cards.get(other):
            listed = card.presence.address
            has_moved = listed and addresses.split(listed)[0] not in found
            if not (address and has_moved and is_hosts_turn) or _is_local(listed):
                address = listed
        with driver as core:
            if other in unheard() and other not in core.peers.up:
                core.peers.locate(other, address)

    for is_hosts_turn in cycle((True, False)):
        await asyncio.sleep(_LOOK_UP_EVERY_S)
        if others := sorted(unheard()):
            added = craft.roster.added_hosts or {}
            hosts = added | bundle.hosts
            named = [(c, hosts[name]) for c in others if (name := craft.roster.name(c)) in hosts]
            some = random.sample(named, min(len(named), _AT_ONCE))
            await asyncio.gather(*(locate(*pair, is_hosts_turn) for pair in some))


def _is_local(address: str) -> bool:
    """As under `wakemap up`, whose craft must not seek the real ones."""
    return addresses.is_loopback(addresses.split(address)[0])
