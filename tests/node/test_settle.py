import pytest
from calls import Caller, rows
from click.testing import CliRunner

from wakemap.cli.settle import command
from wakemap.lab.launcher import LocalFleet


@pytest.mark.long
def test_the_command_returns_once_nothing_is_held_back(tmp_path):
    with LocalFleet(tmp_path, 3) as fleet:
        craft = Caller(fleet.running, 1)
        _, saved = craft.put(craft.feed(), 1, rows())
        assert craft.status(saved["token"])["holding_back"] == 1
        result = CliRunner().invoke(command, ["--fleet", str(tmp_path), "--craft", "craft-001"])
        assert "Nothing is held back" in result.output
        assert craft.status()["holding_back"] == 0
        hasty = CliRunner().invoke(command, ["--fleet", str(tmp_path), "--patience", "1e-9"])
        assert hasty.exit_code == 0 or "still hold back" in str(hasty.exception)


def test_a_patience_that_is_no_number_is_refused(tmp_path):
    result = CliRunner().invoke(command, ["--fleet", str(tmp_path), "--patience", "nan"])
    assert result.exit_code == 2 and "'nan' is not a number" in result.output
