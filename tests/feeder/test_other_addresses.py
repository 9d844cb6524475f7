"""A copy of a backlog counts once, also if its heir knows the craft by another address."""

import shutil

import pytest
from client.scripted import ScriptedCraft, serving
from feeder.feeding import broadcast, finish, listening, report
from readers.eight_rows import until
from readers.sentences import T

from wakemap.feeder.relay import IN_A_COPY

pytestmark = pytest.mark.long


class TwoAddresses(ScriptedCraft):
    host = "127.0.0.1"

    @property
    def api(self):
        return super().api.replace("127.0.0.1", self.host)


def inherit(feed, craft, folder, host):
    craft.news, craft.host = {}, host
    process, _ = listening(feed, craft, "--state-dir", folder)
    until(lambda: craft.news)
    process.terminate()
    return finish(process)


def test_the_original_sends_nothing_that_such_a_clone_has_sent(feed, tmp_path):
    with serving(TwoAddresses()) as craft:
        process, address = listening(feed, craft)
        broadcast([report(0)], address)
        until(craft.rows)
        craft.chance = lambda: "refused"
        for rows in range(1, 5):
            broadcast([report(rows)], address)
            until(lambda rows=rows: craft.news["backlog"] == rows)
        process.kill()
        process.wait()
        clone = shutil.copytree(tmp_path / "wakemap", tmp_path / "clone")
        craft.chance = lambda: "saved"
        assert inherit(feed, craft, clone, "localhost")["saved"] == 4
        skipped = inherit(feed, craft, tmp_path / "wakemap", "127.0.0.1")["skipped"]
    assert (sorted(craft.rows()), skipped) == (list(range(T, T + 5)), {IN_A_COPY: 4})
