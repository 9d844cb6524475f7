"""How much a craft's core holds in memory, without knowing its tables by name."""

import gc
import sys
from collections import deque
from functools import partial
from types import MethodType

from wakemap.replication.craft import Craft

_FOLLOWED = (dict, list, tuple, set, frozenset, deque, partial, MethodType)


def footprint_bytes(craft: Craft) -> int:
    """All that is reachable through containers and the core's own objects."""
    seen, total = {id(craft)}, 0
    stack: list[object] = [craft]
    while stack:
        thing = stack.pop()
        total += sys.getsizeof(thing)
        if isinstance(thing, _FOLLOWED) or type(thing).__module__.startswith("wakemap.replication"):
            fields = [getattr(thing, name) for name in getattr(thing, "__struct_fields__", ())]
            for part in (*gc.get_referents(thing), *fields):
                if id(part) not in seen and not isinstance(part, type):
                    seen.add(id(part))
                    stack.append(part)
    return total
