"""A lane that opens among young patrols, which have the budget of detail of one craft in 300."""

from random import Random

import pytest
from open_bugs import known, require

from wakemap import model
from wakemap.lab.accuracy.answers import from_map
from wakemap.lab.accuracy.birth import BirthWatch
from wakemap.lab.accuracy.trial import START_T
from wakemap.lab.air import area_for
from wakemap.lab.worlds import make_world
from wakemap.node.writing.budget import Budget

CRAFT = 12


def listed_after_s(seed):
    """From the bodies that the radios carry. The craft's own show it within half a minute."""
    world = make_world("patrol", seed, area_for(CRAFT), CRAFT, birth_s=240)
    learners, fine, sent = [model.Learner() for _ in range(CRAFT)], {}, {}
    budgets = [Budget(1.5, 0, Random(craft)) for craft in range(CRAFT)]
    learned, told = BirthWatch(world), BirthWatch(world)
    for now, scans in enumerate(world.traffic(range(CRAFT), START_T, range(600)), 1):
        for craft, batch, _ in scans:
            fine[name := str(craft)] = learners[craft].fold(batch)
            sent[name] = budgets[craft].publish(sent.get(name, b""), fine[name], now)
        for watch, bodies in ((learned, fine), (told, sent)) if not now % 10 else ():
            if watch.due(now) and watch.is_listed(from_map(model.Fuser().fuse(bodies))):
                watch.note_listed(now)
        if told.listed_after_s:
            break
    require(told.listed_after_s and learned.listed_after_s and learned.listed_after_s <= 30)
    return told.listed_after_s


@pytest.mark.long
@known("the craft that see it are in debt, and publish only their counts until that is paid")
def test_a_new_lane_among_young_patrols_is_listed_within_a_minute():
    assert max(map(listed_after_s, range(188301, 188304))) <= 60
