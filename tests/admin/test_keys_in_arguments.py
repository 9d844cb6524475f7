"""Every user of a machine can read every process's arguments."""

import http.client
import socket
import subprocess
from pathlib import Path
from queue import SimpleQueue
from threading import Thread
from urllib.parse import urlsplit

import pytest
from machines import WAKEMAP

from wakemap.lab.commands import demo


@pytest.mark.parametrize("given", [["--key", "hush-hush"], ["--key=hush-hush"]])
def test_a_command_takes_its_key_out_of_its_arguments(given):
    with socket.create_server(("127.0.0.1", 0)) as craft:
        craft.settimeout(60)
        api = "http://{}:{}".format(*craft.getsockname())
        with subprocess.Popen([*WAKEMAP, "status", *given, "--api", api]) as command:
            with craft.accept()[0] as call:
                shown = Path(f"/proc/{command.pid}/cmdline").read_text()
                asked = call.recv(4096)
            command.kill()
    assert b"Bearer hush-hush" in asked
    assert api in shown and "hush" not in shown


def test_a_command_that_takes_no_key_says_so(tmp_path):
    done = subprocess.run([*WAKEMAP, "init", tmp_path, "--key", "hush"], capture_output=True)
    assert b"No such option" in done.stderr


def test_the_demo_gives_its_browser_a_link_that_works_once(monkeypatch):
    monkeypatch.setattr("webbrowser.open", (links := SimpleQueue()).put)
    (showing := Thread(target=demo._show, args=[url := "http://127.0.0.1:1/#key=hush"])).start()
    link = urlsplit(links.get(timeout=60))

    def leads_to(path):
        (browser := http.client.HTTPConnection(link.netloc)).request("GET", path)
        with browser.getresponse() as reply:
            return reply.getheader("Location")

    assert [leads_to("/"), leads_to(link.path)] == [None, url]
    assert "key=" not in link.geturl()
    showing.join()
