"""The reply to `POST /v1/velocity?shape=columns`. Only one portion of one column is encoded at a
time, so it takes no more memory than the usual shape."""

import asyncio
from collections.abc import Callable, Iterator
from typing import Any

import msgspec
import numpy as np
from aiohttp import web
from numpy.typing import NDArray

from wakemap.node.api import http
from wakemap.node.reading.answers import STEPS, Ints, Rounded
from wakemap.node.reading.downloads import Portions
from wakemap.node.reading.points import Water

_WRITE_BYTES = 1 << 16
_INDEX, _NUMBER = "<i4", "<f8"
_MATRIX = np.array([[0, 1], [1, 2]])
_ARRAY, _BYTES, _MAP = b"\xdd", b"\xc6", b"\xdf"  # MessagePack's, with a length of four bytes.


def _numbers(table: Ints, columns: int | Ints) -> NDArray[Any]:
    return np.asarray(table[:, columns] / STEPS, _NUMBER)


def _points(part: Rounded, first: int, _: int) -> NDArray[Any]:
    return np.arange(first, first + len(part.densities), dtype=_INDEX).repeat(np.diff(part.bounds))


_COLUMNS: dict[str, Callable[[Rounded, int, int], NDArray[Any]]] = {
    "point": _points,
    "pattern": lambda part, *_: np.array(part.ids, object)[part.candidates[:, 0]],
    "weight": lambda part, *_: _numbers(part.candidates, 1),
    "vx": lambda part, *_: _numbers(part.candidates, 2),
    "vy": lambda part, *_: _numbers(part.candidates, 3),
    "cov": lambda part, *_: _numbers(part.candidates, 4 + _MATRIX),
    "mean_cov": lambda part, *_: _numbers(part.candidates, 7 + _MATRIX),
    "part_candidate": lambda part, _, first: (first + part.parts[:, 0]).astype(_INDEX),
    "part_weight": lambda part, *_: _numbers(part.parts, 1),
    "part_vx": lambda part, *_: _numbers(part.parts, 2),
    "part_vy": lambda part, *_: _numbers(part.parts, 3),
    "part_cov": lambda part, *_: _numbers(part.parts, 4 + _MATRIX),
}
"""Each is given a portion, and how many points and candidates came before it."""


def _packed(name: str, arrays: Iterator[NDArray[Any]], length: int) -> Iterator[bytes]:
    is_text, opening = name == "pattern", b""
    for array in arrays:
        if not opening:
            size = length if is_text else length * array.itemsize * int(np.prod(array.shape[1:]))
            yield (opening := (_ARRAY if is_text else _BYTES) + size.to_bytes(4))
        yield b"".join(map(msgspec.msgpack.encode, array)) if is_text else array.tobytes()
    if not opening:
        yield (_ARRAY if is_text else _BYTES) + bytes(4)


def _listed(arrays: Iterator[NDArray[Any]]) -> Iterator[bytes]:
    yield b":["
    for n, array in enumerate(filter(len, arrays)):
        yield b"," * (n > 0) + msgspec.json.encode(array.tolist())[1:-1]
    yield b"]"


def _column(name: str, parts: Portions[Rounded]) -> Iterator[NDArray[Any]]:
    points = candidates = 0
    for part in parts.one_round(len(_COLUMNS)):
        yield _COLUMNS[name](part, points, candidates)
        points, candidates = points + len(part.densities), candidates + len(part.candidates)


def _json(fields: dict[str, Any], water: Water, parts: Portions[Rounded]) -> Iterator[bytes]:
    yield msgspec.json.encode(fields | water)[:-1]
    for name in _COLUMNS:
        yield b"," + msgspec.json.encode(name)
        yield from _listed(_column(name, parts))
    yield b"}"


def _msgpack(fields: dict[str, Any], water: Water, parts: Portions[Rounded]) -> Iterator[bytes]:
    numbers = (name for name in water if name != "margin_causes")
    head = fields | water | {name: np.array(water[name], _NUMBER).tobytes() for name in numbers}
    yield _MAP + (len(head) + len(_COLUMNS)).to_bytes(4)
    for pair in head.items():
        yield from map(msgspec.msgpack.encode, pair)
    for name in _COLUMNS:
        length = sum(len(p.parts if name.startswith("part_") else p.candidates) for p in parts)
        yield msgspec.msgpack.encode(name)
        yield from _packed(name, _column(name, parts), length)


async def reply(
    request: web.Request, fields: dict[str, Any], water: Water, parts: Portions[Rounded]
) -> web.StreamResponse:
    response, waiting = http.streamed(request), b""
    await response.prepare(request)
    for piece in (_msgpack if http.wants_msgpack(request) else _json)(fields, water, parts):
        if len(waiting := waiting + piece) >= _WRITE_BYTES:
            await response.write(waiting)
            waiting = b""
            await asyncio.sleep(0)
    await response.write_eof(waiting)
    return response
