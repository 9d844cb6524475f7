"""Says what this machine lacks for building wakemap. `make` runs it before it makes .venv."""

import importlib.util
import os
import shlex
import shutil
import sys
import sysconfig
from pathlib import Path

python = "python{}.{}".format(*sys.version_info)
c, cpp = (
    shlex.split(os.environ.get(name) or sysconfig.get_config_var(name) or usual)[0]
    for name, usual in (("CC", "cc"), ("CXX", "c++"))
)
needs = [
    ("Python's venv and ensurepip", f"{python}-venv", importlib.util.find_spec("ensurepip")),
    ("Python's headers", f"{python}-dev", Path(sysconfig.get_path("include"), "Python.h").exists()),
    (f"C and C++ compilers ({c}, {cpp})", "build-essential", shutil.which(c) and shutil.which(cpp)),
]
if missing := {what: package for what, package, found in needs if not found}:
    sys.exit(
        f"wakemap cannot be built without {', '.join(missing)}.\n"
        f"On Debian or Ubuntu: sudo apt-get install {' '.join(missing.values())}"
    )
