"""The commands and the files give a wide margin as a range, and say what would narrow it."""

import json
import re
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
import xarray
from click.testing import CliRunner
from matplotlib.figure import Figure
from matplotlib.text import Text
from straight_lanes import AREA, crossing_lanes

from wakemap import Operator, ranges
from wakemap.cli import _wakemap
from wakemap.export import png
from wakemap.export.source import Source
from wakemap.node.reading.answers import box
from wakemap.replies import REMEDIES

pytestmark = pytest.mark.long
REMEDY = REMEDIES["guessed_watch"]


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """Two sensors see each lane, and state no watch."""
    with crossing_lanes(tmp_path_factory.mktemp("ranges"), craft=4, sensors=2) as fleet:
        yield fleet.folder


@pytest.fixture
def run(folder):
    def run(*words):
        result = CliRunner().invoke(_wakemap, [*map(str, (*words, "--fleet", folder))])
        assert result.exit_code == 0, result.output
        return result.output

    return lambda *words: run(*words, "--period", "all", "--craft", "craft-000")


def places(*points):
    return [f"{lon},{lat}" for lon, lat in zip(*AREA.to_lonlat(*np.transpose(points)), strict=True)]


def test_each_cause_is_explained_once_and_the_commonest_first():
    assert ranges.advice([None, None]) == []
    assert len(ranges.advice(["changing", None, "changing"])) == 1
    _, first, second = ranges.advice(["changing", "unwatched", None, "unwatched"])
    assert "2 of them" in first and REMEDIES["unwatched"] in first
    assert REMEDIES["changing"] in second


@pytest.mark.parametrize(
    ("command", "points", "margin_of"),
    [
        ("velocity", [(3000, 4000)], lambda reply: reply["density_margins"][0]),
        ("gate", [(3000, 3600), (3000, 4400)], lambda reply: reply["margins"]["rightward"]),
        ("zone", [(2000, 3700), (3000, 3700), (3000, 4300)], lambda reply: reply["margin"]),
    ],
)
def test_a_command_prints_the_range_and_its_remedy(run, command, points, margin_of):
    said = run(command, *places(*points))
    assert ranges.span(margin_of(json.loads(run(command, *places(*points), "--json")))) in said
    assert sum(said.count(remedy) for remedy in REMEDIES.values()) in (1, 2)
    assert bool(re.search(r"best guess +\d", said)) == (command != "velocity")


def test_the_lines_have_their_vessels_range_and_remedy(run):
    listed = {each["id"]: each for each in json.loads(run("patterns", "--json"))["patterns"]}
    features = json.loads(run("export"))["features"]
    assert len(features) == 2
    for its in (feature["properties"] for feature in features):
        pattern = listed[its["pattern"]]
        assert [its["vessels_low"], its["vessels_high"]] == pattern["vessels_margin"]
        assert (its["vessels"], its["remedy"]) == (pattern["vessels"], REMEDY)


def test_both_grids_have_each_cells_range_and_cause(run, tmp_path):
    for name in "a.csv", "a.nc":
        said = run("export", tmp_path / name, "--step-m", 400)
    table = pd.read_csv(tmp_path / "a.csv").drop_duplicates(["lon", "lat"])
    table = table.sort_values(["lat", "lon"])
    known = table.dropna(subset="density")
    assert known.density.between(known.density_low - 1e-4, known.density_high + 1e-4).all()
    causes = set(known.margin_cause[known.density > 0]) - {"none"}
    assert {said.count(REMEDIES[cause]) for cause in causes} == {1}
    grid = xarray.load_dataset(tmp_path / "a.nc")
    for name in "density_low", "density_high":
        assert grid[name].values.ravel() == pytest.approx(table[name].values, nan_ok=True)
    meanings = np.array(grid.margin_cause.flag_meanings.split())
    assert (meanings[grid.margin_cause.values.astype(int).ravel()] == table.margin_cause).all()
    assert REMEDY in grid.margin_cause.comment


def test_a_picture_has_the_ranges_one_remedy_and_a_closed_stretch(folder, tmp_path, monkeypatch):
    drawn = SimpleNamespace()
    monkeypatch.setattr(Figure, "savefig", lambda figure, *_, **__: setattr(drawn, "it", figure))
    with Operator.of_fleet(folder) as operator:
        source = Source(operator, None, (), "all")
        first, second = source.patterns().values()
        first["closed"] = box(AREA, 1000, 3500, 2500, 4500)
        png.write(source, tmp_path / "a.png")
    words = "\n".join(text.get_text() for text in drawn.it.findobj(Text))
    for pattern in first, second:
        assert f"{ranges.span(pattern['vessels_margin'])} vessels" in words
    assert words.count(REMEDY) == 1 and f"Closed: {first['id']}" in words


def test_the_list_names_a_stretch_that_has_closed(run, monkeypatch):
    def closing(operator, *when, patterns=Operator.patterns, **at):
        reply = patterns(operator, *when, **at)
        reply["patterns"][0] |= {"name": "Kill", "closed": box(AREA, 4000, 4000, 5000, 5000)}
        return reply

    assert "closed" not in run("patterns")
    monkeypatch.setattr(Operator, "patterns", closing)
    assert "Kill is closed in part, within -4.0000,53.8000 to " in run("patterns")
