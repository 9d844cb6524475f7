"""A known bug: a lone patrol's usual hour can be several times too busy."""

import pytest
from open_bugs import known, require

from wakemap.lab.accuracy import sweep

pytestmark = pytest.mark.long


@known("the cause is not traced; its counts for all time and for the present are right")
def test_a_patrol_that_hears_ais_every_three_minutes_gives_honest_hours():
    answers = sweep.answers(189036)
    require(not any(its.is_wrong for its in answers if its.when != "at"))
    assert not [its for its in answers if its.is_wrong and its.found > 3 * its.truth]
