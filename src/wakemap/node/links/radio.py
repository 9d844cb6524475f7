"""A radio of short range: a socket, bound to its interface, that needs no route.

Every packet goes to the limited broadcast address, so there is no ARP. The interface may come late,
go, or change its address.

With `raw_frames`, packets go without IP and UDP where all in range can hear those: see `raw`.

Under a duty cycle, all else that leaves through the interface is charged to the craft's account.
"""

import errno
import logging
import socket
import struct
import time
from collections.abc import Iterator, Mapping
from ipaddress import IPv4Address, IPv4Interface
from math import inf
from random import Random

from wakemap.credentials import RADIO_PORT, Bundle
from wakemap.errors import WakemapError
from wakemap.node.links import interfaces, raw
from wakemap.node.links.group import FRAME_OVERHEAD_BYTES, HEADER_BYTES, Core, Group
from wakemap.node.links.other_traffic import OtherTraffic
from wakemap.node.links.port import IP_PKTINFO, Port
from wakemap.replication import ON_AIR, duty_slowness

_EVERYONE = "255.255.255.255", RADIO_PORT
_LONGEST_BYTES = 1 << 16  # A farewell is a whole roster.
_MOST_AT_ONCE = 512
_LOOK_EVERY_S = 1.0
"""While it cannot send or hears nobody, which is how a change of the interface shows."""
_QUIET_AFTER_S = 5.0

log = logging.getLogger(__name__)


class Radio(Port):
    group: Group

    def __init__(
        self,
        bundle: Bundle,
        interface: str,
        kbit: float,
        duty: float | None = None,
        raw_frames: bool = False,
    ) -> None:
        """`raw_frames` saves a tenth of a busy channel. It is off since it takes a capability that
        the service lacks, and passes by the firewall. Turn it on where the channel or the duty is
        short: see journal/names-and-headers.md."""
        if not 0 < len(interface.encode()) < 16 or not hasattr(socket, "SO_BINDTODEVICE"):
            raise WakemapError("--radio takes the name of a Linux network interface, such as wlan0")
        super().__init__()
        self.interface = interface.partition(":")[0]  # The rest is an address's label.
        self._bundle, self._kbit, self._slowness = bundle, kbit, duty_slowness(duty)
        self._others = OtherTraffic() if duty else None
        self._sent_packets = 0
        self._routes: dict[str, bool] = {}
        self._routed_at = -inf
        self._looked_at = self._heard_at = self._understood_at = -inf
        self._socket: socket.socket | None = None
        self._index = 0
        self._own: IPv4Interface | None = None
        self._host = ""
        self._source: list[tuple[int, int, bytes]] = []
        self._buffer = memoryview(bytearray(_LONGEST_BYTES))
        self._fault = ""
        self._heard: dict[str, float] = {}
        """When each host was last heard."""
        self._raw, self._ways = None, raw.Ways(self._slowness)
        self._for_others: socket.socket | None = None
        try:
            self._raw = raw.RawSocket(self.interface) if raw_frames else None
        except OSError as error:
            log.warning("frames go by IP: --raw-frames needs CAP_NET_RAW and AF_PACKET (%s)", error)
        self._spared_bytes = HEADER_BYTES - raw.HEADER_BYTES if self._raw else 0
        self.frame_overhead_bytes = FRAME_OVERHEAD_BYTES - self._spared_bytes

    def join(self, core: Core, records: Mapping[str, bytes]) -> None:
        self.group = Group(
            self._bundle, core, records, self._emit, self._kbit, Random(), self._slowness
        )
        self._charge, self.air_bytes = core.charge_air, self.group.air_bytes

    def attest(self, address: str, checksum: bytes) -> bytes | None:
        return self.group.attest(address.removeprefix(ON_AIR), checksum)

    def leads_to(self, host: str) -> bool:
        """Whether the route to that host does, as of the last second."""
        if (now := time.monotonic()) > self._routed_at + _LOOK_EVERY_S:
            self._routes, self._routed_at = {}, now
        if host not in self._routes:
            self._routes[host] = interfaces.towards(host) == self._find()
        return self._routes[host]

    def _find(self) -> int:
        try:
            return socket.if_nametoindex(self.interface)
        except OSError:
            return 0

    def charge_others(self) -> None:
        if self._others and (totals := interfaces.sent(index := self._find())):
            own = self._sent_packets, self.sent_bytes
            if new := self._others.since_last(index, totals, own):
                self._charge(*new)

    def tend(self, now: float) -> None:
        """Keeps the socket on the interface, and sends what has waited. Call it at every tick."""
        self.group.tend(now)
        sound = not self._fault and now - self._heard_at < _LOOK_EVERY_S
        if now - self._looked_at < (_QUIET_AFTER_S if sound else _LOOK_EVERY_S):
            return
        self._looked_at = now
        self.charge_others()
        held = interfaces.addresses(index := self._find())
        self._heard = {host: at for host, at in self._heard.items() if now - at < _QUIET_AFTER_S}
        if index != self._index or not held:
            self.close()
        self._index = index
        if not index:
            self._fault = "there is no such interface; `ip link` lists them"
        elif not held:
            self._fault = "it has no IPv4 address; give it one that no other craft has"
        else:
            own = self._own = self._choose(held, now) if held[1:] else held[0]
            self._host, described = str(own.ip), struct.pack("I4s4x", index, own.packed)
            self._source = [(socket.IPPROTO_IP, IP_PKTINFO, described)]
            if not self._socket:
                self._open()

    def _choose(self, held: list[IPv4Interface], now: float) -> IPv4Interface:
        """An address in the subnet of craft that it hears. Until it hears any, each in turn: craft
        drop what comes from an address of their own, such as the radio maker's."""
        if not self._heard:
            return held[int(now / _QUIET_AFTER_S) % len(held)]
        hosts = list(map(IPv4Address, self._heard))
        near = [own for own in held if any(host in own.network for host in hosts)] or held
        return self._own if self._own in near else near[0]

    def _open(self) -> None:
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._for_others = socket.socket(type=socket.SOCK_DGRAM) if self._raw else None
        self._fault, device = "", self.interface.encode()
        try:
            for opened in filter(None, (self._socket, self._for_others)):
                opened.setblocking(False)
                opened.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, device)
                opened.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
            self._socket.bind(("", RADIO_PORT))
            if self._raw:
                self._raw.bind()
        except OSError as error:
            self._fault = f"cannot listen on UDP port {RADIO_PORT}: {error.strerror}"
            if error.errno == errno.EPERM:
                self._fault += "; before Linux 5.7, --radio needs the capability CAP_NET_RAW"
            self.close()

    def close(self) -> None:
        for opened in filter(None, (self._socket, self._for_others)):
            opened.close()
        self._socket = self._for_others = None

    def _emit(self, packet: bytes) -> None:
        if self._socket:
            try:
                if self._raw and self._for_others:
                    self._send_either_way(packet, self._raw, self._socket, self._for_others)
                else:
                    self._send_by_ip(packet, self._socket)
                self._fault = ""
            except OSError as error:  # A lost frame.
                down = error.errno in (errno.ENETUNREACH, errno.ENETDOWN)
                self._fault = "it is down" if down else f"cannot send: {error.strerror}"

    def _send_either_way(
        self, packet: bytes, bare: raw.RawSocket, in_need: socket.socket, for_others: socket.socket
    ) -> None:
        """The core has counted it as raw."""
        way, shows_raw = self._ways.choose(len(packet), time.monotonic())
        if way is not raw.Way.RAW:
            self._send_by_ip(packet, in_need if way is raw.Way.IP_IN_NEED else for_others)
            self.air_bytes["headers"] += (more := self._spared_bytes + shows_raw * raw.HEADER_BYTES)
            self._charge(shows_raw, more)
        if way is raw.Way.RAW or shows_raw:
            self.sent_bytes += bare.send(b"" if shows_raw else packet)
            self._sent_packets += 1

    def _send_by_ip(self, packet: bytes, through: socket.socket) -> None:
        self.sent_bytes += through.sendmsg([packet], self._source, 0, _EVERYONE) + HEADER_BYTES
        self._sent_packets += 1

    def losses(self, now: float) -> dict[int, float]:
        return self.group.losses(now)

    def receive(self, now: float) -> Iterator[tuple[int, str, bytes]]:
        """Each frame that has arrived, after its craft and the name of that one's boot."""
        for address, packet in self._packets(now):
            try:
                if opened := self.group.receive(packet, now):
                    self._understood_at = now
                    yield opened
            except Exception as error:
                self.reject(address, error, now)

    def _packets(self, now: float) -> Iterator[tuple[str, bytes]]:
        if not self._socket:
            return
        for packet in self._raw.receive(_MOST_AT_ONCE) if self._raw else ():
            self.received_bytes += len(packet) + raw.HEADER_BYTES
            self._ways.raw_heard_at = self._heard_at = now
            if packet:
                yield "a sender of raw frames", packet
        read, own = self._socket.recvfrom_into, self._host
        for _ in range(_MOST_AT_ONCE):
            try:
                size, (host, port) = read(self._buffer)
            except OSError:
                return
            if host == own:
                continue
            self.received_bytes += size + HEADER_BYTES
            self._heard[host] = self._heard_at = now
            if port == RADIO_PORT:
                self._ways.need_heard_at = now
            yield f"{host}:{port}", bytes(self._buffer[:size])

    def trouble(self) -> str:
        """Why it may reach too few craft."""
        try:
            why = self._cause(time.monotonic())
        except OSError as error:  # The interface has just gone.
            why = str(error)
        return f"radio {self.interface}: {why}"

    def _cause(self, now: float) -> str:
        if not self._heard and (bridge := interfaces.bridge(self._index)):
            return f"it is a port of {bridge}; give --radio {bridge}"
        if self._fault:
            return self._fault
        # Linux drops a twin's packets unseen, so a shared address can only be suspected.
        hosts = sorted(self._heard)
        other = f"do two craft share an address? It has {self._host}"
        other += f", and hears {', '.join(hosts[:3])}" * bool(hosts)
        if filters := " and ".join(interfaces.source_filters(self.interface)):
            other += f". Or rp_filter drops craft that it has no route to; set {filters} to 0"
        other += ". Or a radio drops --raw-frames in one direction" * bool(self._raw)
        if not hosts and now - self._ways.raw_heard_at > _QUIET_AFTER_S:
            why = f"nothing is heard; is a craft in range, and is UDP port {RADIO_PORT} open?"
        elif self._troubles:
            return "{}: {}".format(*min(self._troubles.items()))
        elif now - self._understood_at > _QUIET_AFTER_S:
            why = "craft are heard, but none has answered it; do they hear it?"
        else:
            why = "too few craft are in range."
        return f"{why} Or {other}"
