"""The `wakemap` command. Each subcommand is the `command` of the module of its name, but for those
that change a fleet's folder, which are in `_admin`. The lab's are in `lab/commands`.

Modules load on demand, so a craft pays for none of the other commands' imports.
"""

import ast
import importlib.util
import os
import pkgutil
import sys
from functools import cache
from itertools import takewhile
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from wakemap.errors import WakemapError

if TYPE_CHECKING:
    from wakemap.release import Release

GIVEN_KEY = "_WAKEMAP_KEY"
_ADMIN = "add", "discard", "keys", "move", "name", "pack", "retire", "upgrade"
_LAB = "bench", "chaos", "demo", "score", "sim"


def _place(command: str) -> tuple[str, str]:
    """Its module, and its name there."""
    module, name = ("_admin", command) if command in _ADMIN else (command, "command")
    return f"{'wakemap.lab.commands' if command in _LAB else __name__}.{module}", name


@cache
def _docstrings(module: str) -> dict[str, str | None]:
    spec = importlib.util.find_spec(module)
    tree = ast.parse(Path(str(spec and spec.origin)).read_bytes())
    return {it.name: ast.get_docstring(it) for it in tree.body if isinstance(it, ast.FunctionDef)}


class _Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        modules = [m.name for m in pkgutil.iter_modules(__path__) if not m.name.startswith("_")]
        return sorted([*modules, *_ADMIN, *_LAB])

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self.list_commands(ctx):
            return None
        module, name = _place(cmd_name)
        return getattr(importlib.import_module(module), name)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        """From their docstrings in the source. Importing them all would take seconds."""
        listed = click.Group()
        for command in self.list_commands(ctx):
            module, name = _place(command)
            listed.add_command(click.Command(command, help=_docstrings(module)[name]))
        listed.format_commands(ctx, formatter)

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except WakemapError as error:
            raise click.ClickException(str(error)) from error


@click.group(cls=_Commands, context_settings={"show_default": True})
@click.version_option(package_name="wakemap")
def _wakemap() -> None:
    """One shared map of vessel traffic, learned by a fleet with no central collector."""


def use_one_blas_thread() -> None:
    """The matrices are small and many craft may share a machine. Call it before importing numpy."""
    for variable in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"):
        os.environ.setdefault(variable, "1")


def _hide_key() -> None:
    """All users can see a process's arguments. So it starts again, with the key elsewhere."""
    words = sys.orig_argv
    for at, word in enumerate(takewhile("--".__ne__, words)):
        name, joined, key = word.partition("=")
        if name == "--key" and (joined or words[at + 1 :]) and os.name == "posix":
            key, *rest = [key] * bool(joined) + words[at + 1 :]
            if not key:
                continue
            os.environ[GIVEN_KEY] = key
            os.execv(sys.executable, [sys.executable, *words[1:at], "--key=", *rest])


def main(release: "Release | None" = None) -> None:
    """The commands find `release` as their context's object."""
    _hide_key()
    use_one_blas_thread()
    _wakemap(prog_name="wakemap", obj=release)
