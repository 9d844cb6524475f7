"""What a benchmark does, and when."""

import math
import random

import msgspec

from wakemap.errors import WakemapError
from wakemap.lab.sim import Pace

OVERLOAD = 10
RECOVERY_S = 15
AFTER_KILL_S = 10
_WATCHED_UPDATES_PER_S = 30_000
_PREPARED_BATCHES = 120_000


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """Times count from the start of traffic."""

    craft: int
    seconds: int
    warm_up_s: int
    ramp_s: int = 0
    world: str = "fields12"
    seed: int = 1
    operators: int = 20
    sample: int | None = None
    """How many craft's batches are followed to every other craft. None fits it to the fleet."""
    kill: float = 0
    """The share of the craft that is killed halfway through the warm phase."""
    restart_after_s: float | None = None
    reach_km: float | None = None
    overload_s: int = 0

    def __post_init__(self) -> None:
        if math.isnan(self.kill + (self.restart_after_s or 0) + (self.reach_km or 0)):
            raise WakemapError("--kill, --restart-after and --reach-km each take a number.")
        if self.warm_up_s >= self.seconds:
            raise WakemapError(
                f"A warm-up of {self.warm_up_s} s leaves nothing of {self.seconds} s to measure."
            )
        if self.ramp_s > self.warm_up_s:
            raise WakemapError("The ramp would end after the warm-up: add --warm-up.")
        if self.kill and not 0 < len(self.victims) <= self.craft - 3:
            raise WakemapError(
                f"Killing {self.kill:.0%} of {self.craft} craft must kill one and leave three."
            )
        if self.restart_after_s is not None:
            if not self.kill:
                raise WakemapError("Nothing is killed, so nothing can restart: add --kill.")
            if self.kill_s + self.restart_after_s >= self.seconds:
                raise WakemapError("The restart would come after the traffic: add --seconds.")

    @property
    def pace(self) -> Pace:
        return Pace(
            seconds=self.total_s,
            ramp_s=self.ramp_s,
            load=OVERLOAD,
            load_from_s=self.seconds,
            load_until_s=self.seconds + self.overload_s,
            prepared_seconds=min(self.total_s, _PREPARED_BATCHES // self.craft),
        )

    @property
    def total_s(self) -> int:
        return self.seconds + (self.overload_s + RECOVERY_S if self.overload_s else 0)

    @property
    def kill_s(self) -> float:
        return (self.warm_up_s + self.seconds) / 2

    @property
    def phases(self) -> dict[str, tuple[float, float]]:
        """`after kill` lies within `warm`; the others follow one another."""
        overload_end_s = self.seconds + self.overload_s
        after_kill_s = min(self.kill_s + AFTER_KILL_S + (self.restart_after_s or 0), self.seconds)
        spans: dict[str, tuple[float, float]] = {
            "cold": (0, self.warm_up_s),
            "warm": (self.warm_up_s, self.seconds),
            "after kill": (self.kill_s, after_kill_s if self.kill else self.kill_s),
            "overload": (self.seconds, overload_end_s),
            "recovery": (overload_end_s, self.total_s),
        }
        return {name: span for name, span in spans.items() if span[0] < span[1]}

    @property
    def victims(self) -> list[int]:
        return self._shuffled()[: round(self.kill * self.craft)]

    @property
    def survivors(self) -> list[int]:
        """In random order, so that any first few are a fair sample."""
        return self._shuffled()[len(self.victims) :]

    @property
    def sampled(self) -> list[int]:
        return self.survivors[: self.sample or _WATCHED_UPDATES_PER_S // self.craft]

    def _shuffled(self) -> list[int]:
        return random.Random(self.seed).sample(range(self.craft), self.craft)
