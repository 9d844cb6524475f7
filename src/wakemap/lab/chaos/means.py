"""What some faults need from the machine. None of them reaches beyond the run's own processes."""

import ctypes
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

from wakemap.lab.network import PrivateNetwork

_CLONE_NEWNS = 0x20000
_MOUNTS = Path("/proc/thread-self/ns/mnt")


class CannotRun(Exception):
    """The machine lacks what a fault needs."""


class Network(PrivateNetwork):
    def count_between(self, hosts: Iterable[str]) -> None:
        """Counts, from zero, the UDP that passes between these addresses and all others."""
        side = "{ " + ",".join(hosts) + " }"
        rules = f"""table ip crossing {{
            counter crossed {{}}
            chain arrived {{
                type filter hook prerouting priority 2;
                ip protocol udp ip saddr {side} ip daddr != {side} counter name crossed
                ip protocol udp ip saddr != {side} ip daddr {side} counter name crossed
            }}
        }}"""
        self._replace_table("crossing", rules)

    def lose(self, percent: int) -> None:
        """Drops this share of all UDP at random."""
        rules = f"""table ip noise {{ chain air {{
            type filter hook prerouting priority -2;
            {f"ip protocol udp numgen random mod 100 < {percent} drop" if percent else ""}
        }}; }}"""
        self._replace_table("noise", rules)

    def divert(self, ways: Iterable[tuple[str, str]], port: int, detour: int) -> None:
        """Turns the UDP of these senders and receivers to another port. What leaves that port
        seems to come from the first."""
        rules = ""
        if pairs := ",".join(f"{sender} . {receiver}" for sender, receiver in ways):
            rules = f"""table ip detour {{ chain leaving {{
                type filter hook output priority raw;
                udp sport {port} ip saddr . ip daddr {{ {pairs} }} udp dport set {detour}
                udp sport {detour} udp sport set {port}
            }}; }}"""
        self._replace_table("detour", rules)

    def _replace_table(self, name: str, rules: str) -> None:
        self.run("nft", "-f", "-", script=f"table ip {name}\ndelete table ip {name}\n{rules}")

    def crossed_bytes(self) -> int:
        listing = self.run("nft", "--json", "list", "counter", "ip", "crossing", "crossed")
        return json.loads(listing)["nftables"][-1]["counter"]["bytes"]


class Means:
    """Moves this process into a network and a mount namespace of its own, where it may.

    Make it before any other thread starts. A method raises `CannotRun` if its means is missing.
    """

    def __init__(self) -> None:
        self._network = Network.enter()
        self._mounts = ""
        if self._network and shutil.which("mount") and not ctypes.CDLL(None).unshare(_CLONE_NEWNS):
            done = subprocess.run(["mount", "--make-rprivate", "/"], capture_output=True)
            self._mounts = "" if done.returncode else os.readlink(_MOUNTS)

    def network(self) -> Network:
        if self._network is None:
            raise CannotRun("needs nftables, iproute2, and root or user namespaces")
        return self._network

    def mounts(self) -> None:
        if not self._mounts or os.readlink(_MOUNTS) != self._mounts:
            raise CannotRun("needs a private mount namespace: root or user namespaces")

    def mount_small_disk(self, folder: Path, size_mb: int) -> None:
        self.mounts()
        command = ["mount", "-t", "tmpfs", "-o", f"size={size_mb}m,mode=700", "tmpfs", str(folder)]
        subprocess.run(command, check=True)

    def faketime(self) -> Path:
        for pattern in ("lib*/faketime", "lib/*/faketime", "local/lib/faketime"):
            for library in Path("/usr").glob(f"{pattern}/libfaketimeMT.so.1"):
                return library
        raise CannotRun("needs libfaketime")

    def strace(self) -> str:
        if (strace := shutil.which("strace")) is None:
            raise CannotRun("needs strace")
        scope = Path("/proc/sys/kernel/yama/ptrace_scope")
        if sys.platform != "linux" or (os.geteuid() and scope.exists() and int(scope.read_text())):
            raise CannotRun("needs root, to attach strace")
        return strace
