"""Carries real frames across a modelled channel. `SharedAir` runs it, and talks on its input.

The kernel stamps each frame as its craft sends it, and the model follows those stamps from a
little behind. So a carrier that runs late delivers late, but no frame's fate changes.
"""

import select
import socket
import struct
import sys
import time
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from typing import NamedTuple

from wakemap.lab.channel import Channel, Station
from wakemap.lab.dst.world import Clock

_BEHIND_S = 0.001
_QUEUE_BYTES = 1 << 22
# Linux's, which Python does not name.
_EVERY_PROTOCOL, _SO_RCVBUFFORCE, _SO_TIMESTAMPNS = 3, 33, 35
_SOL_PACKET, _PACKET_STATISTICS, _PACKET_VNET_HDR = 263, 6, 15
_STAMP = struct.Struct("ll")
_OFFLOAD_BYTES = 10  # They say that the checksum is left out, so they travel with the frame.
_BEFORE_IP_BYTES = _OFFLOAD_BYTES + 14
_NOBODY = -1


class Layout(NamedTuple):
    """By station."""

    ends: list[tuple[str, str]]
    """Its interface here, and its own Ethernet address."""
    near: list[list[int]]
    disturbed: list[list[int]]
    loss: float


class Totals(NamedTuple):
    """By station, since the start."""

    sent_bytes: list[int]
    on_air_s: list[float]
    unread: int


class Carrier:
    def __init__(self, kbit: float) -> None:
        self._clock, self._zero_ns = Clock(1), time.time_ns()
        self._channel = Channel(self._clock, [], kbit, 0.0)
        self._ends: list[socket.socket] = []
        self._by_handle: dict[int, int] = {}
        self._by_address: dict[bytes, int] = {}
        self._poll = select.epoll()
        self._unread = 0

    def serve(self, control: Connection) -> None:
        """Until the other end of `control` closes."""
        self._poll.register(control, select.EPOLLIN)
        while True:
            time.sleep(_BEHIND_S / 2)
            until_s = (time.time_ns() - self._zero_ns) / 1e9 - _BEHIND_S
            ready = [handle for handle, _ in self._poll.poll(0)]
            for handle in self._by_handle.keys() & ready:
                self._read(self._by_handle[handle])
            self._clock.run(max(until_s - self._clock.now, 0))
            if control.fileno() in ready:
                if layout := control.recv():
                    self._lay_out(layout)
                control.send(self._totals())

    def _lay_out(self, layout: Layout) -> None:
        channel = self._channel
        for interface, address in layout.ends[len(self._ends) :]:
            end = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
            end.setsockopt(_SOL_PACKET, _PACKET_VNET_HDR, 1)
            end.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
            with suppress(PermissionError):  # Only root may. The stock size holds 100 frames.
                end.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _QUEUE_BYTES)
            end.bind((interface, _EVERY_PROTOCOL))
            self._poll.register(end, select.EPOLLIN)
            self._by_handle[end.fileno()] = len(self._ends)
            self._by_address[bytes.fromhex(address.replace(":", ""))] = len(self._ends)
            self._ends.append(end)
            channel.stations.append(Station())
        channel.near, channel.disturbed, channel.loss = layout.near, layout.disturbed, layout.loss

    def _read(self, sender: int) -> None:
        with suppress(BlockingIOError):
            while True:
                frame, [(_, _, stamp)], *_ = self._ends[sender].recvmsg(2048, 64)
                seconds, nanoseconds = _STAMP.unpack(stamp)
                at_s = (seconds * 10**9 + nanoseconds - self._zero_ns) / 1e9
                address = frame[_OFFLOAD_BYTES : _OFFLOAD_BYTES + 6]
                to = None if address[0] & 1 else self._by_address.get(address, _NOBODY)
                size, deliver = len(frame) - _BEFORE_IP_BYTES, partial(self._deliver, frame)
                offer = partial(self._channel.send, sender, size, deliver, to)
                self._clock.after(max(at_s - self._clock.now, 0), offer)

    def _deliver(self, frame: bytes, readers: list[int]) -> None:
        for reader in readers:
            with suppress(OSError):  # Its interface is down.
                self._ends[reader].send(frame)

    def _totals(self) -> Totals:
        for end in self._ends:
            counts = end.getsockopt(_SOL_PACKET, _PACKET_STATISTICS, 8)
            self._unread += struct.unpack("II", counts)[1]
        stations = self._channel.stations
        sent_bytes, on_air_s = [s.sent_bytes for s in stations], [s.on_air_s for s in stations]
        return Totals(sent_bytes, on_air_s, self._unread)


def main() -> None:
    with suppress(EOFError, ConnectionError):
        Carrier(float(sys.argv[1])).serve(Connection(sys.stdin.fileno()))
