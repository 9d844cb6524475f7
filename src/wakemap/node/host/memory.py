"""When glibc's allocator hands freed memory back to the system."""

import ctypes

_libc = ctypes.CDLL(None)
_TRIM_THRESHOLD, _MMAP_THRESHOLD, _ARENA_MAX = -1, -3, -8


def keep_for_reuse() -> None:
    """Each fuse would otherwise give its scratch arrays back, and fault 1,000 pages in again. All
    threads share one heap, or each would keep its own largest scratch arrays."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(_ARENA_MAX, 1)
        _libc.mallopt(_MMAP_THRESHOLD, 8 << 20)
        _libc.mallopt(_TRIM_THRESHOLD, 32 << 20)


def give_back() -> None:
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(0)
