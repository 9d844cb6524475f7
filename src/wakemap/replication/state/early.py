"""The heads that have come before their pages. They are neither shown, stored nor passed on.

Gossip brings no more under their keys meanwhile, or an empty disk would be sent every head over and
over. So they are all forgotten once pages stop coming, and whoever still has one sends it again.
"""

from wakemap.replication.state.registers import Summary
from wakemap.replication.state.streams import owner


class Early:
    def __init__(self) -> None:
        self.heads: dict[int, dict[int, Summary]] = {}
        """By craft and stream."""
        self.pages: dict[int, set[bytes]] = {}
        """By craft, the next that each awaits."""
        self.keys: set[int] = set()
        self.has_news = False
        """Whether one has come since the fetching last cleared this."""

    def of(self, craft: int) -> list[Summary]:
        return [*self.heads.get(craft, {}).values()]

    def add(self, head: Summary, page: bytes) -> None:
        its = self.heads.setdefault(craft := owner(head.key), {})
        if head.rank >= its.get(head.stream, head).rank:
            its[head.stream] = head
        self.pages.setdefault(craft, set()).add(page)
        self.keys.add(head.key)
        self.has_news = True

    def take(self, craft: int) -> list[Summary]:
        """The greatest first, since it may contain the others."""
        if found := self.of(craft):
            del self.heads[craft], self.pages[craft]
            self.keys = {key for key in self.keys if owner(key) != craft}
        return sorted(found, key=lambda head: head.rank, reverse=True)

    def clear(self) -> None:
        self.heads, self.pages, self.keys = {}, {}, set()
