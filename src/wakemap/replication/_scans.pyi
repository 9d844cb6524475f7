from array import array

def rank(quiet: bytearray) -> array[int]:
    """The slots, with those that changed lately first."""

def rises(
    ranked: array[int], old: array[int], new: array[int]
) -> tuple[list[int], list[int], list[int]]:
    """Gaps between ranks that rose; gaps between those that rose by two or more; their excess."""

def rise(
    ranked: array[int],
    counts: array[int],
    quiet: bytearray,
    gaps: list[int],
    leap_gaps: list[int],
    leaps: list[int],
) -> None:
    """Applies what `rises` found, in place."""
