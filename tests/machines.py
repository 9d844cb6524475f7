"""Three network namespaces on one bridge, each with its own hosts file, for real craft."""

import ctypes
import json
import os
import ssl
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from calls import Caller, eventually, rows
from tools import need

from wakemap.fleet import Running

WAKEMAP = [sys.executable, "-m", "wakemap"]
_CLONE_NEWNET = 0x40000000


class Machines(ExitStack):
    """The test itself is at 10.7.0.254 and fd07::fe, on the bridge."""

    def __init__(self, folder):
        super().__init__()
        need("ip", "nsenter")
        if os.geteuid() or subprocess.run("unshare -n -m true", shell=True).returncode:
            pytest.skip("network namespaces need root")
        self.folder, self.fleet, self.craft = folder, folder / "fleet", {}
        self.holders = {}

    def __enter__(self):
        (self.folder / "nsswitch").write_text("hosts: files\n")
        for machine in ("hub", 0, 1, 2):
            self.names(machine, "")
            script = (
                f"mount --bind {self.folder}/hosts-{machine} /etc/hosts"
                f" && mount --bind {self.folder}/nsswitch /etc/nsswitch.conf"
                " && ip link set lo up && echo && exec cat"
            )
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            holder = subprocess.Popen(["unshare", "-n", "-m", "sh", "-ec", script], **pipes)
            self.holders[machine] = self.enter_context(holder).pid
            assert holder.stdout.readline()
        self.sh("hub", "ip link add lan up type bridge mcast_snooping 0")
        self.address("hub", "10.7.0.254", "fd07::fe")
        for machine in range(3):
            veth = f"type veth peer name lan netns {self.holders[machine]}"
            self.sh("hub", f"ip link add port{machine} master lan up {veth}")
            self.sh(machine, "ip link set lan up")
        return self

    def inside(self, machine):
        return ["nsenter", "-t", str(self.holders[machine]), "-n", "-m", f"--wd={self.folder}"]

    def sh(self, machine, script):
        subprocess.run([*self.inside(machine), "sh", "-ec", script], check=True)

    def address(self, machine, *hosts):
        for host in hosts:
            form = f"{host}/64 nodad" if ":" in host else f"{host}/24"
            self.sh(machine, f"ip address add {form} dev lan")

    def names(self, machine, lines):
        (self.folder / f"hosts-{machine}").write_text(f"127.0.0.1 localhost\n{lines}\n")

    def wakemap(self, *arguments):
        command = [*self.inside("hub"), *WAKEMAP, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=150)

    def init(self, hosts, *options):
        made = self.wakemap("init", self.fleet, "--hosts", hosts, *options)
        assert made.returncode == 0, made.stderr

    def start(self, *machines, options=(), before=()):
        for machine in machines:
            bundle, data = (
                self.fleet / kind / f"craft-00{machine}" for kind in ("bundles", "data")
            )
            command = [*self.inside(machine), *before, *WAKEMAP, "node", bundle, "--data", data]
            command += options
            command += ["--machine", f"machine-{machine}"]  # They share a host name.
            with open(self.folder / f"log-{machine}", "ab") as log:
                self.craft[machine] = craft = subprocess.Popen(command, stderr=log)
            self.callback(craft.wait)
            self.callback(craft.kill)

    def log(self, machine):
        return (self.folder / f"log-{machine}").read_text()

    def says(self, machine, text):
        return eventually(lambda: text in self.log(machine))

    def at_hub(self, call):
        def entered():
            with open(f"/proc/{self.holders['hub']}/ns/net") as namespace:
                assert not ctypes.CDLL(None).setns(namespace.fileno(), _CLONE_NEWNET)
            return call()

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(entered).result()

    def caller(self, host):
        context = ssl.create_default_context(cafile=self.fleet / "ca.pem")
        context.check_hostname = False
        caller = Caller(Running.load(self.fleet), 0, context)
        caller.api = f"https://[{host}]:7400" if ":" in host else f"https://{host}:7400"
        return caller

    def joins(self, *hosts):
        """Each craft saves a batch, and all count them. Returns the rows that the fleet has."""
        callers = list(map(self.caller, hosts))

        def counts():
            token = ",".join(caller.save(rows(5))["token"] for caller in callers)
            return {caller.status(token)["measurements"] for caller in callers}

        try:
            (count,) = self.at_hub(counts)
        except AssertionError:
            print(json.dumps([self.log(m).splitlines() for m in self.craft], indent=1))
            raise
        assert all(craft.poll() is None for craft in self.craft.values())
        return count
