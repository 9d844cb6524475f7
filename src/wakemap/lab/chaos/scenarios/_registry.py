from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from wakemap.lab.chaos.checker import PROGRESS_S
from wakemap.lab.chaos.means import Means
from wakemap.lab.chaos.stage import Stage
from wakemap.lab.sim import Pace

Play = Callable[[Stage], Awaitable[None]]
Need = Callable[[Means], object]

USUAL_PACE = Pace(drain_s=PROGRESS_S, unsummed=20_000)
FEWEST_CRAFT = 7
"""Two sides of three, and one between them."""


@dataclass(frozen=True)
class Scenario:
    play: Play
    needs: tuple[Need, ...]
    pace: Pace
    docks: bool
    """It switches craft off at their docks. In any other, craft that move never land."""


SCENARIOS: dict[str, Scenario] = {}


def scenario(*needs: Need, pace: Pace = USUAL_PACE, docks: bool = False) -> Callable[[Play], Play]:
    def register(play: Play) -> Play:
        SCENARIOS[play.__name__.replace("_", "-")] = Scenario(play, needs, pace, docks)
        return play

    return register
