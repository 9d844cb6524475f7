"""Compiles the Cython kernels. All other build settings are in pyproject.toml."""

import os
from pathlib import Path

from Cython.Build import cythonize
from setuptools import Extension, setup

# Fused multiply-add would make results differ between processors, and replicas must agree.
FLAGS = ["-O2", "-ffp-contract=off"]

kernels = [
    Extension(".".join(path.with_suffix("").parts[1:]), [str(path)], extra_compile_args=FLAGS)
    for path in sorted(Path("src").rglob("*.pyx"))
]
setup(
    ext_modules=cythonize(kernels, language_level=3),
    options={"build_ext": {"parallel": os.cpu_count()}},
)
