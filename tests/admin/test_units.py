"""Craft and a feed do all their work under the restrictions of the units that `install` writes."""

import os
import shutil
import subprocess
import sys
from itertools import chain, count
from pathlib import Path

import pytest
from admin.commands import run
from calls import eventually
from machines import Machines
from readers.sentences import vdm

from wakemap.area import Area

HERE = Path(__file__).parent
HOSTS = "boat-0", "boat-1", "boat-2"
ADDRESSES = "10.7.0.1", "10.7.0.2", "10.7.0.3"
READS = "/v1/patterns", "/v1/flows", "/v1/fleet", "/v1/velocity?x=1&y=1", "/metrics", "/"


def install(lan, machine):
    root, archive = lan.folder / f"root-{machine}", lan.folder / "craft.tar"
    root.mkdir()
    assert run("pack", lan.fleet, f"craft-00{machine}", archive).exit_code == 0
    assert run("install", archive, "--root", root, "--node=--pattern-metrics").exit_code == 0


def start(lan, machine, unit):
    """Each start has another host name, but all machines' first is that of their image."""
    root = lan.folder / f"root-{machine}"
    files, host = (root / f"etc/systemd/system/{unit}.service", root), next(lan.host_names)
    named = "sh", "-c", f'hostname {host} && exec "$@"', "sh"
    confined = "unshare", "-m", "-u", *named, sys.executable, HERE / "confined.py", *files
    lan.callback((process := subprocess.Popen([*lan.inside(machine), *confined])).wait)
    lan.callback(process.kill)
    return process


@pytest.mark.long
@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd-analyze")
def test_craft_and_a_feed_save_answer_discard_and_restart(tmp_path):
    with Machines(tmp_path) as lan:
        for machine in ("hub", 0, 1, 2):
            lan.names(machine, "\n".join(map("{} {}".format, ADDRESSES, HOSTS)))
        lan.init(",".join(HOSTS))
        lan.host_names = chain(["raspberrypi"] * 3, map("dhcp-{}".format, count()))
        for machine, address in enumerate(ADDRESSES):
            lan.address(machine, address)
            install(lan, machine)
        receiver, port = os.openpty()
        lan.callback(os.close, receiver)
        lan.callback(os.close, port)
        shutil.chown(os.ttyname(port), group="dialout")
        os.chmod(port, 0o660)
        assert (
            run("install", "--root", tmp_path / "root-1", "--feed", os.ttyname(port)).exit_code == 0
        )
        craft = [start(lan, machine, "wakemap") for machine in range(3)]
        feed, first, vessels = start(lan, 0, "wakemap-feed"), lan.caller(ADDRESSES[0]), count(211e6)
        saved = lan.joins(*ADDRESSES)

        def hears():
            assert [process.poll() for process in (*craft, feed)] == [None] * 4
            report = vdm(mmsi=int(next(vessels)), speed=0, lon=Area().lon, lat=Area().lat)
            send = f"import socket; socket.socket(2, 2).sendto(b'{report}', ('127.0.0.1', 10110))"
            subprocess.run([*lan.inside(0), sys.executable, "-c", send], check=True)
            return lan.at_hub(first.status)["measurements"] > saved

        def hears_the_port():
            assert feed.poll() is None
            report = vdm(mmsi=int(next(vessels)), speed=0, lon=Area().lon + 0.1, lat=Area().lat)
            os.write(receiver, f"{report}\r\n".encode())
            return lan.at_hub(first.status)["measurements"] > saved

        eventually(hears)
        feed.terminate()
        assert feed.wait() == 0
        saved, feed = lan.joins(*ADDRESSES), start(lan, 1, "wakemap-feed")
        eventually(hears_the_port)
        feed.terminate()
        assert feed.wait() == 0
        assert lan.wakemap("discard", lan.fleet, "craft-000").returncode == 0
        saved = lan.joins(*ADDRESSES)
        assert {lan.at_hub(lambda path=path: first.get(path))[0] for path in READS} == {200}
        craft[0].terminate()
        craft[1].kill()
        assert [process.wait() for process in craft[:2]] == [0, -9]
        craft[:2] = [start(lan, machine, "wakemap") for machine in range(2)]
        assert lan.joins(*ADDRESSES) >= saved + 15
        assert [process.poll() for process in craft] == [None] * 3
