"""Radios of short range for real craft on one machine: a network namespace for each.

A craft's interface `radio` ends in the hub's namespace, where the kernel copies each frame to the
craft in range, and loses each copy by itself. There is no delay, collision or shared rate:
`shared_air` adds those. A second interface carries the craft's API on its usual 127.x address, to
the hub alone.
"""

import json
import math
import os
import threading
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import numpy as np
from scipy.sparse.csgraph import connected_components
from scipy.spatial.distance import cdist

from wakemap.area import Area, Floats
from wakemap.errors import WakemapError
from wakemap.lab.network import CLONE_NEWNET, NAMESPACE, PrivateNetwork, call_kernel, run_tool
from wakemap.lab.worlds import World
from wakemap.lab.worlds.flows import Ints
from wakemap.replication import QUORUM

INTERFACE = "radio"
_ETHERNET_HEADER_BYTES = 14
_MAC = "02:00:00:00:00:01"
_QUIET = {"ipv6/conf/default/disable_ipv6": 1, "ipv4/conf/default/route_localnet": 1}
_GROUP = 1


def area_for(craft: int) -> Area:
    """Sectors are as large as those of 300 craft in 40 km by 40 km."""
    side_m = round(40_000 * math.sqrt(craft / 300), -2)
    return Area(width_m=side_m, height_m=side_m)


def groups(places: Floats, range_m: float) -> Ints:
    """A number for each craft, which it shares with all that a chain of radios joins it to."""
    return connected_components(cdist(places, places) <= range_m)[1]


def _faults(places: Floats, range_m: float) -> tuple[int, int]:
    """How many groups there are, and how many craft reach too few others to save."""
    reached = (cdist(places, places) <= range_m).sum(axis=1) - 1
    return len(set(groups(places, range_m))), int((reached < min(QUORUM, len(places) - 1)).sum())


def gathered(places: Floats, range_m: float, craft: Sequence[int]) -> Floats:
    """All drawn towards their centre, just so far that these craft can work as one fleet."""
    while _faults(places[list(craft)], range_m) > (1, 0):
        places = places + (places.mean(axis=0) - places) / 20
    return places


def places_in(world: World, seed: int, range_km: float) -> Floats:
    """Each craft at a random place in its sector. Refuses craft that stand and could not work."""
    places = world.sectors.scatter(np.random.default_rng(seed))
    if world.patrols:
        return gathered(places, range_km * 1000, range(len(places)))
    parts, lonely = _faults(places, range_km * 1000)
    if parts > 1 or lonely:
        raise WakemapError(
            f"At a range of {range_km:g} km these craft form {parts} groups, and {lonely} reach"
            " fewer than the two that a save needs. Give a longer range, or another --seed."
        )
    return places


def radio_address(host: str) -> str:
    """Of the craft whose peer host on loopback is this. A port stays as it is."""
    return ".".join(["10.1", *host.split(".")[2:]])


def mac(station: int) -> str:
    return f"02:01:00:00:{station >> 8:02x}:{station & 255:02x}"


def hub_end(station: int) -> str:
    return f"r{station}"


@dataclass(slots=True)
class _Station:
    number: int
    namespace: int
    host: str = ""
    """The peer address of the craft that last started here, by which faults name it."""
    rules: str = ""
    sent_bytes: int = 0


class Air:
    """`places` is by station, in the order in which craft first start."""

    def __init__(
        self, network: PrivateNetwork, places: Floats, range_m: float, loss: float
    ) -> None:
        self.places = places
        self._run = network.run
        self._range_m = range_m
        self._usual_loss = self._loss = loss
        self._hub = os.open(NAMESPACE, os.O_RDONLY)
        self._stations: dict[str, _Station] = {}
        self._cut: set[tuple[str, str]] = set()
        self._load_bytes: Counter[str] = Counter()
        self._side: set[str] = set()
        self._crossed_bytes = 0
        self._turn = threading.RLock()
        set_kernel(_QUIET)
        self._run("nft", "add table netdev air")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._run("nft", "delete table netdev air")
        if self._stations:
            self._run("ip", "link", "delete", "group", str(_GROUP))
        for handle in (self._hub, *(station.namespace for station in self._stations.values())):
            os.close(handle)

    def equip(self, command: list[str]) -> list[str]:
        """A craft's command for direct links, with a radio in place of its address and seeds."""
        return [*command[: command.index("--peer")], "--radio", INTERFACE]

    def seat(self, craft: Iterable[tuple[str, str]]) -> list[str]:
        """Takes each craft's API host and peer host. Returns the paths of their namespaces."""
        with self._turn:
            hub, stations = [], []
            for api, host in craft:
                if api not in self._stations:
                    number = self._add_station(api).number
                    hub += [
                        f"link set {hub_end(number)} up group {_GROUP}",
                        f"link set a{number} up arp off group {_GROUP}",
                    ]
                    hub += [f"route add {api} dev a{number} src 127.0.0.1 table local"]
                stations.append(station := self._stations[api])
                if station.host != host:
                    station.host, address = host, radio_address(host)
                    with self.inside(api):
                        run_ip(
                            [f"addr flush {INTERFACE}", f"addr add {address}/16 dev {INTERFACE}"]
                        )
            self._run("ip", "-batch", "-", script="\n".join(hub))
            self._connect()
            return [f"/proc/{os.getpid()}/fd/{station.namespace}" for station in stations]

    def _add_station(self, api: str) -> _Station:
        number, hub = len(self._stations), f"/proc/{os.getpid()}/fd/{self._hub}"
        if number == len(self.places):  # A craft that was added, or a copy of one.
            self.places = np.vstack([self.places, self.places.mean(axis=0)])
        call_kernel("unshare", CLONE_NEWNET)
        try:
            station = self._stations[api] = _Station(number, os.open(NAMESPACE, os.O_RDONLY))
            set_kernel(_QUIET)
            peer = f"type veth peer name a{number} address {_MAC} netns {hub}"
            run_ip(
                [
                    f"link add {INTERFACE} address {mac(number)} up type veth"
                    f" peer name {hub_end(number)} netns {hub}",
                    f"link add api address {_MAC} up arp off {peer}",
                    f"addr add {api} dev api scope global",
                    "route add 127.0.0.1 dev api",
                ]
            )
        finally:
            call_kernel("setns", self._hub, CLONE_NEWNET)
        return station

    @contextmanager
    def inside(self, api: str) -> Iterator[None]:
        """What this thread starts meanwhile runs in that craft's namespace."""
        call_kernel("setns", self._stations[api].namespace, CLONE_NEWNET)
        try:
            yield
        finally:
            call_kernel("setns", self._hub, CLONE_NEWNET)

    def reach(self) -> dict[str, list[str]]:
        """By peer host: those that hear it."""
        hosts = [station.host for station in self._stations.values()]
        return {
            host: [hosts[i] for i in near] for host, near in zip(hosts, self._near, strict=True)
        }

    def stranded(self, up: Sequence[int]) -> set[int]:
        """Those of these stations that have too few of the others in range to save."""
        near = cdist(*[self.places[list(up)]] * 2) <= self._range_m
        return {station for station, row in zip(up, near, strict=True) if row.sum() <= QUORUM}

    def _connect(self) -> None:
        stations = list(self._stations.values())
        at = self.places[: len(stations)]
        self._near = [
            [
                other
                for other in np.flatnonzero(row <= self._range_m).tolist()
                if other != own.number and (own.host, stations[other].host) not in self._cut
            ]
            for own, row in zip(stations, cdist(at, at), strict=True)
        ]
        self._carry()

    def _carry(self) -> None:
        self._copy_to(self._near)

    def _copy_to(self, readers: list[list[int]]) -> None:
        kept = f"numgen random mod 10000 >= {round(self._loss * 1e4)}" if self._loss else ""
        script = []
        for station, near in zip(self._stations.values(), readers, strict=True):
            chain, end = f"netdev air c{station.number}", hub_end(station.number)
            rules = "\n".join(f'add rule {chain} {kept} dup to "{hub_end(i)}"' for i in near)
            hook = f'type filter hook ingress device "{end}" priority 0; policy drop;'
            rules = f"add chain {chain} {{ {hook} }}\nflush chain {chain}\n{rules}"
            if rules != station.rules:
                script.append(rules)
                station.rules = rules
        if script:
            self._run("nft", "-f", "-", script="\n".join(script))

    def _change(self, **changes: object) -> None:
        with self._turn:
            self.counters()  # What was sent so far was heard under the old conditions.
            vars(self).update(changes)
            self._connect()

    def move(self, places: Floats) -> None:
        """Of the first stations. One that was added stays where it is."""
        with self._turn:
            self._change(places=np.vstack([places, self.places[len(places) :]]))

    def gather(self, craft: Sequence[int], places: Floats | None = None) -> bool:
        """Brings these craft within reach of each other. Whether any were not, at these places."""
        places = self.places if places is None else places
        self.move(near := gathered(places, self._range_m, craft))
        return near is not places

    def cut(self, pairs: Iterable[tuple[str, str]]) -> None:
        """Each pair's second no longer hears its first, in place of the last cut."""
        self._change(_cut=set(pairs))

    def lose(self, percent: int) -> None:
        """With 0, the radios' own loss remains."""
        self._change(_loss=max(percent / 100, self._usual_loss))

    def count_between(self, hosts: Iterable[str]) -> None:
        """Counts, from zero, what these craft send within range of the others, and the reverse."""
        self._change(_side=set(hosts), _crossed_bytes=0)

    def crossed_bytes(self) -> int:
        self.counters()
        return self._crossed_bytes

    def counters(self) -> tuple[dict[str, int], dict[str, int]]:
        """The bytes that each craft has sent, and all that was sent in its range, its own too."""
        with self._turn:
            for station, heard_by, total in zip(
                self._stations.values(), self.reach().values(), self._sent_bytes(), strict=False
            ):
                new, station.sent_bytes = total - station.sent_bytes, total
                self._load_bytes.update(dict.fromkeys([station.host, *heard_by], new))
                if len({host in self._side for host in (station.host, *heard_by)}) > 1:
                    self._crossed_bytes += new
            return {s.host: s.sent_bytes for s in self._stations.values()}, dict(self._load_bytes)

    def _sent_bytes(self) -> list[int]:
        listing = json.loads(self._run("ip", "-json", "-stats", "link", "show", "type", "veth"))
        links = {link["ifname"]: link["stats64"]["rx"] for link in listing}
        ends = (links[hub_end(station.number)] for station in self._stations.values())
        return [end["bytes"] - _ETHERNET_HEADER_BYTES * end["packets"] for end in ends]

    def on_air_s(self) -> dict[str, float]:
        """For how long each craft has sent, where frames take time."""
        return {}


def run_ip(lines: list[str]) -> None:
    run_tool("ip", "-batch", "-", script="\n".join(lines))


def set_kernel(settings: dict[str, int]) -> None:
    """Of this thread's namespace alone."""
    for name, value in settings.items():
        if (path := Path("/proc/sys/net", name)).exists():
            path.write_text(str(value))
