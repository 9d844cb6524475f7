"""Hands freed memory back to the system, which glibc's allocator does only from the heap's top."""

import ctypes

_libc = ctypes.CDLL(None)


def give_back() -> None:
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(0)
