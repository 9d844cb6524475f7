"""Stores the ledger that a release leaves, with all that its craft had counted.

cd tests; python -m feeder.old_ledgers 0.5.0 PATH/OF/ITS/wakemap

With `live-0.8.0` for the release, it stores what only that release's live feeders leave.
"""

import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from aiohttp import web
from client.scripted import ScriptedCraft, reply, serving
from feeder.feeding import HEADER, ais_rows, boat_log, broadcast, report, write_table
from msgspec import msgpack
from readers.eight_rows import until

FOLDER = Path(__file__).with_name("ledgers")
ADDRESS = "127.0.0.1", 10119
PIPE = Path("/tmp/wakemap-old-pipe")
"""Its path names the files that are kept of it."""
URL = "udp://{}:{}".format(*ADDRESS)


class OldCraft(ScriptedCraft):
    """It gives 0.3.0's feed no verdicts, 0.4.0's the boot that it expects, and 0.6.0's marks."""

    def __init__(self):
        super().__init__()
        self.verdict, self.marks = "send", {}
        self.more_routes = [
            web.post("/v1/vessels", self._vessels),
            web.post("/v1/files", self._files),
        ]

    async def _files(self, request):
        if (mark := msgpack.decode(await request.read())).get("rows") and "claim" in mark:
            self.marks[mark["claim"]] = mark
        said = {"files": list(self.marks.values()), "witnessed": True, "agreed": True}
        return web.Response(body=msgpack.encode(said), content_type="application/msgpack")

    async def _vessels(self, request):
        held = msgpack.decode(await request.read()).get("held")
        return reply(
            503 if held is None else 200, verdicts=[self.verdict] * len(held or ()), boot=1
        )


def record(wakemap, folder):
    def feed(source):
        command = [wakemap, "feed", source, "--api", craft.api, "--state-dir", folder / "wakemap"]
        env = os.environ | {"WAKEMAP_SENSOR_KEY": "key"}
        return subprocess.Popen(command, env=env, stderr=subprocess.PIPE)

    def hear_and_die(*groups):
        with feed(URL) as process:
            process.stderr.readline()
            for verdict, numbers in groups:
                craft.verdict = verdict
                time.sleep(2)
                broadcast(map(report, numbers), ADDRESS)
                time.sleep(2)
            process.kill()

    with serving(OldCraft()) as craft:
        assert feed(write_table(folder / "whole.csv", 300)).wait() == 0
        (folder / "boat.log").write_text(boat_log(60, first_s=20_000))
        assert feed(folder / "boat.log").wait() == 0
        craft.script += ["saved", "stall"]
        craft.chance = lambda: "refused"
        with feed(write_table(folder / "part.csv", 1000, first=10_000)) as process:
            until(lambda: craft.stalled)
            process.kill()
        craft.can_save = False
        hear_and_die(("send", range(30_000, 30_005)), ("wait", range(30_005, 30_010)))
        craft.run(craft.stop())
        hear_and_die(("send", range(30_010, 30_015)))
        craft.run(craft.start())
    (folder / "craft.json").write_text(json.dumps({"feeds": craft.feeds, "rows": craft.rows()}))


def record_live(wakemap, folder):
    """`piped` has the receipts, the header and the unfinished line of a named pipe. `stopped` and
    `killed` are copies of sealed backlogs of five rows, which a later run has sent."""

    def feed(source, state):
        command = [wakemap, "feed", source, "--api", craft.api, "--state-dir", folder / state]
        env = os.environ | {"WAKEMAP_SENSOR_KEY": "key"}
        craft.news = {}
        return subprocess.Popen(command, env=env, stderr=subprocess.PIPE)

    with serving(ScriptedCraft()) as craft:
        os.mkfifo(PIPE)
        with open(PIPE, "r+b", buffering=0) as pipe, feed(PIPE, "piped") as process:
            pipe.write((HEADER + ais_rows(range(0, 100, 10)) + ais_rows([100])[:30]).encode())
            until(lambda: len(craft.rows()) == 50)
            process.terminate()
        PIPE.unlink()
        for state, end in ("stopped", "terminate"), ("killed", "kill"):
            craft.chance, before = lambda: "refused", len(craft.rows())
            with feed(URL, "original") as process:
                until(lambda: craft.news)
                broadcast(map(report, range(5)), ADDRESS)
                time.sleep(4)
                getattr(process, end)()
            shutil.copytree(folder / "original", folder / state)
            craft.chance = lambda: "saved"
            with feed(URL, "original") as process:
                until(lambda before=before: len(craft.rows()) == before + 5)
                time.sleep(3)
                process.terminate()
            shutil.rmtree(folder / "original")
    (folder / "craft.json").write_text(json.dumps({"feeds": craft.feeds}))


if __name__ == "__main__":
    release, wakemap = sys.argv[1:]
    with tempfile.TemporaryDirectory() as scratch:
        (record_live if release.startswith("live") else record)(wakemap, Path(scratch))
        with tarfile.open(FOLDER / f"{release}.tar.xz", "w:xz") as archive:
            for path in Path(scratch).iterdir():
                if path.is_dir() or path.name == "craft.json":
                    archive.add(path, path.name)
