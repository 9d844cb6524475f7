"""The model's columns as the API's shapes."""

import json
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from wakemap.area import Area
from wakemap.model import Candidates
from wakemap.model.fuse.posterior import Parts
from wakemap.node.reading import answers, columns
from wakemap.roster import Roster

PATTERNS = [SimpleNamespace(id=str(index)) for index in range(300)]
COUNTS = [0, 1, 15, 16, 0, 300, 2, 0]


def candidates(scale):
    """Some of the covariances are all but singular. Every third candidate has three parts."""
    rng, point = np.random.default_rng(0), np.repeat(np.arange(len(COUNTS)), COUNTS)
    weight = np.concatenate([np.sort(rng.dirichlet(np.ones(n)))[::-1] for n in COUNTS if n])
    roots = rng.normal(size=(2, len(point), 2, 2)) * [1, 1e-5]
    cov, mean_cov = scale * roots @ roots.swapaxes(2, 3)
    mean = rng.normal(0, scale, (len(point), 2))
    of = np.arange(0, len(point), 3).repeat(3)
    parts = Parts(of, weight[of] * np.resize([0.6, 0.3, 0.1], len(of)), mean[of], cov[of])
    pattern = rng.integers(-1, 300, len(point))
    return Candidates(point, pattern, weight, mean, cov, mean_cov, parts, np.ones(len(COUNTS)))


@pytest.mark.parametrize("scale", [1e-9, 1e-3, 1, 1e4])
def test_rounded_candidates_stay_valid(scale):
    found = candidates(scale)
    spans = [
        answers.candidates(answers.rounded(found, [p.id for p in PATTERNS], *span))
        for span in ((0, 3), (3, 7), (7, 8))
    ]
    lists = msgspec.to_builtins([listed for span in spans for listed in span])
    assert list(map(len, lists)) == COUNTS
    for weights in ([row["weight"] for row in rows] for rows in lists if rows):
        assert sum(weights) == pytest.approx(1, abs=1e-12)
        assert weights == sorted(weights, reverse=True)
    rows = [row for rows in lists for row in rows]
    column = {name: [row[name] for row in rows] for name in rows[1]}
    assert column["pattern"] == [PATTERNS[at].id if at >= 0 else None for at in found.pattern]
    np.testing.assert_allclose(column["weight"], found.weight, atol=1e-7 * max(COUNTS))
    np.testing.assert_allclose(np.transpose([column["vx"], column["vy"]]), found.mean, atol=6e-8)
    for name in "cov", "mean_cov":
        np.testing.assert_allclose(column[name], getattr(found, name), atol=2.6e-7)
        assert np.linalg.eigvalsh(column[name]).min() > 0
    assert ["parts" in row for row in rows] == [at % 3 == 0 for at in range(len(rows))]
    for row in rows[::3]:
        assert sum(part["weight"] for part in row["parts"]) == pytest.approx(row["weight"])
        assert [part["vx"] for part in row["parts"]] == [row["vx"]] * 3


def described(area, names):
    found = SimpleNamespace(id="aaaaaaaa", state="active", measurements=9, aliases=("bbbbbbbb",))
    vars(found).update(vessels=3, watched=1, speed_m_s=4, course_deg=0, first_seen=1, last_seen=2)
    found.closed, found.extent = None, (15_000, 19_000, 25_000, 21_000)
    found.streams = "000-0000000001", "002-0000000001", "002-0000000002"
    fleet_map = SimpleNamespace(
        margin=lambda _: (0, 1, None), resolve={"aaaaaaaa": found, "bbbbbbbb": found}.get
    )
    roster = Roster(1, ("ash", "birch", "cedar"), labels=names)
    return answers.Describer(area, roster, fleet_map).pattern(found)


def test_a_pattern_has_its_craft_and_its_own_name_or_else_that_of_one_merged_into_it():
    assert described(Area(), {})["craft"] == ["ash", "cedar"]
    assert described(Area(), {"cccccccc": "Gone"})["name"] is None
    assert described(Area(), {"bbbbbbbb": "Ferry"})["name"] == "Ferry"
    assert described(Area(), {"aaaaaaaa": "Lane", "bbbbbbbb": "Ferry"})["name"] == "Lane"


def test_a_pattern_on_the_date_line_has_its_centre_there():
    found = described(Area(180, -16.5), {})
    assert (abs(found["centre"]["lon"]), found["centre"]["lat"]) == pytest.approx((180, -16.5))
    assert (found["extent"]["west"], found["extent"]["east"]) == pytest.approx(
        (179.953, -179.953), abs=1e-3
    )


@pytest.mark.parametrize("scale", [1e-9, 1e-3, 1, 8, 1e4])
@pytest.mark.parametrize("span", [(0, 8), (0, 1), (1, 2), (3, 5)])
def test_json_from_columns_is_that_of_the_shapes(scale, span):
    found = answers.rounded(candidates(scale), [p.id for p in PATTERNS], *span)
    expected = msgspec.json.decode(msgspec.json.encode(answers.candidates(found)))
    assert json.loads(b"[%b]" % columns.json_lists(found)) == expected


@pytest.mark.parametrize("scale", [1, 1e4])
def test_points_that_were_solved_apart_can_be_taken_in_any_order(scale):
    found, ids = candidates(scale), [pattern.id for pattern in PATTERNS]
    spans = [answers.rounded(found, ids, *span) for span in ((0, 1), (1, 3), (3, 8))]
    lists = [listed for span in spans for listed in answers.candidates(span)]
    for points in [6, 0, 5, 2, 1, 7, 3, 4], [4], [3, 2]:
        taken = answers.joined(spans).take(np.array(points))
        assert answers.candidates(taken) == [lists[point] for point in points]
