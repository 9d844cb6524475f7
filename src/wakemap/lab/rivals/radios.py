"""The rivals on radios of short range. Both are real craft, which learn, save and encrypt."""

from collections import deque
from collections.abc import Iterable

from wakemap.lab.air import INTERFACE, Air, mac, radio_address, run_ip, set_kernel

_RELAYING = {
    f"ipv4/conf/{INTERFACE}/forwarding": 1,
    f"ipv4/conf/{INTERFACE}/send_redirects": 0,
    "ipv4/conf/all/send_redirects": 0,
}


class FloodedAir(Air):
    def equip(self, command: list[str]) -> list[str]:
        command = super().equip(command)
        command[command.index("-m") + 1] = "wakemap.lab.rivals.flooding"
        return command


class RoutedAir(Air):
    """Craft pull as on direct links, and their kernels relay by fewest hops, as a mesh would.

    The routes are given, so no routing protocol's traffic is counted.
    """

    def equip(self, command: list[str]) -> list[str]:
        return [
            radio_address(word) if option in ("--peer", "--seed") else word
            for option, word in zip(["", *command], command, strict=False)
        ]

    def seat(self, craft: Iterable[tuple[str, str]]) -> list[str]:
        namespaces = super().seat(craft := list(craft))
        reach = self.reach()
        numbers = {host: number for number, host in enumerate(reach)}
        for api, host in craft:
            lines = [
                f"neigh replace {radio_address(near)} lladdr {mac(numbers[near])} dev {INTERFACE}"
                for near in reach[host]
            ]
            lines += [
                f"route replace {radio_address(far)} via {radio_address(via)}"
                for far, via in _first_hops(reach, host).items()
                if far != via
            ]
            with self.inside(api):
                set_kernel(_RELAYING)
                run_ip(lines)
        return namespaces


def _first_hops(reach: dict[str, list[str]], host: str) -> dict[str, str]:
    first, queue = {near: near for near in reach[host]}, deque(reach[host])
    while queue:
        for other in reach[here := queue.popleft()]:
            if other != host and other not in first:
                first[other] = first[here]
                queue.append(other)
    return first


RADIO_KINDS: dict[str, type[Air]] = {"flooding": FloodedAir, "pull": RoutedAir}
