"""What a benchmark does, and when."""

import itertools
import math
import random

import msgspec

from wakemap.errors import WakemapError
from wakemap.lab.bench.ageing import PARTING_S
from wakemap.lab.sim import Pace
from wakemap.lab.worlds import KINDS

OVERLOAD = 10
RECOVERY_S = 15
AFTER_KILL_S = 10
HEALING_S = 40
FORMED_S = 30
"""By then, a fleet that starts at once must take every batch."""
ENDINGS = "heal", "power-cut", "landing", "return"
_BEFORE_PARTING_S = 5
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
    age_h: float = 0
    """How long the fleet has been in service."""
    operators: int = 20
    core_share: float = 0
    """Of one core, for each craft that an operator asks. At 0 they have no limit."""
    sample: int | None = None
    """How many craft's batches are followed to every other craft. None fits it to the fleet."""
    kill: float = 0
    """The share of the craft that is killed halfway through the warm phase."""
    restart_after_s: float | None = None
    reach_km: float | None = None
    overload_s: int = 0
    range_km: float | None = None
    """With it, the craft have only radios."""
    loss: float = 0
    kbit: float | None = None
    """With it, the radios share one channel of this rate."""
    radio_kbit: float | None = None
    duty: float | None = None
    raw_frames: bool = False
    """These three are options of each craft."""
    speed_m_s: float = 0
    off: float = 0
    """The share of the craft that is off, from halfway through the warm-up."""
    swap_every_s: int = 16
    cold_start: bool = False
    """Times count from the first craft's own start, and nothing waits for the fleet to form."""
    partition_s: int = 0
    ending: str | None = None
    """One of `ENDINGS`, which happens as the inputs stop."""

    apart_s: int = 0
    """The halves that heal, or the craft that are off, begin with disks so long apart."""
    every_s: int = 1
    """Between a sensor's batches."""
    maps: bool = True
    """Whether the check goes on, once the counts agree, to settle and to compare the maps."""
    docked: tuple[int, ...] = ()
    docking: tuple[int, ...] = ()
    """Of craft that move on radios: those that are off at first, and all that ever are."""

    def __post_init__(self) -> None:
        if math.isnan(
            self.kill
            + (self.restart_after_s or 0)
            + (self.reach_km or 0)
            + self.off
            + self.speed_m_s
            + self.age_h
            + self.core_share
        ):
            raise WakemapError(
                "--kill, --restart-after, --reach-km, --off, --speed, --age and --core-share take"
                " numbers."
            )
        if self.warm_up_s >= self.seconds:
            raise WakemapError(
                f"A warm-up of {self.warm_up_s} s leaves nothing of {self.seconds} s to measure."
            )
        if self.ramp_s > self.warm_up_s:
            raise WakemapError("The ramp would end after the warm-up: add --warm-up.")
        if self.core_share and (self.cold_start or self.ending):
            raise WakemapError("--core-share goes with neither --cold-start nor --ending.")
        if self.age_s and self.cold_start:
            raise WakemapError("--cold-start is for a new fleet: leave out --age.")
        if self.ending == "heal" and not (self.partition_s or self.apart_s):
            raise WakemapError("Nothing is parted, so nothing can heal: add --partition.")
        if self.flies and (self.off or self.kill or self.speed_m_s or self.overload_s):
            raise WakemapError(
                f"The craft of the world {self.world} move and land by themselves: leave out"
                " --off, --kill, --speed and --overload."
            )
        if len(self.docking) == self.craft:
            raise WakemapError("Operators need a craft that stays on: give fewer --seconds.")
        some_off = bool(self.off) or self.flies
        if self.apart_s and not (self.age_s and some_off != (self.ending == "heal")):
            raise WakemapError("--apart needs --age, and either --off or --ending heal.")
        if self.ending == "return" and not some_off:
            raise WakemapError("No craft is off, so none can return: add --off.")
        if self.speed_m_s and not self.range_km:
            raise WakemapError("Only radios notice movement: add --range-km.")
        if self.raw_frames and not self.range_km:
            raise WakemapError("--raw-frames is for radios: add --range-km.")
        if self.reach_km and (self.range_km or self.partition_s):
            raise WakemapError("--reach-km goes with neither --range-km nor --partition.")
        if self.off and (self.kill or not 0 < round(self.off * self.craft) < self.craft - 3):
            raise WakemapError("--off must take one craft and leave four, and excludes --kill.")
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
    def flies(self) -> bool:
        """Whether the world moves the radios, and switches craft off at their docks."""
        return bool(self.range_km) and KINDS[self.world].motion != "stand"

    @property
    def age_s(self) -> int:
        return round(self.age_h * 3600)

    @property
    def past_s(self) -> int:
        """The world's time when the traffic starts."""
        return self.age_s + (PARTING_S + self.apart_s if self.apart_s else 0)

    @property
    def starts_parted(self) -> bool:
        return bool(self.apart_s) and not (self.off or self.flies)

    @property
    def eventful(self) -> bool:
        """Whether it does more to the fleet than send traffic."""
        faults = self.kill, self.reach_km, self.off, self.partition_s, self.ending
        return any((*faults, self.speed_m_s, self.flies, self.cold_start))

    @property
    def pace(self) -> Pace:
        return Pace(
            seconds=self.total_s,
            ramp_s=self.ramp_s,
            every_s=self.every_s,
            queue=self.total_s if self.flies else Pace().queue,
            load=OVERLOAD,
            load_from_s=self.seconds,
            load_until_s=self.seconds + self.overload_s,
            prepared_seconds=min(self.total_s, _PREPARED_BATCHES // self.craft),
            unsummed=_PREPARED_BATCHES,
        )

    @property
    def recovered_s(self) -> int:
        return self.seconds + (self.overload_s + RECOVERY_S if self.overload_s else 0)

    @property
    def parted_s(self) -> int:
        """The batches of the phase before have time to arrive."""
        return self.recovered_s + (_BEFORE_PARTING_S if self.partition_s or self.ending else 0)

    @property
    def healed_s(self) -> int:
        return self.parted_s + self.partition_s

    @property
    def total_s(self) -> int:
        return self.healed_s + (HEALING_S if self.partition_s and self.ending != "heal" else 0)

    @property
    def kill_s(self) -> float:
        return (self.warm_up_s + self.seconds) / 2

    @property
    def phases(self) -> dict[str, tuple[float, float]]:
        """`formed` and `after kill` overlap `warm`; the others follow one another."""
        overload_end_s = self.seconds + self.overload_s
        after_kill_s = min(self.kill_s + AFTER_KILL_S + (self.restart_after_s or 0), self.seconds)
        spans: dict[str, tuple[float, float]] = {
            "cold": (0, self.warm_up_s),
            "formed": (FORMED_S, self.seconds * (self.cold_start and self.warm_up_s > FORMED_S)),
            "warm": (self.warm_up_s, self.seconds),
            "after kill": (self.kill_s, after_kill_s if self.kill else self.kill_s),
            "overload": (self.seconds, overload_end_s),
            "recovery": (overload_end_s, self.recovered_s),
            "parted": (self.parted_s, self.healed_s),
            "healing": (self.healed_s, self.total_s),
        }
        return {name: span for name, span in spans.items() if span[0] < span[1]}

    @property
    def victims(self) -> list[int]:
        """The craft that are down at some time. Unless they fly, they are not watched or timed."""
        if self.flies:
            return list(self.docking)
        first, later = self.shifts
        count = len({*first, *(craft for _, craft in later)})
        return self._shuffled()[: count or round(self.kill * self.craft)]

    @property
    def shifts(self) -> tuple[list[int], list[tuple[int, int]]]:
        """The craft that are off at first; then when each returns, and who goes in its place.

        Half of the others stay on throughout, so that there are some to watch.
        """
        if self.flies:
            return list(self.docked), []
        order, off = self._shuffled(), round(self.off * self.craft)
        turns = itertools.cycle(order[: max((self.craft + off) // 2, off + 1)])
        times_s = range(self.warm_up_s, self.total_s - AFTER_KILL_S, self.swap_every_s)
        first = list(itertools.islice(turns, off))
        return first, list(zip(times_s, turns, strict=False)) if off else []

    @property
    def survivors(self) -> list[int]:
        """In random order, so that any first few are a fair sample."""
        victims = set(self.victims)
        return [craft for craft in self._shuffled() if craft not in victims]

    @property
    def asked(self) -> list[int]:
        """Each operator has a craft of its own while they last; then the next takes the survey."""
        return list(itertools.islice(itertools.cycle(self.survivors[::-1]), self.operators + 1))

    @property
    def watched(self) -> list[int]:
        return self._shuffled() if self.flies else self.survivors

    @property
    def sampled(self) -> list[int]:
        return self.watched[: self.sample or _WATCHED_UPDATES_PER_S // self.craft]

    def _shuffled(self) -> list[int]:
        return random.Random(self.seed).sample(range(self.craft), self.craft)
