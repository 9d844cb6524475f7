"""Structs that hold numpy arrays, as bytes and back, exactly."""

import io
from typing import Any, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

_T = TypeVar("_T")


def encode(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=_pack)


def decode(data: bytes, kind: type[_T]) -> _T:
    return msgspec.msgpack.decode(data, type=kind, dec_hook=lambda _, npy: np.load(io.BytesIO(npy)))


def _pack(array: NDArray[Any] | np.generic) -> Any:
    if isinstance(array, np.generic):
        return array.item()
    np.save(file := io.BytesIO(), np.ascontiguousarray(array), allow_pickle=False)
    return file.getvalue()
