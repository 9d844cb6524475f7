"""Real craft on a slow channel with collisions: do they find their turns, and keep them?

It is `wakemap bench`, and takes its options. But a process of its own carries every packet between
the craft's namespaces, through `wakemap.lab.channel` in real time. Every ten seconds that prints
what was lost, and how many broadcasts left on time: within 3 ms of a whole number of cycles after
one of their sender's last few. At random that would be about 9%.

    python benchmarks/real_turns.py 500 --craft 30 --range-km 5 --loss 0.02 --seconds 90
"""

import multiprocessing
import select
import socket
import sys
import time
from collections import deque
from functools import partial
from unittest.mock import patch

import click

from wakemap.cli import main
from wakemap.lab.air import Air
from wakemap.lab.bench import fleets
from wakemap.lab.channel import Channel
from wakemap.lab.dst.world import Clock
from wakemap.replication.spread.turns import CYCLE_S

ALL_PROTOCOLS, ETHERNET_BYTES, UDP_CHECKSUM = 3, 14, slice(40, 42)
REPORT_EVERY_S, ON_TIME_S = 10, 0.003


class Relay:
    def __init__(self, near, kbit, loss):
        self.clock, self.taps = Clock(1), []
        self.channel = Channel(self.clock, near, kbit, loss)
        self.sent_at, self.on_time = [deque(maxlen=4) for _ in near], []
        for station in range(len(near)):
            self.taps.append(tap := socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
            tap.bind((f"r{station}", ALL_PROTOCOLS))

    def run(self):
        began, clock = time.monotonic(), self.clock
        clock.after(REPORT_EVERY_S, self.report)
        while True:
            wait_s = max(clock.next_at - (time.monotonic() - began), 0)
            ready = select.select(self.taps, [], [], wait_s)[0]
            clock.run(time.monotonic() - began - clock.now)
            for tap in ready:
                self.take(self.taps.index(tap), bytearray(tap.recv(1 << 16)))

    def take(self, station, packet):
        if packet[12:14] == b"\x08\x00":
            packet[UDP_CHECKSUM] = bytes(2)  # The sender left it to a network card.
        if packet[0] == 0xFF:
            now, before = self.clock.now, self.sent_at[station]
            errors = (abs((now - at + CYCLE_S / 2) % CYCLE_S - CYCLE_S / 2) for at in before)
            self.on_time.append(min(errors, default=1) < ON_TIME_S)
            before.append(now)
        self.channel.send(station, len(packet) - ETHERNET_BYTES, partial(self.hand, packet))

    def hand(self, packet, readers):
        for reader in readers:
            self.taps[reader].send(packet)

    def report(self):
        channel = self.channel
        if channel.copies:
            click.echo(
                f"{self.clock.now:.0f} s: {channel.lost / channel.copies:.1%} lost,"
                f" {sum(self.on_time) / len(self.on_time):.0%} of {len(self.on_time)} on time"
            )
        channel.copies, channel.lost, self.on_time = 0, 0, []
        self.clock.after(REPORT_EVERY_S, self.report)


class SlowAir(Air):
    """The kernel copies no frame, and the relay sees each before it is dropped."""

    def __init__(self, network, places, range_m, loss):
        super().__init__(network, places, range_m, 0)
        self.conditions, self.relay = (KBIT, loss), None

    def seat(self, craft):
        namespaces = super().seat(craft)
        if len(self._near) == len(self.places) and not self.relay:
            near = [[station, *others] for station, others in enumerate(self._near)]
            self._run("nft", "flush table netdev air")
            carry = multiprocessing.get_context("fork").Process
            self.relay = carry(target=lambda: Relay(near, *self.conditions).run(), daemon=True)
            self.relay.start()
        return namespaces

    def __exit__(self, *error):
        if self.relay:
            self.relay.kill()
        super().__exit__(*error)


if __name__ == "__main__":
    KBIT = float(sys.argv[1])
    with (
        patch.dict(vars(fleets), Air=SlowAir),
        patch.object(sys, "argv", ["wakemap", "bench", *sys.argv[2:]]),
    ):
        main()
