from calls import Caller, rows
from click.testing import CliRunner

from wakemap.cli.settle import command
from wakemap.lab.launcher import LocalFleet


def test_the_command_returns_once_nothing_is_held_back(tmp_path):
    with LocalFleet(tmp_path, 3) as fleet:
        craft = Caller(fleet.running, 1)
        _, saved = craft.put(craft.feed(), 1, rows())
        assert craft.status(saved["token"])["holding_back"] == 1
        result = CliRunner().invoke(command, ["--fleet", str(tmp_path), "--craft", "craft-001"])
        assert "Nothing is held back" in result.output
        assert craft.status()["holding_back"] == 0
