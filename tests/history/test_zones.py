import os
import shutil
import subprocess
import sys
from importlib import resources


def test_days_are_cut_by_the_packages_zones_and_not_by_the_systems(tmp_path):
    (tmp_path / "Asia").mkdir()
    shutil.copy(resources.files("tzdata.zoneinfo") / "UTC", tmp_path / "Asia/Tokyo")
    program = (
        "from wakemap.area import Area; from wakemap.history import Grid;"
        " print(Grid(Area(), 'Asia/Tokyo').start(739_000) % 86_400 / 3600)"
    )
    env = os.environ | {"PYTHONTZPATH": str(tmp_path)}
    assert float(subprocess.check_output([sys.executable, "-c", program], env=env)) == 24 - 9
