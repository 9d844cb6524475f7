"""Says which pages this craft keeps. They are needed to compare a head with another history.

No craft can know that no such history is hidden on a disk that is off. So a page never leaves the
ledgers of the save that sealed it, of their heirs, or of its craft's *wards*: that craft and
the next few that serve. A ward fetches all that it lacks, which makes up for lost disks.

Any other copy is *spare*. Every craft keeps the newest pages of all heads as far as it has room,
and the rest on its `shelf`. It asks its neighbours for them at leisure, so that whoever passes a
head on can explain it.
"""

from math import inf

from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.shelf import Shelf
from wakemap.replication.state.cold import craft_of
from wakemap.replication.state.links import depth_in

_REVIEW_EVERY_S = 2.0
_TURN_S = 60.0
"""On radios a ward wants one craft's pages at a time, since they may come by way of all cards."""


class Pages(Part):
    def __init__(self, shared: Shared, shelf: Shelf) -> None:
        super().__init__(shared)
        self._shelf = shelf
        self.spares_lacked: set[bytes] = set()
        self._lacked: dict[tuple[bytes, int], bytes | None] = {}
        """By a head's page and the depth that memory keeps: the newest that is not at hand."""
        self._reviewed = -inf, -1

    def tick(self) -> None:
        now, replica, cold = self._io.now, self._replica, self._ledger.cold
        has_come = any(name in cold.items for name in self._lacked.values())
        is_recent = now < self._reviewed[0] + _REVIEW_EVERY_S
        if is_recent and self._reviewed[1] == replica.rekeyed and not has_come:
            return
        self._reviewed = now, replica.rekeyed
        found = *replica.summaries.values(), *(held.head for held in self._ledger.held.values())
        tops = sorted({head.chain.page.name for head in found if head.chain.page})
        share = self._limits.spare_pages // max(len(replica.head_keys), 1)
        floors = {craft_of(top): max(depth_in(top) - share, 0) + 1 for top in tops}
        floors |= dict.fromkeys(self._charges(floors), 0)
        before, self._lacked = self._lacked, {}
        for top in tops:
            key = top, floors[craft_of(top)]
            self._lacked[key] = self._first_lacked(before.get(key, top), key[1])
        self._want([name for name in self._lacked.values() if name], floors)
        forked = (craft for craft, keys in replica.head_keys.items() if len(keys) > 1)
        for craft in (
            *forked,
            *replica.missing,
            *replica.standing,
            *map(craft_of, cold.looked_for),
        ):
            floors.pop(craft, None)
        self._shelf.put(sorted(n for n in cold.spare if depth_in(n) < floors.get(craft_of(n), 0)))

    def _charges(self, crafts: dict[int, int]) -> list[int]:
        """Those of them whose ward this craft is."""
        me = self._members.me
        before = sorted((me - other) & 0xFFFF for other in self._members.others)
        limit = before[self._limits.wards - 1] if len(before) >= self._limits.wards else inf
        return [craft for craft in crafts if (me - craft) & 0xFFFF < limit]

    def _first_lacked(self, name: bytes | None, floor: int) -> bytes | None:
        cold = self._ledger.cold
        while name:
            if name not in cold.items:
                return name
            if not floor:
                cold.keep([name])
            name = next(cold.earlier(name), None)
        return None

    def _want(self, names: list[bytes], floors: dict[int, int]) -> None:
        older = self._shelf.lacked(n for n in names if depth_in(n) < floors[craft_of(n)])
        self.spares_lacked = older.union(n for n in names if depth_in(n) >= floors[craft_of(n)] > 0)
        due = [name for name in names if not floors[craft_of(name)]]
        if due and self._reach.short_range:
            due = [due[int(self._io.now / _TURN_S) % len(due)]]
        self._ledger.cold.looked_for |= dict.fromkeys(due, self._io.now)
