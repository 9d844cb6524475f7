"""Says what this machine lacks for building wakemap. `make` runs it before it makes .venv."""

import importlib.util
import os
import shlex
import shutil
import sys
import sysconfig
from pathlib import Path

python = "python{}.{}".format(*sys.version_info)
cc = shlex.split(os.environ.get("CC") or sysconfig.get_config_var("CC") or "cc")[0]
needs = [
    ("Python's venv and ensurepip", f"{python}-venv", importlib.util.find_spec("ensurepip")),
    ("Python's headers", f"{python}-dev", Path(sysconfig.get_path("include"), "Python.h").exists()),
    (f"a C compiler ({cc})", "build-essential", shutil.which(cc)),
]
if missing := {what: package for what, package, found in needs if not found}:
    sys.exit(
        f"wakemap cannot be built without {', '.join(missing)}.\n"
        f"On Debian or Ubuntu: sudo apt-get install {' '.join(missing.values())}"
    )
