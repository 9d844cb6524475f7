"""Programs that some tests need, and that a developer's machine may lack."""

import shutil

import pytest


def need(*programs):
    if missing := [program for program in programs if not shutil.which(program)]:
        pytest.skip(f"needs {' and '.join(missing)}")
