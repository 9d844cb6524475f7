"""What Linux says of a network interface: its addresses, routes, traffic, bridge and filter.

It asks by netlink, since /sys may show another network namespace, and ioctls miss addresses.
"""

import socket
import struct
from collections.abc import Iterator
from ipaddress import IPv4Interface, ip_address
from pathlib import Path

_GET_LINKS, _GET_ADDRESSES, _DUMP, _LAST = 18, 22, 0x301, (2, 3)
_HEADER = struct.Struct("IHH8x")
_LINK_BYTES, _ADDRESS_BYTES = 16, 8
_MASTER, _LOCAL, _STATISTICS = 10, 2, 23
_GET_ROUTE, _ASK, _ROUTE_BYTES, _DESTINATION, _WAY_OUT = 26, 1, 12, 1, 4


def _attributes(data: bytes, wanted: int) -> Iterator[bytes]:
    while data:
        size, attribute = struct.unpack_from("HH", data)
        if attribute == wanted:
            yield data[4:size]
        data = data[size + 3 & ~3 :]


def _dump(kind: int, head_bytes: int, index: int, wanted: int) -> Iterator[tuple[bytes, bytes]]:
    """The head and one attribute of each of the interface's records."""
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW) as kernel:
        head = bytes([socket.AF_INET * (kind == _GET_ADDRESSES)]).ljust(head_bytes, b"\0")
        kernel.send(_HEADER.pack(_HEADER.size + head_bytes, kind, _DUMP) + head)
        data = b""
        while (header := _HEADER.unpack_from(data := data or kernel.recv(1 << 16)))[1] not in _LAST:
            record, data = data[_HEADER.size : header[0]], data[header[0] :]
            head, rest = record[:head_bytes], record[head_bytes:]
            if struct.unpack_from("I", head, 4)[0] == index:
                yield from ((head, value) for value in _attributes(rest, wanted))


def towards(host: str) -> int | None:
    """The interface through which a packet for that host would leave."""
    packed = ip_address(host).packed
    family = socket.AF_INET if len(packed) == 4 else socket.AF_INET6
    asked = bytes([family, 8 * len(packed)]).ljust(_ROUTE_BYTES, b"\0")
    asked += struct.pack("HH", 4 + len(packed), _DESTINATION) + packed
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW) as kernel:
        kernel.send(_HEADER.pack(_HEADER.size + len(asked), _GET_ROUTE, _ASK) + asked)
        size, kind, _ = _HEADER.unpack_from(data := kernel.recv(1 << 12))
    route = b"" if kind in _LAST else data[_HEADER.size + _ROUTE_BYTES : size]
    return next((struct.unpack("I", value)[0] for value in _attributes(route, _WAY_OUT)), None)


def sent(index: int) -> tuple[int, int] | None:
    """Packets and bytes, by any program."""
    for _, statistics in _dump(_GET_LINKS, _LINK_BYTES, index, _STATISTICS):
        return struct.unpack_from("8xQ8xQ", statistics)
    return None


def addresses(index: int) -> list[IPv4Interface]:
    """Whatever their labels. Link-local ones come last."""
    records = _dump(_GET_ADDRESSES, _ADDRESS_BYTES, index, _LOCAL)
    found = [IPv4Interface((packed, head[1])) for head, packed in records]
    return sorted(found, key=lambda address: address.is_link_local)


def bridge(index: int) -> str | None:
    """Or bond: the interface that takes what this one hears."""
    for _, master in _dump(_GET_LINKS, _LINK_BYTES, index, _MASTER):
        return socket.if_indextoname(struct.unpack("I", master)[0])
    return None


def source_filters(name: str) -> list[str]:
    """The settings that make it drop packets from addresses to which it has no route."""
    settings = (f"net/ipv4/conf/{each}/rp_filter" for each in ("all", name))
    return [each for each in settings if int(Path("/proc/sys", each).read_text())]
