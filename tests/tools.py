"""What some tests need, and a developer's machine may lack. With CI=true, lacking it fails."""

import os
import shutil

import pytest


def lack(what):
    pytest.skip(f"needs {what}")


def need(*programs):
    if missing := [program for program in programs if not shutil.which(program)]:
        lack(" and ".join(missing))


def need_root():
    if os.geteuid():
        lack("root")
