from array import array

def rank(quiet: bytearray, dormant_after: int) -> array[int]:
    """The slots, with those that changed lately first."""

def rises(
    ranked: array[int], old: array[int], new: array[int], quiet: bytearray
) -> tuple[list[int], list[int], list[int], list[int], list[int]]:
    """From two columns of marks: gaps between the ranks whose count missed its guess; gaps between
    those that did not miss by +1; their misses; the ranks whose low bit changed; and the rise that
    is guessed for moving counts, unless that is 0 as for all others."""

def rise(
    ranked: array[int],
    marks: array[int],
    quiet: bytearray,
    dormant_after: int,
    gaps: list[int],
    leap_gaps: list[int],
    leaps: list[int],
    flips: list[int],
    paces: list[int],
) -> None:
    """Applies what `rises` found, in place."""

def behind(
    ranked: array[int],
    epochs: array[int],
    marks: array[int],
    own_slots: array[int],
    own_epochs: array[int],
    own_marks: array[int],
) -> list[tuple[int, int]]:
    """The rank and the own slot wherever another craft's vector is behind this one's."""

def ahead(
    epochs: array[int],
    marks: array[int],
    own_slots: array[int],
    own_epochs: array[int],
    own_marks: array[int],
) -> list[int]:
    """The slots in which another craft's vector is ahead of this one's."""

def unnamed(
    keys: array[int],
    epochs: array[int],
    marks: array[int],
    old_keys: array[int],
    old_epochs: array[int],
    old_marks: array[int],
) -> list[tuple[int, int, int, bool]]:
    """Each slot with a new key or epoch, those two, and whether its count goes on."""

def name(
    names: list[tuple[int, int, int, bool]],
    keys: array[int],
    epochs: array[int],
    marks: array[int],
    quiet: bytearray,
) -> None:
    """Applies what `unnamed` found, in place. The four columns are of one length."""

def paired(theirs: array[int], ours: array[int], vacant: int) -> tuple[array[int], list[int]]:
    """Our slot for each of their keys, or 0; and our slots whose keys they lack."""
