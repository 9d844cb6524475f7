import json

import numpy as np
import pytest
from click.testing import CliRunner

from wakemap import model
from wakemap.area import Area
from wakemap.cli import _wakemap
from wakemap.errors import WakemapError
from wakemap.lab.accuracy import cells, holdout
from wakemap.lab.accuracy.answers import from_map
from wakemap.lab.accuracy.trial import run_offline
from wakemap.lab.worlds import make_world

AREA = Area(width_m=5000, height_m=4000)


def score(*arguments):
    return CliRunner().invoke(_wakemap, ["score", *map(str, arguments)])


def final_bodies(world, seconds, **options):
    bodies = {}
    run_offline(world, [seconds], on_second=lambda _, now: bodies.update(now), **options)
    return bodies


@pytest.fixture(scope="module")
def ferries(tmp_path_factory):
    """Forty vessels, each crossing once, eastwards or westwards, with one bad fix."""
    rng, lines = np.random.default_rng(0), ["MMSI,BaseDateTime,LAT,LON,SOG,COG"]
    for vessel in range(40):
        east, knots, lat = vessel % 2, rng.normal(10, 0.5), 53.8 + rng.normal(0, 0.0005)
        for step in range(50):
            lon = -4 + (1 if east else -1) * (step - 25) * knots * 7.8e-5 + (step == 20) * 0.2
            course = (90 if east else 270) + rng.normal(0, 2)
            time = f"2024-01-01T{vessel // 6:02}:{vessel % 6}{step // 6}:{step % 6}0"
            lines.append(
                f"{211000000 + vessel},{time},{lat:.6f},{lon:.6f},{knots:.1f},{course:.1f}"
            )
    path = tmp_path_factory.mktemp("ais") / "ferries.csv"
    path.write_text("\n".join(lines))
    return path


def test_the_result_does_not_depend_on_the_processes():
    world = make_world("fields4", 0, AREA, 4)
    bodies = final_bodies(world, 40, processes=1)
    assert bodies == final_bodies(world, 40, processes=2)
    assert sum(map(model.measurements, bodies.values())) == 4 * 40 * 200


def test_restarts_change_the_bodies_and_keep_the_counts():
    world = make_world("fields4", 0, AREA, 4)
    bodies = final_bodies(world, 20, restart_s=7)
    assert bodies != final_bodies(world, 20)
    assert sum(map(model.measurements, bodies.values())) == 4 * 20 * 200


def test_a_partition_hides_the_other_side_until_it_heals(monkeypatch):
    def spy(replica):
        counts = sorted(map(model.measurements, replica))
        second = max(counts, default=0) // 200 + 1
        if second > 2 and (counts[0] == 200) != (second <= 8):
            raise ValueError(f"{counts} in second {second}")
        return b""

    monkeypatch.setattr(model, "fleet_stamp", spy)
    final_bodies(make_world("fields4", 0, AREA, 4, partition_s=(2, 8)), 12)
    with pytest.raises(WakemapError, match="in second 3"):
        final_bodies(make_world("fields4", 0, AREA, 4), 12)


def test_the_command_scores_a_world_and_times_a_birth():
    result = score(
        "fields4", "--craft", 4, "--seconds", 40, "--set", "birth_s=20", "--no-central", "--json"
    )
    report = json.loads(result.stdout)
    assert report["scores"][0]["true_patterns"] == 5
    assert report["scores"][0]["ari_pass"] > 0.5
    assert report["listing_limit_s"] == 10
    assert 0 < report["costs"]["delta_bytes"] < report["costs"]["whole_bytes"]


def test_no_vessel_is_on_both_sides_of_a_split(ferries):
    rows, area = holdout.load(ferries, 40e3)
    split = holdout.Split.of(rows, area, 0)
    assert len(set(rows.track)) > 40
    assert (len(split.training), len(split.test)) == (28 * 50, 12 * 50)


def test_cells_answer_only_where_they_have_rows():
    rng = np.random.default_rng(0)
    train = np.column_stack([rng.uniform(0, 250, (4000, 2)), rng.normal(0, 1, (4000, 2))])
    found = cells.cell_log_densities(train, np.array([[9, 9, 0, 0], [999, 9, 0, 0]]), 250, 1e-6)
    near, far = found[cells.Setting(250, 1e-6, 8, 10, True, 5)]
    assert near == pytest.approx(-np.log(2 * np.pi), abs=0.05)
    assert np.isnan(far)


def test_the_map_and_the_cells_share_the_rule_for_silence(ferries):
    rows, area = holdout.load(ferries, 40e3)
    split = holdout.Split.of(rows, area, 0)
    empty = split.score(from_map(model.Fuser().fuse({})))
    assert empty.unanswered == 1
    assert empty.nats == pytest.approx([split.background.mean()] * len(holdout.FLOORS))
    learned = split.score(*holdout.learn_offline([split.training], 3))
    assert learned.unanswered < 0.05
    assert learned.nats[0] != pytest.approx(empty.nats[0])


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["swamp"], "swamp"),
        (["lanes", "--set", "lanes"], "NAME=VALUE"),
        (["lanes", "--set", "lanes=-1"], "lanes"),
        (["--real-time"], "needs --fleet"),
        (["--ahead"], "needs --file"),
        (["--file", __file__], "test_accuracy_runs.py"),
    ],
)
def test_bad_options_are_named(arguments, cause):
    result = score(*arguments)
    assert isinstance(result.exception, SystemExit)
    assert cause in result.stderr


@pytest.mark.long
def test_real_craft_are_scored_through_their_api():
    result = score("fields4", "--craft", 3, "--seconds", 30, "--fleet", "--no-central", "--json")
    (found,) = json.loads(result.stdout)["scores"]
    assert found["ari_pass"] > 0.5
    assert found["rmse_m_s"] < 1.5


@pytest.mark.long
def test_real_craft_learn_a_file(ferries):
    result = score(
        "--file", ferries, "--craft", 3, "--seed", 0, "--fleet", "--no-central", "--json"
    )
    found = json.loads(result.stdout)
    assert found["patterns"] >= 2
    assert found["unanswered"] < 0.05


@pytest.mark.long
@pytest.mark.parametrize("where", [(), ("--fleet",)], ids=["offline", "real craft"])
def test_the_present_is_scored_against_what_follows(ferries, where):
    options = "--ahead", "--step-minutes", 120, "--craft", 3, "--json", *where
    result = score("--file", ferries, *options)
    steps, total = json.loads(result.stdout).values()
    assert [step["t"] % 86_400 for step in steps] == [7200, 14_400, 21_600]
    # One sets out every ten minutes, and sails for a little over eight.
    assert [step["vessels"] for step in steps] == pytest.approx([0.82] * 3, abs=0.05)
    assert max(total["vessels_error"]) < 0.4
    assert max(total["speed_error_m_s"]) < 0.5
