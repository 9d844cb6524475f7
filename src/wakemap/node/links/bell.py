"""Wakes a craft for the frames that are addressed to it, so that all others can wait for a tick.

A frame ends in the low byte of each craft in its audience. The bell is a second socket on the
radio's port, on which the kernel drops every frame that lacks this craft's. That is only a hint:
all frames are read from the first socket, and a wrong hint costs time.
"""

import socket
import struct
from array import array
from collections.abc import Collection

from wakemap.node.links.ciphers import FRAME

_HINTS_SEEN = 6
_UDP_HEADER_BYTES = 8
_SO_ATTACH_FILTER = 26
# Classic BPF.
_LOAD_BYTE, _LOAD_BYTE_PAST_X, _LOAD_LENGTH, _SUBTRACT, _TO_X = 0x30, 0x50, 0x80, 0x14, 0x07
_JUMP_IF_EQUAL, _KEEP_BYTES = 0x15, 0x06


def with_hints(packet: bytes, audience: Collection[int]) -> bytes:
    return packet + bytes(craft & 0xFF for craft in audience)


def without_hints(packet: bytes) -> bytes:
    return packet[: len(packet) - (packet[0] - FRAME)]


def tune(bell: socket.socket, craft: int) -> None:
    """Each instruction is a code, how many to skip if true and if false, and an operand."""
    program = [
        (_LOAD_BYTE, 0, 0, _UDP_HEADER_BYTES),
        (_JUMP_IF_EQUAL, 3 + 2 * _HINTS_SEEN, 0, FRAME),
    ]
    program += [(_LOAD_LENGTH, 0, 0, 0), (_SUBTRACT, 0, 0, _HINTS_SEEN), (_TO_X, 0, 0, 0)]
    for left in reversed(range(_HINTS_SEEN)):
        program += [
            (_LOAD_BYTE_PAST_X, 0, 0, left),
            (_JUMP_IF_EQUAL, 2 * left + 1, 0, craft & 0xFF),
        ]
    program += [(_KEEP_BYTES, 0, 0, 0), (_KEEP_BYTES, 0, 0, _UDP_HEADER_BYTES)]
    code = array("B", b"".join(struct.pack("HBBI", *line) for line in program))
    described = struct.pack("HP", len(program), code.buffer_info()[0])
    bell.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, described)
