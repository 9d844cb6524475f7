"""Imports point only down this list, and the two cores do no I/O."""

import ast
from pathlib import Path

import wakemap
from wakemap import model, replication

LAYERS = [
    {"__init__", "__main__", "cli"},
    {"lab"},
    {"library"},
    {"feeder", "export", "admin"},
    {"client", "readers"},
    {"node"},
    {"questions", "history"},
    {"replication", "model"},
    {"fleet", "kernels"},
    {"changes", "credentials", "gis", "past_replies", "places", "ranges"},
    {"naming", "release", "rivals", "replies", "tracks"},
    {"batch", "roster", "velocities"},
    {"area", "damage", "errors", "identity", "labels"},
]
DEPTH = {name: depth for depth, names in enumerate(LAYERS) for name in names}
FACES = {"model": model.__all__, "replication": replication.__all__}
IO_MODULES = {"asyncio", "os", "pathlib", "socket", "sqlite3", "threading", "time", "aiohttp"}
ROOT = Path(wakemap.__file__).parent


def imports():
    for path in ROOT.rglob("*.py"):
        part = path.relative_to(ROOT).parts[0].removesuffix(".py")
        if path.parent == ROOT / "lab" / "commands":
            part = "cli"
        for node in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                prefix = [node.module] if isinstance(node, ast.ImportFrom) else []
                for alias in node.names:
                    yield path, part, ".".join([*prefix, alias.name]).split(".")


def test_imports_point_down():
    upward = [
        (path.name, name)
        for path, part, name in imports()
        if name[0] == "wakemap" and name[1:] and name[1] != part
        if part != "__main__" and DEPTH[name[1]] <= DEPTH[part]
    ]
    assert not upward


def test_the_cores_do_no_io():
    cores = [(path.name, name) for path, part, name in imports() if part in (*FACES, "questions")]
    assert cores
    assert not [(file, name) for file, name in cores if name[0] in IO_MODULES]


def test_only_the_lab_reaches_behind_the_faces_of_the_cores():
    reached = [
        (path.name, name)
        for path, part, name in imports()
        if name[0] == "wakemap" and name[2:] and name[1] in FACES and part not in (name[1], "lab")
        if name[3:] or name[2] not in FACES[name[1]]
    ]
    assert not reached


def test_what_runs_beside_a_sensor_imports_nothing_of_a_craft():
    used = {
        name[1]
        for _, part, name in imports()
        if part in ("feeder", "readers")
        if name[1:] and name[0] == "wakemap"
    }
    assert "client" in used
    assert used.isdisjoint({"node", "replication", "model"})


def test_of_a_crafts_parts_only_the_handlers_know_http():
    knowing = {
        path.relative_to(ROOT / "node").parts[0]
        for path, part, name in imports()
        if part == "node"
        if name[:2] == ["aiohttp", "web"] or name[:3] == ["wakemap", "node", "api"]
    }
    assert knowing == {"api", "run.py"}
