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

def unnamed(keys: array[int], epochs: array[int], named: array[int]) -> list[tuple[int, int, int]]:
    """The slot, key and epoch wherever `named` lacks the slot, or has another epoch."""

def name(
    names: list[tuple[int, int, int]],
    keys: array[int],
    epochs: array[int],
    counts: array[int],
    quiet: bytearray,
) -> None:
    """Applies what `unnamed` found, in place. The four columns are of one length."""
