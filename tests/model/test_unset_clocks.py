"""The silent mixes of `test_clocks`, at craft whose own clocks were never set."""

import pytest
from mixes import Mix, assert_right


@pytest.mark.long
@pytest.mark.parametrize("seed", range(60))
def test_a_silent_mix_reads_right_where_a_craft_can_tell_only_the_pace(seed):
    assert_right(Mix(seed, silent=True, clock_unset=True))
