"""What `forecast --file` and `match` make of a file."""

import json

import pytest
from click.testing import CliRunner
from readers.sentences import T, tagged, vdm
from readers.traffic import sailing

from wakemap.area import Area
from wakemap.cli import _reading, _wakemap
from wakemap.readers import FileOptions

AREA = Area(120, 0)


@pytest.mark.long
def test_vessels_are_called_as_the_file_calls_them(make_fleet, tmp_path):
    frame = sailing([90] * 3, every_s=30)
    frame["lat"] += 0.05 * (frame.time > T + 130)
    frame.assign(track=["Ærø", "TUG 7", "17"] * 10).to_csv(path := tmp_path / "a.csv", index=False)
    options = ["--json", "--fleet", str(make_fleet(3, AREA).folder)]
    for words, key in (["match", "--rarity", "1"], "odd"), (["forecast", "--file"], "vessels"):
        done = CliRunner().invoke(_wakemap, [*words, str(path), *options])
        assert {each["track"] for each in json.loads(done.stdout)[key]} == {"Ærø", "TUG 7", 17}


@pytest.mark.parametrize("none", ["360", "", "log"])
def test_a_vessel_that_has_stopped_needs_no_course(tmp_path, capsys, none):
    said = [(T, 10, 90), (T + 60, 0.1, none), (T + 90, 10, none)]
    lines = ["t,mmsi,lon,lat,sog,cog", *(f"{t},367000001,120,0,{kn},{to}" for t, kn, to in said)]
    if none == "log":
        lines = [
            tagged(vdm(lon=120, lat=0, speed=kn, course=90 if t == T else 360), t)
            for t, kn, _ in said
        ]
    (path := tmp_path / "a").write_text("\n".join(lines))
    rows, _ = _reading.vessels(path, AREA, FileOptions())
    assert rows.t.tolist() == [T, T + 60] and rows.vx[-1] == rows.vy[-1] == 0
    assert "course not available" in capsys.readouterr().err
