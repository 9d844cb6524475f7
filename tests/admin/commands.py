"""The administrator's commands, and what their tests do to a fleet."""

import shutil
import signal
from base64 import b64decode

import numpy as np
from calls import Caller, rows
from click.testing import CliRunner

from wakemap.cli import _wakemap
from wakemap.credentials import Bundle


def run(*arguments):
    return CliRunner().invoke(_wakemap, list(map(str, arguments)))


def lane(y):
    """Five batches, with 1,000 rows in all."""
    for k in range(5):
        vessel, step = np.divmod(np.arange(200), 20)
        lane = {"t": 1.7e9 + k + 24 * step, "x": 5000 + 150 * k + 120 * step, "y": y + 10 * vessel}
        lane["track"] = int(y) + 20 * k + vessel
        columns = {name: column.tolist() for name, column in lane.items()}
        yield rows(200, vx=[5] * 200, vy=[0] * 200, **columns)


def save_lane(craft, y, **more):
    for batch in lane(y):
        craft.save(batch | more)


def lanes(craft, *ys):
    reads = (f"/v1/velocity?x=5400&y={y + 40}&period=all" for y in ys)
    return [bool(craft.get(read)[1].get("candidates")) for read in reads]


def generation_at(fleet, holder, craft):
    signed = b64decode(Caller(fleet.running, holder).get("/v1/roster")[1]["roster"])
    return Bundle.load(fleet.folder / "bundles/craft-000").open_roster(signed).generation(craft)


def copy_while_off(fleet, source, target, starting=3, meanwhile=lambda: None):
    for each in range(3):
        fleet.kill(each, signal.SIGTERM)
    for part in "data", "bundles":
        shutil.rmtree(target / part, ignore_errors=True)
        shutil.copytree(source / part, target / part)
    meanwhile()
    for each in range(starting):
        fleet.start(each)
    for each in range(3):
        Caller(fleet.running, each).status()
