"""What operators name. Each pattern's name and each place is a last-writer-wins register.

A label gives way only to one under its own key that has as many changes or more, whatever has
become of the craft that took either. See journal/a-value-for-each-name.md.
"""

from collections.abc import Mapping
from hashlib import blake2b
from typing import Annotated, NamedTuple

from msgspec import Meta, msgpack

FORMAT = 9
"""The first that has them. Until then, the roster's `labels` and `namings` stand in."""
CHANGE = 1 << 24
"""What each change adds to a `weight`, give or take less than that."""


class Label(NamedTuple):
    changes: Annotated[int, Meta(ge=1)]
    text: str | None
    """None once it is removed. The count stays, or an old disk would bring the text back."""


Labels = dict[str, Label]


def weight(key: str, label: Label) -> int:
    """One that follows another is heavier. Of two that were made apart, a text outweighs a removal.

    The low bits are a hash. So the sum over all labels rises with each join, and names its result.
    """
    hashed = int.from_bytes(blake2b(msgpack.encode((key, label)), digest_size=3).digest())
    return label.changes * CHANGE + (label.text is not None) * CHANGE // 2 + hashed // 2


def join(*several: Mapping[str, Label]) -> Labels:
    def order(key: str, label: Label) -> tuple[int, str]:
        return weight(key, label), label.text or ""

    joined = Labels()
    for key, label in (pair for labels in several for pair in labels.items()):
        held = joined.setdefault(key, label)
        if held != label and order(key, label) > order(key, held):
            joined[key] = label
    return dict(sorted(joined.items()))
