"""Radios for real craft that share one channel of a given rate, on which their frames collide."""

import socket
import subprocess
import sys
from multiprocessing.connection import Connection

import numpy as np
from scipy.spatial.distance import cdist

from wakemap.area import Floats
from wakemap.errors import WakemapError
from wakemap.lab import carrier
from wakemap.lab.air import Air, hub_end, mac
from wakemap.lab.network import PrivateNetwork


def make_air(
    network: PrivateNetwork, places: Floats, range_m: float, loss: float, kbit: float | None
) -> Air:
    """Without a rate, frames take no time and never collide."""
    given = network, places, range_m, loss
    return SharedAir(*given, kbit) if kbit else Air(*given)


class SharedAir(Air):
    """A process of its own carries the frames, in place of the kernel.

    A frame spoils others as far as `disturbs` times the range. A craft that is off still
    acknowledges unicasts and answers ARP, since its namespace remains.
    """

    def __init__(
        self,
        network: PrivateNetwork,
        places: Floats,
        range_m: float,
        loss: float,
        kbit: float,
        disturbs: float = 1.0,
    ) -> None:
        super().__init__(network, places, range_m, loss)
        self._disturbs_m = disturbs * range_m
        here, there = socket.socketpair()
        with there:
            command = [sys.executable, "-c", f"import {carrier.__name__} as c; c.main()", str(kbit)]
            self._process = subprocess.Popen(command, stdin=there.fileno(), start_new_session=True)
        self._carrier = Connection(here.detach())

    def __exit__(self, *_: object) -> None:
        self._carrier.close()
        self._process.kill()
        self._process.wait()
        super().__exit__()

    def _ask(self, layout: carrier.Layout | None = None) -> carrier.Totals:
        with self._turn:
            self._carrier.send(layout)
            totals: carrier.Totals = self._carrier.recv()
        if totals.unread:
            raise WakemapError(
                f"This machine is too busy to carry the radios' frames: {totals.unread} were"
                " never read. Use fewer craft, or more cores."
            )
        return totals

    def _carry(self) -> None:
        """The kernel is left to drop every frame, once the carrier has a copy."""
        self._copy_to([[] for _ in self._near])
        at = self.places[: len(self._near)]
        apart_m = cdist(at, at)
        beyond = (self._range_m < apart_m) & (apart_m <= self._disturbs_m)
        ends = [(hub_end(number), mac(number)) for number in range(len(at))]
        disturbed = [np.flatnonzero(row).tolist() for row in beyond]
        self._ask(carrier.Layout(ends, self._near, disturbed, self._loss))

    def _sent_bytes(self) -> list[int]:
        return self._ask().sent_bytes

    def on_air_s(self) -> dict[str, float]:
        hosts = (station.host for station in self._stations.values())
        return dict(zip(hosts, self._ask().on_air_s, strict=False))
