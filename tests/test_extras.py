"""Without the extras, craft run, and a command that lacks one names it."""

import json
import subprocess
import sys

import pytest

WITHOUT_EXTRAS = """
import sys
sys.modules.update(dict.fromkeys(["matplotlib", "mpl_toolkits", "netCDF4", "pymavlink"]))
from wakemap import cli
"""
LOAD_ALL = """
for name in cli._wakemap.list_commands(None):
    print(name, cli._wakemap.get_command(None, name).name)
"""


def wakemap(*arguments, script="cli.main()"):
    command = [sys.executable, "-c", WITHOUT_EXTRAS + script, *arguments]
    return subprocess.run(command, capture_output=True, text=True)


def test_every_command_loads():
    result = wakemap(script=LOAD_ALL)
    assert result.returncode == 0, result.stderr
    assert {"node", "feed", "demo", "export"} <= set(result.stdout.split())


@pytest.mark.parametrize(("name", "extra"), [("grid.nc", "netcdf"), ("map.png", "plots")])
def test_an_export_names_its_extra_and_keeps_the_old_file(fleet, tmp_path, name, extra):
    (tmp_path / name).write_text("old")
    result = wakemap("export", tmp_path / name, "--fleet", fleet.folder)
    assert result.returncode == 1
    assert result.stderr.startswith("Error: ")
    assert f"the extra `{extra}`" in result.stderr
    assert (tmp_path / name).read_text() == "old"


def test_geojson_needs_none(fleet):
    result = wakemap("export", "--fleet", fleet.folder)
    assert json.loads(result.stdout)["type"] == "FeatureCollection"


def test_a_fleet_is_made_without_its_shoreline(tmp_path):
    result = wakemap("init", tmp_path / "fleet", "--centre=-74.03,40.64")
    assert result.returncode == 0, result.stderr
    assert "the extra `shoreline`" in result.stderr
    assert (tmp_path / "fleet/bundles/craft-000").is_dir()
