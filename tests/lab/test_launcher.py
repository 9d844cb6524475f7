import shutil

import pytest

from wakemap.errors import WakemapError
from wakemap.lab.launcher import LocalFleet


def test_a_copy_of_a_fleet_starts_only_once_the_fleet_has_stopped(tmp_path):
    with LocalFleet(tmp_path / "live", 3, idle=True):
        copy = shutil.copytree(tmp_path / "live", tmp_path / "copy")
        with pytest.raises(WakemapError, match="a copy of it"), LocalFleet(copy, idle=True):
            pass
    with LocalFleet(copy, idle=True) as fleet:
        assert len(fleet.running.craft) == 3
