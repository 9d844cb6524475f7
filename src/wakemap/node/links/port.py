"""What a craft's UDP sockets have in common: the count of bytes, and what went wrong."""

import logging
from abc import ABC, abstractmethod
from collections import Counter
from math import inf

IP_PKTINFO = 8  # Linux's; Python names it from 3.12 on.
_COMPLAIN_EVERY_S = 10.0
_MOST_TROUBLES = 4096

log = logging.getLogger(__name__)


class Port(ABC):
    def __init__(self) -> None:
        self.sent_bytes = self.received_bytes = self.rejected = 0
        self.air_bytes = Counter[str]()
        """What a radio sends beside the core's frames, by what that is for."""
        self._troubles: dict[str, str] = {}
        self._complained_at = -inf

    @abstractmethod
    def losses(self, now: float) -> dict[int, float]:
        """By craft: what each busy link loses. Call it every few seconds."""

    def reject(self, address: str, error: Exception, now: float) -> None:
        self.rejected += 1
        if len(self._troubles) < _MOST_TROUBLES:
            self._troubles[address] = str(error)
        if now - self._complained_at > _COMPLAIN_EVERY_S:
            self._complained_at = now
            unexpected = not isinstance(error, ValueError)
            log.warning("dropped a message from %s: %s", address, error, exc_info=unexpected)

    def sweep(self, now: float) -> None:
        self._troubles = {}


def header_bytes(host: str) -> int:
    return 48 if ":" in host else 28
