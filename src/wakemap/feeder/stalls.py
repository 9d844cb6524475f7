"""How long a stalled link or a paused feed held a line up, by the stream's own times.

Lines come about as long after their times as the last ones did. After a silence they may come
later, by at most that silence. A receiver that was deaf goes on with fresh times, and is not late.
"""

import math
from collections import deque

_LEAST_S, _RECENT = 5.0, 50


class Stalls:
    def __init__(self) -> None:
        self._delays_s: deque[float] = deque(maxlen=_RECENT)
        """Less their lateness. The greatest counts, since senders' clocks may differ."""
        self._came_s, self._late_s = math.inf, 0.0
        self._usual_s, self._most_s, self._until_s = 0.0, 0.0, -math.inf

    def late_s(self, t: float, now_s: float) -> float:
        if (silence_s := now_s - self._came_s) > _LEAST_S:
            self._usual_s, self._most_s = max(self._delays_s), silence_s + self._late_s
            self._until_s = now_s + self._most_s
        late_s = now_s - t - self._usual_s
        held_up = now_s < self._until_s and _LEAST_S < late_s < self._most_s + _LEAST_S
        self._came_s, self._late_s = now_s, late_s * held_up
        self._delays_s.append(now_s - t - self._late_s)
        return self._late_s
