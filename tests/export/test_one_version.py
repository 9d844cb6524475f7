"""An export is of one map, whatever the fleet learns meanwhile."""

import pandas as pd
import pytest
from calls import Caller, eventually, rows
from straight_lanes import crossing_lanes, send_lane

import wakemap
from wakemap.export import export


@pytest.fixture
def fleet(tmp_path):
    with crossing_lanes(tmp_path) as fleet:
        eventually(lambda: not Caller(fleet.running).status()["holding_back"])
        yield fleet


def exported_while(fleet, path, happen):
    """`happen` is called once, after the first part of the grid was read."""
    pending = [happen]
    with wakemap.Operator(
        [c.api for c in fleet.running.craft], fleet.running.operator_key
    ) as asker:
        read = asker.read

        def read_then(*call):
            reply = read(*call)
            if "point" in reply and pending:
                pending.pop()()
            return reply

        asker.read = read_then
        source = export(asker, path, step_m=100)
    assert not pending
    return source, pd.read_csv(path, dtype={"pattern": str})


@pytest.mark.long
def test_a_lane_that_is_learned_during_an_export_is_not_in_half_of_it(fleet, tmp_path):
    before, plain = exported_while(fleet, tmp_path / "plain.csv", lambda: None)
    source, table = exported_while(
        fleet, tmp_path / "grid.csv", lambda: send_lane(fleet, 0, (6000, 4000), 14, 180)
    )
    pd.testing.assert_frame_equal(table, plain)
    assert source.facts == before.facts


@pytest.mark.long
def test_an_export_begins_again_if_its_craft_dies(fleet, tmp_path):
    def learn_and_die():
        Caller(fleet.running, 1).status(send_lane(fleet, 0, (6000, 4000), 14, 180))
        fleet.kill(0)

    source, table = exported_while(fleet, tmp_path / "grid.csv", learn_and_die)
    southward = table[(table.vy < -5) & (table.weight > 0.5)]
    assert southward.y.min() < 2000
    assert southward.y.max() > 6000
    assert set(table.pattern.dropna()) == source.patterns().keys()


@pytest.mark.long
def test_a_held_map_serves_no_newer_token_and_gives_way_once_idle(fleet):
    craft, digests = Caller(fleet.running), []
    for _ in range(3):
        token = craft.save(rows())["token"]
        held = eventually(lambda: craft.get("/v1/patterns?hold=new")[1].get("digest"))
        digests.append(held)
    assert craft.get(f"/v1/patterns?hold={digests[0]}")[0] == 410
    assert craft.get(f"/v1/patterns?hold={digests[1]}")[1]["digest"] == digests[1]
    assert craft.get(f"/v1/patterns?hold={digests[1]}", token)[0] == 410
