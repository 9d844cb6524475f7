"""A private network for a fleet on one machine, where the kernel counts and cuts its traffic.

Rules are made only through a `PrivateNetwork`, and only `enter` makes one. So the machine's own
firewall is never touched, and the rules vanish with the last process inside.
"""

import ctypes
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Self

from wakemap.errors import WakemapError

MTU_BYTES = 1500
_CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
NAMESPACE = Path("/proc/thread-self/ns/net")
_TOOL_PATH = os.pathsep.join([os.environ.get("PATH", os.defpath), "/usr/sbin", "/sbin"])

# Prerouting sees each fragment with its own header, and a drop there is silent to the sender.
_RULES = """
table ip wakemap {
    set cut { type ipv4_addr . ipv4_addr; }
    chain sent { type filter hook prerouting priority -1; }
    chain air {
        type filter hook prerouting priority 0;
        ip protocol udp ip saddr . ip daddr @cut drop
    }
    chain received { type filter hook prerouting priority 1; }
}
"""


class PrivateNetwork:
    """A network namespace with nothing but loopback, at an ordinary link's MTU."""

    def __init__(self, namespace: str) -> None:
        self._namespace = namespace

    @classmethod
    def enter(cls) -> Self | None:
        """Move this thread and its future children there, for good. None where not permitted.

        Call it before any other thread starts.
        """
        tools = (shutil.which(tool, path=_TOOL_PATH) for tool in ("ip", "nft"))
        if sys.platform != "linux" or not all(tools) or not _unshare():
            return None
        network = cls(os.readlink(NAMESPACE))
        network.run("ip", "link", "set", "lo", "up", "mtu", str(MTU_BYTES))
        network.run("nft", "-f", "-", script=_RULES)
        return network

    def cut(self, pairs: Iterable[tuple[str, str]]) -> None:
        """Lose all UDP from each pair's first address to its second, in place of the last cut."""
        script = "flush set ip wakemap cut\n"
        if elements := ",".join(f"{source} . {destination}" for source, destination in pairs):
            script += f"add element ip wakemap cut {{ {elements} }}\n"
        self.run("nft", "-f", "-", script=script)

    def count(self, tcp_port: int | None = None) -> None:
        """Count each address's IP bytes from zero: all UDP, or else TCP to and from one port."""
        matches = ["ip protocol udp"]
        if tcp_port is not None:
            matches = [f"tcp dport {tcp_port}", f"tcp sport {tcp_port}"]
            # Or loopback would carry 64 KB behind one header.
            self.run("ip", "link", "set", "lo", "gso_max_segs", "1")
        script = []
        for name, address in (("sent", "ip saddr"), ("received", "ip daddr")):
            place = f"ip wakemap {name}"
            script += [
                f"add set {place} {{ type ipv4_addr; size 65535; flags dynamic; }}",
                f"flush chain {place}",
                f"flush set {place}",
                *(f"add rule {place} {m} add @{name} {{ {address} counter }}" for m in matches),
            ]
        self.run("nft", "-f", "-", script="\n".join(script))

    def counters(self) -> tuple[dict[str, int], dict[str, int]]:
        """The bytes that each address has sent, and has received, since `count`."""
        return self._counters("sent"), self._counters("received")

    def _counters(self, name: str) -> dict[str, int]:
        listing = json.loads(self.run("nft", "--json", "list", "set", "ip", "wakemap", name))
        elements = (item["elem"] for item in listing["nftables"][-1]["set"].get("elem", ()))
        return {element["val"]: element["counter"]["bytes"] for element in elements}

    def run(self, *command: str, script: str = "") -> str:
        if os.readlink(NAMESPACE) != self._namespace:
            raise RuntimeError("This thread is outside the private network.")
        return run_tool(*command, script=script)


def run_tool(*command: str, script: str = "") -> str:
    """In this thread's namespace, which the caller must have made."""
    done = subprocess.run(
        command, input=script, capture_output=True, text=True, env={"PATH": _TOOL_PATH}
    )
    if done.returncode:
        raise WakemapError(f"`{command[0]}` failed in the private network: {done.stderr[:300]}")
    return done.stdout


def call_kernel(name: str, *arguments: int) -> None:
    """For `unshare` and `setns`, which Python has only from 3.12 on."""
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments):
        raise OSError(ctypes.get_errno(), f"{name} failed")


def _unshare() -> bool:
    """Root gets a network namespace alone; anyone else gets it inside a user namespace."""
    uid, gid = os.geteuid(), os.getegid()
    if ctypes.CDLL(None).unshare(CLONE_NEWNET | (_CLONE_NEWUSER if uid else 0)):
        return False
    if uid:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {uid} 1")
        Path("/proc/self/gid_map").write_text(f"0 {gid} 1")
    return True
