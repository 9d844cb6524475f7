"""How much a craft's core holds in memory, without knowing its tables by name."""

import gc
import sys
from collections import deque
from functools import partial
from types import MethodType

from wakemap.replication.craft import Craft
from wakemap.replication.state.cold import is_page

_FOLLOWED = (dict, list, tuple, set, frozenset, deque, partial, MethodType)
_BESIDE_A_PAGE = 130  # Its name, two objects' headers, and a place in a dict.


def footprint_bytes(craft: Craft, with_ledger: bool = True) -> int:
    """All that is reachable through containers and the core's own objects, but for pages."""
    seen, total = {id(craft)}, 0
    cold = craft.replica.cold
    if not with_ledger:
        seen |= {id(craft._ledger), id(cold), *map(id, craft._ledger.held.values())}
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
    pages = (data for name, data in cold.items.items() if is_page(name) and with_ledger)
    return total - sum(len(data) + _BESIDE_A_PAGE for data in pages)
