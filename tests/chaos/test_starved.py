"""The starved fleet at its full size. `test_scenarios` runs it with 30 craft."""

import os

import pytest

from wakemap.lab.chaos import runs, text
from wakemap.lab.chaos.trial import Plan


@pytest.mark.long
@pytest.mark.skipif(
    "WAKEMAP_STARVED" not in os.environ,
    reason="starves the last two cores for twenty minutes; set WAKEMAP_STARVED",
)
def test_every_craft_of_a_starved_fleet_saves_within_a_minute(tmp_path):
    (result,) = runs.play(["starved"], Plan(100, world="fields12", seconds=240), tmp_path, jobs=1)
    assert not result.broken, "\n".join(text.details(result))
    gap, agreement = (figure for figure in result.figures if "starv" in figure.name)
    assert gap.value <= gap.limit and agreement.value <= agreement.limit
