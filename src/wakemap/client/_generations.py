"""What a sensor knows of discards. Rows that state it need no clock to be dated against one."""

import math
import time


def later_generation(known: str | None, replied: str | None) -> str | None:
    """Of the `generation` that a sensor holds, and that of a reply, the one to hold from now on.
    A craft that was restored may know less than its sensor."""
    if known is None or replied is None:
        return known or replied
    return max(replied, known, key=lambda text: int(text.partition(".")[0]))


class Generation:
    def __init__(self) -> None:
        self._text: str | None = None
        self._since_s = math.inf

    def hear(self, replied: str | None) -> None:
        if (text := later_generation(self._text, replied)) != self._text:
            self._text, self._since_s = text, time.monotonic()

    def as_of(self, ago_s: float) -> str | None:
        """None if it has changed since."""
        return self._text if self._since_s <= time.monotonic() - ago_s else None
