"""Addresses as text: `host:port`, with an IPv6 host in brackets. And what names resolve to."""

import asyncio
import ipaddress
import logging
import socket
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import lru_cache

from wakemap.errors import WakemapError

_LOOK_UP_EVERY_S = 2
_LOOK_UP_IN_CONTACT_S = 20

log = logging.getLogger(__name__)


def join(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def family(host: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in host else socket.AF_INET


def split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 1 << 16:
        raise WakemapError(f"{address!r} is not an address; write it as HOST:PORT")
    refuse_link_local(host := host.strip("[]"))
    return host, int(port)


def refuse_link_local(host: str) -> None:
    if "%" in host or host.lower().startswith("fe80:"):
        raise WakemapError(
            f"{host} is link-local: its `%{host.partition('%')[2] or 'INTERFACE'}` part means"
            " nothing on another machine. Give a routable address, such as fd07::1, or a name"
        )


@lru_cache(4096)
def numeric(address: str) -> tuple[str, int] | None:
    """The address if it needs no look-up, which could block."""
    try:
        host, port = split(address)
        return str(ipaddress.ip_address(host)), port
    except (ValueError, WakemapError):
        return None


def is_any(host: str) -> bool:
    return ipaddress.ip_address(host).is_unspecified


def is_loopback(host: str) -> bool:
    return ipaddress.ip_address(host).is_loopback


def route_source(host: str) -> str | None:
    """The address from which this machine would send there. None without a route."""
    with suppress(OSError), socket.socket(family(host), socket.SOCK_DGRAM) as probe:
        probe.connect((host, 1))  # Sends nothing.
        return str(probe.getsockname()[0])
    return None


def is_on_route(own: str, host: str) -> bool:
    """Whether `own` is another address of the interface that leads to `host`."""
    if family(own) != family(host) or (source := route_source(host)) in (own, None):
        return False
    import psutil  # Only a machine with several addresses pays for it.

    interfaces = psutil.net_if_addrs().values()
    return any({own, source} <= {entry.address for entry in each} for each in interfaces)


def _working_hosts() -> set[str]:
    """This machine's, on interfaces that are up and have a carrier."""
    import psutil

    running = {name for name, stats in psutil.net_if_stats().items() if stats.isup}
    interfaces = psutil.net_if_addrs().items()
    return {entry.address for name, each in interfaces if name in running for entry in each}


async def look_up(address: str) -> list[str]:
    """Its hosts: those that have a route first, then IPv4 first."""
    if known := numeric(address):
        return [known[0]]
    name = split(address)[0]
    try:
        found = await asyncio.get_running_loop().getaddrinfo(name, None, type=socket.SOCK_DGRAM)
    except (OSError, UnicodeError) as error:
        raise WakemapError(f"cannot resolve {name}: {error}") from error
    hosts = {str(entry[4][0]) for entry in found}
    if not (usable := [host for host in hosts if numeric(join(host, 1))]):
        refuse_link_local(hosts.pop())
    return sorted(usable, key=lambda host: (route_source(host) is None, ":" in host, host))


class Names:
    """Where this craft and its seeds are. Names may resolve late, or to new addresses."""

    def __init__(self, own: str, seeds: Sequence[str], may_route: bool) -> None:
        self._own, self._seeds, self._may_route = own, seeds, may_route
        self._ports = {name: split(name)[1] for name in (own, *seeds)}
        self._hosts: dict[str, list[str]] = {}
        self._errors: dict[str, str] = {}
        self.seeds: list[str] = []
        """All their addresses, since any may be dead. It is changed in place."""

    def _addresses(self, name: str) -> list[str]:
        return [join(host, self._ports[name]) for host in self._hosts.get(name, ())]

    async def _look_up(self, name: str) -> None:
        """A name that stops resolving keeps its last address."""
        try:
            self._hosts[name] = await look_up(name)
        except WakemapError as error:
            self._errors[name] = str(error)
        self.seeds[:] = [address for seed in self._seeds for address in self._addresses(seed)]

    async def look_up_all(self) -> None:
        await asyncio.gather(*map(self._look_up, self._ports))
        if self._own not in self._hosts:
            log.warning("this craft's own address is in doubt: %s", self._errors[self._own])

    async def follow(self, in_contact: Callable[[], bool]) -> None:
        async def follow_one(name: str) -> None:
            while True:
                for _ in range(_LOOK_UP_IN_CONTACT_S // _LOOK_UP_EVERY_S):
                    await asyncio.sleep(_LOOK_UP_EVERY_S)
                    if name not in self._hosts or not in_contact():
                        break
                await self._look_up(name)

        await asyncio.gather(*(follow_one(name) for name in self._ports if not numeric(name)))

    def own_hosts(self) -> list[str]:
        """Where other craft find this one, the best first.

        Debian resolves a machine's own name to loopback. The route to a seed then tells.
        """
        named = self._hosts.get(self._own, [])
        if named[1:]:
            working = _working_hosts()
            named = sorted(named, key=lambda host: host not in working)
        seeds = [self._hosts[seed][0] for seed in self._seeds if seed in self._hosts]
        remote = [seed for seed in seeds if not is_loopback(seed)]
        if not (self._may_route and remote):
            return named
        outward = [host for host in named if not is_loopback(host)]
        return outward or list(filter(None, map(route_source, remote)))

    def troubles(self, of_address: Callable[[str], str | None]) -> list[str]:
        """Why each seed gives no contact."""
        found = []
        for seed in dict.fromkeys(self._seeds):
            whys = {address: of_address(address) for address in self._addresses(seed)}
            if not whys:
                found.append(self._errors[seed])
            elif all(whys.values()):
                found += [
                    f"{seed}{'' if seed == at else f' at {at}'}: {why}" for at, why in whys.items()
                ]
        return found if self._seeds else ["it knows no other craft's address; give --seed"]
