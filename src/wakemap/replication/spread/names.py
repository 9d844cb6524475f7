"""How a version vector says which register is in a slot, and in which epoch.

After a fleet's boot every craft tells its neighbours of every new epoch, so names are a quarter of
all that crosses a radio then. They go by columns, each near its entropy.
"""

from collections.abc import Sequence
from itertools import accumulate

import msgspec

from wakemap.kernels import rice
from wakemap.replication import wire
from wakemap.replication.state.registers import ROSTER_KEY, VACANT_KEY, Epoch, Key
from wakemap.replication.state.streams import home, owner

Name = tuple[int, int, int, bool]
"""A slot, its key and its epoch, and whether its count goes on from the epoch before."""
_CARD, _HOME, _RESTARTS, _GOES_ON, _OTHER = range(5)
"""The third and fourth have the slot's last key, and a later epoch."""
_COLUMNS = 7
_LOW = 1 << 32


def pack(names: list[Name], keys: Sequence[int], epochs: Sequence[int]) -> bytes:
    """`keys` and `epochs` are what the other end holds."""
    columns: list[list[int]] = [[] for _ in range(_COLUMNS)]
    gaps, forms, crafts, serials, nonces, counters, randoms = columns
    before = 0
    for slot, key, epoch, goes_on in names:
        counter, random = divmod(max(epoch, 0), _LOW)
        if goes_on or (slot < len(keys) and keys[slot] == key and epoch > epochs[slot] >= _LOW):
            form, counter = _RESTARTS + goes_on, counter - epochs[slot] // _LOW
        else:
            crafts.append(owner(key))
            if key < ROSTER_KEY and counter:
                form = _CARD
            elif key == home(owner(key)):
                form = _HOME
            else:
                form = _OTHER
                nonces.append(key >> 16)
        (serials if key == home(owner(key)) else randoms).append(random)
        gaps.append(slot - before - 1)
        forms.append(form)
        counters.append(counter)
        before = slot
    return rice.pack(*columns, tight=True) if names else b""


def unpack(data: bytes, keys: Sequence[int], epochs: Sequence[int]) -> list[Name]:
    """Raises ValueError or IndexError if it is malformed."""
    if not data:
        return []
    gaps, forms, *rest = rice.unpack(data, _COLUMNS, tight=True)
    crafts, serials, nonces, counters, randoms = (column[::-1] for column in rest)
    names = []
    for slot, form in zip(accumulate(gap + 1 for gap in gaps), forms, strict=True):
        counter = counters.pop()
        if form in (_RESTARTS, _GOES_ON):
            key, counter = keys[slot], counter + epochs[slot] // _LOW
        elif form == _HOME:
            key = home(crafts.pop())
        else:
            key = (0 if form == _CARD else nonces.pop() << 16) | crafts.pop()
        random = (serials if key == home(owner(key)) else randoms).pop()
        names.append((slot, key, counter * _LOW + random, form == _GOES_ON))
    checked = msgspec.convert(names, list[tuple[wire.Slot, Key, Epoch, bool]])
    return [(slot, key, -1 if key == VACANT_KEY else epoch, on) for slot, key, epoch, on in checked]
