"""Picks groups of craft that can work together. On direct links any will do; on radios, not."""

from collections.abc import Callable, Collection, Sequence
from itertools import combinations, cycle

from wakemap.lab.chaos.means import CannotRun

InRange = Callable[[int, int], bool]


def sides(
    craft: Sequence[int], count: int, in_range: InRange, bridge: Sequence[int] = ()
) -> list[list[int]]:
    """Deals the craft in their order, each to a side that reaches it, if need be by the bridge."""
    left, dealt = [c for c in craft if c not in bridge], [[*bridge] for _ in range(count)]
    for _, side in zip(range(count * len(left)), cycle(dealt)):
        for near in (c for c in left if not side or any(in_range(c, own) for own in side)):
            side.append(near)
            left.remove(near)
            break
    if left:
        raise CannotRun("needs a longer range: the fleet is not connected")
    return [side[len(bridge) :] for side in dealt]


def clique(craft: Sequence[int], size: int, in_range: InRange) -> list[int]:
    """The first so many that all reach each other."""
    for group in combinations(craft, size):
        if all(in_range(a, b) for a, b in combinations(group, 2)):
            return list(group)
    raise CannotRun(f"needs a longer range: no {size} craft reach each other")


def is_connected(craft: Collection[int], in_range: InRange) -> bool:
    left = set(craft)
    found = [left.pop()]
    for here in found:
        found += (near := [other for other in left if in_range(here, other)])
        left.difference_update(near)
    return not left
