"""Waits that are still too long, in simulated time or as a count of work."""

from cProfile import Profile
from pathlib import Path

import pytest
from open_bugs import known, require
from replication.script import Script

from wakemap.lab.dst import tangles
from wakemap.lab.dst.plans import Plan
from wakemap.replication.saving.mending import Mending

pytestmark = pytest.mark.long


def calls_in_the_longest_step(repeats):
    """A lost disk takes one call on each of its old feeds. Links are light, so few make many."""
    s, steps, try_for = Script(5), [], Mending.try_for
    s.limit(link_weight=12)
    s.restart(s.origin)
    s.settle()
    s.partition(s.hosts[:3])
    feeds = [s.fresh() for _ in range(repeats)]
    s.partition(s.hosts[1:3])
    s.lose_disks(s.origin)
    for feed, number in (feeds[0], 1), *((feed, 2) for feed in feeds):
        require(s.decide(feed, number) == "saved")

    def counted(mending, craft):
        with Profile() as profile:
            try_for(mending, craft)
        steps.append(sum(function.callcount for function in profile.getstats()))

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Mending, "try_for", counted)
        s.mend()
        s.wait(40)
    require([head.counts.batches for head in s.origin.craft.replica.heads(0)] == [1 + 2 * repeats])
    return max(steps)


@known("each head that might be the start is compared with every link, all in one step")
def test_four_times_the_scattered_repeats_make_a_step_at_most_five_times_as_long():
    few, many = map(calls_in_the_longest_step, (50, 200))
    require(many <= 16 * few)
    assert many <= 5 * few


@known("one craft, whose links are all long, lacks two wholes for 20 s after its neighbours")
def test_news_crosses_narrow_links_that_lose_15_percent_in_30_s():
    """Of 37 draws of these links' losses, this one is late."""
    path = Path(__file__).parent / "plans/open/late-on-narrow-lossy-links.jsonl"
    took_s = tangles.play(Plan.parse(path.read_text()), within_s=40)
    assert took_s <= 30
