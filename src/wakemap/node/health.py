"""How this craft fares, and what it shows of that on its card.

Every craft relays every change of a card. So the figures are coarse, a sound craft's do not change,
and those of an unsound one change about once a minute at most.

While radios catch up, all of them lose frames and are behind. Saying so would fill the channel
further. So there a figure is shown only once it has lasted for longer than a catch-up.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Sequence
from statistics import median_low

from wakemap.node.driver import Driver
from wakemap.node.links.radio import Radio
from wakemap.replication import Health, Site

REVIEW_EVERY_S = 5.0
_NOTABLE_LOSS = 0.2  # Below it, repeats hide the loss.
_NOTABLE_BEHIND_S = 8  # As long as makes a craft unreachable.
_NOTABLE_SILENCE_S = 60  # A moving vessel reports at least every 30 s.
_DUTY_REVIEWS, _NOTABLE_DUTY = 6, 0.6  # The core spends eight tenths of it, in lumps.
_CHANGE_EVERY_S, _CHANGES_AT_ONCE = 60.0, 6
LASTING_REVIEWS = 9


def _tenths(loss: float) -> int:
    return round(10 * loss) if loss >= _NOTABLE_LOSS else 0


def _doubled(seconds: float, least: int) -> int:
    """Rounded down to `least` times a power of two, or to 0."""
    return least << int(math.log2(seconds / least)) if seconds >= least else 0


class Shown:
    """The figures on the card."""

    def __init__(self, on_air: bool) -> None:
        self._health: Health | None = None
        self._lately = deque[tuple[int, int]](maxlen=LASTING_REVIEWS if on_air else 1)
        self._may_change_at = -math.inf

    def review(
        self, now: float, loss: float, behind_s: float, silent_s: float | None
    ) -> Health | None:
        """The new ones, if they change."""
        self._lately.append(figures := (_tenths(loss), _doubled(behind_s, _NOTABLE_BEHIND_S)))
        if shown := self._health:
            losses, behinds_s = zip(*self._lately, strict=True)
            figures = _lasting(shown.loss_tenths, losses), _lasting(shown.behind_s, behinds_s)
        silence = None if silent_s is None else _doubled(silent_s, _NOTABLE_SILENCE_S)
        if (health := Health(*figures, silence)) == shown or now < self._may_change_at:
            return None
        saved_s = (_CHANGES_AT_ONCE - 1) * _CHANGE_EVERY_S
        self._may_change_at = max(self._may_change_at, now - saved_s) + _CHANGE_EVERY_S
        self._health = health
        return health


def _lasting(shown: int, lately: Sequence[int]) -> int:
    return shown if min(lately) <= shown <= max(lately) else lately[-1]


class Monitor:
    def __init__(self, driver: Driver, api: str, duty: float | None = None) -> None:
        self._driver, self._site = driver, Site(api)
        self.receiver_silent_s: Callable[[], float | None] = lambda: None
        self._losses: dict[int, float] = {}
        self._duty = duty
        self._on_air_s = deque([0.0], maxlen=_DUTY_REVIEWS)

    @property
    def loss(self) -> float:
        """On its median link, so that one bad craft makes no other look bad."""
        return median_low(self._losses.values() or [0.0])

    def loss_with(self, craft: int) -> float:
        return _tenths(self._losses.get(craft, 0.0)) / 10

    @property
    def behind_s(self) -> float:
        return self._driver.craft.age_s(self._driver.craft.level_at)

    @property
    def trouble(self) -> str:
        """Sentences to end a refusal with."""
        lossy = f". Its links lose {self.loss:.0%} of packets" * (self.loss >= _NOTABLE_LOSS)
        sent_s = self._driver.craft.on_air_s - self._on_air_s[0]
        share = sent_s / (max(len(self._on_air_s) - 1, 1) * REVIEW_EVERY_S)
        is_spent = self._duty is not None and share > _NOTABLE_DUTY * self._duty
        return (
            lossy + ". Its radio sends all that --duty allows" * is_spent + self._driver.why_alone
        )

    async def run(self) -> None:
        ports = self._driver.ports
        shown = Shown(on_air=any(isinstance(port, Radio) for port in ports))
        while True:
            now = time.monotonic()
            self._on_air_s.append(self._driver.craft.on_air_s)
            self._losses = {c: loss for p in ports for c, loss in p.losses(now).items()}
            figures = self.loss, self.behind_s, self.receiver_silent_s()
            if health := shown.review(now, *figures):
                with self._driver as core:
                    core.show_health(self._site, health)
            await asyncio.sleep(REVIEW_EVERY_S)
