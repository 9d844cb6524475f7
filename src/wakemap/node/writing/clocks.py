"""What dates a discard on this machine. The simulation gives each of its craft another."""

import time

from wakemap.node.host import kernel


class Clocks:
    def boot(self) -> int:
        return kernel.BOOT

    def uptime_s(self) -> float:
        return kernel.uptime()

    def t(self) -> float:
        return time.time()
