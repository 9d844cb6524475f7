"""When glibc's allocator hands freed memory back to the system."""

import ctypes

_libc = ctypes.CDLL(None)
_TRIM_THRESHOLD, _MMAP_THRESHOLD, _ARENA_MAX = -1, -3, -8


def keep_for_reuse(large_arrays: bool = True) -> None:
    """All threads share one heap, or each would keep its own largest scratch arrays. With
    `large_arrays` in it a fuse is a fifth faster, but each map leaves holes that the next does not
    fit: 40 MB among 300 craft."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(_ARENA_MAX, 1)
        _libc.mallopt(_MMAP_THRESHOLD, 1 << 20 if large_arrays else 1 << 18)
        _libc.mallopt(_TRIM_THRESHOLD, 16 << 20 if large_arrays else 4 << 20)


def give_back() -> None:
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(0)
