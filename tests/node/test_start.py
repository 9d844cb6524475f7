"""What every craft pays as it starts."""

import subprocess
import sys

import pytest


@pytest.mark.parametrize("library", ["scipy", "pyproj"])
def test_a_craft_loads_a_large_library_only_for_the_first_question_that_needs_it(library):
    script = f"import sys, wakemap.cli.node, wakemap.node.run; print({library!r} in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "False\n"
