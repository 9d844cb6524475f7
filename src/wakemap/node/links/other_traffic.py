"""What an interface has sent beside one socket's packets, by the totals of both. No I/O."""

_ETHERNET_BYTES = 14


class OtherTraffic:
    def __init__(self) -> None:
        self._packets = self._bytes = 0
        """By how much the interface's totals are known to exceed the socket's."""
        self._index = 0

    def since_last(
        self, index: int, totals: tuple[int, int], own: tuple[int, int]
    ) -> tuple[int, int] | None:
        """All are packets and bytes. The socket's run ahead while its packets are in a queue."""
        packets, size = totals[0] - own[0], totals[1] - _ETHERNET_BYTES * totals[0] - own[1]
        new = packets - self._packets, max(size - self._bytes, 0)
        is_same, self._index = index == self._index, index
        if new[0] >= 0 or not is_same:
            self._packets, self._bytes = packets, size
        return new if new[0] > 0 and is_same else None
