"""What may be read of a craft's core. Nothing here changes it, or has an effect."""

from collections import Counter, deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from math import inf
from typing import cast

from wakemap.replication.members.overlay import Overlay
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.amnesia import Amnesia
from wakemap.replication.saving.placement import QUORUM
from wakemap.replication.saving.recovery import Recovery
from wakemap.replication.saving.saves import Saves
from wakemap.replication.saving.tallies import Tallies
from wakemap.replication.spread.airtime import Airtime
from wakemap.replication.state.heads import Reading, links_since
from wakemap.replication.state.heard import Heard
from wakemap.replication.state.links import Link, Tip
from wakemap.replication.state.pages import Missing
from wakemap.replication.state.registers import ROSTER_KEY, Card, SignedRoster, Summary
from wakemap.replication.state.replica import Replica
from wakemap.replication.state.streams import owner, round_of
from wakemap.roster import Roster

_MOST_ERRANDS = 256


class _Readings(Mapping[int, Reading]):
    def __init__(self, replica: Replica) -> None:
        self._replica = replica

    def __getitem__(self, craft: int) -> Reading:
        return self._replica.reading(craft)

    def __iter__(self) -> Iterator[int]:
        return iter(self._replica.head_keys)

    def __len__(self) -> int:
        return len(self._replica.head_keys)


class Face(Part):
    def __init__(
        self,
        shared: Shared,
        overlay: Overlay,
        recovery: Recovery,
        saves: Saves,
        airtime: Airtime,
        heard: Heard,
        amnesia: Amnesia,
        tallies: Tallies,
    ) -> None:
        super().__init__(shared)
        self._overlay, self._recovery, self._saves = overlay, recovery, saves
        self._airtime, self._heard, self._amnesia = airtime, heard, amnesia
        self.me, self.booted_at = shared.members.me, shared.io.now
        self.level_at = shared.io.now
        """It holds all that some neighbour had then."""
        self.summaries: Mapping[int, Summary] = shared.replica.summaries
        """Every head, by its key."""
        self.readings: Mapping[int, Reading] = _Readings(shared.replica)
        """By craft."""
        self.cards: Mapping[int, Card] = shared.members.cards
        self.errands = deque[tuple[int, bytes]](maxlen=_MOST_ERRANDS)
        """What neighbours have told its driver, which takes them from here."""
        self.waiting_for: Callable[[], list[str]] = recovery.waiting_for
        self.awaited: Callable[[], list[int]] = recovery.awaited
        self.awaited_sponsors: Callable[[], list[int]] = shared.members.awaited_sponsors
        self.heard_by: Callable[[int], int] = amnesia.heard_by
        self.tallies: Callable[[], list[bytes]] = tallies.names
        self.tally: Callable[[bytes], bytes | None] = tallies.read
        self.drafts: Callable[[], Iterator[tuple[int, bytes]]] = tallies.drafts
        self.silent: Callable[[], list[int]] = shared.members.silent
        self.silent_s: Callable[[int], float] = shared.members.silent_s
        self.sure_of: Callable[[int, bool], bool] = shared.members.sure_of

    @property
    def now(self) -> float:
        return self._io.now

    @property
    def real_now(self) -> float:
        return self._io.real_clock()

    def age_s(self, at: float) -> float:
        return self._io.age_s(at)

    @property
    def roster(self) -> Roster:
        return self._members.roster

    @property
    def signed_roster(self) -> SignedRoster:
        return cast(SignedRoster, self._replica.entries[ROSTER_KEY].register)

    @property
    def in_doubt(self) -> bool:
        """Whether its disk may be old, so that its reads await a roll call."""
        return self._ledger.state.call is not None

    @property
    def doubts(self) -> int:
        """How often `in_doubt` has changed, on this disk."""
        return self._ledger.state.doubts

    @property
    def may_have_forgotten(self) -> bool:
        """A discard. It then takes no batch."""
        return self._amnesia.may_have_forgotten

    @property
    def keepers(self) -> list[int]:
        """Those that acknowledged this boot's last save."""
        return sorted(self._saves.last_holders - {self.me})

    @property
    def changes(self) -> int:
        """How often the summaries or the roster have changed in this boot."""
        return self._replica.changes

    @property
    def vouched(self) -> int:
        """Those with which it has last called another craft's batch saved."""
        return self._heard.vouched

    @property
    def retired(self) -> bool:
        return self.me in self._members.roster.retired

    @property
    def ready(self) -> bool:
        """Whether answers may be given from `summaries`."""
        return self._recovery.ready and not self.retired

    @property
    def disk_is_slow(self) -> bool:
        return self._io.disk_is_slow

    @property
    def others(self) -> frozenset[int]:
        return self._members.others

    @property
    def everyone(self) -> frozenset[int]:
        return self._members.everyone

    @property
    def is_station(self) -> bool:
        return self._members.is_station

    @property
    def in_reach(self) -> int:
        """Of the craft."""
        return len(self.others.intersection(self._peers.up))

    @property
    def awaited_machines(self) -> list[int]:
        """Craft that may be elsewhere, while all in reach are on this machine."""
        members, up = self._members, self.others.intersection(self._peers.up)
        here = [members.machine(craft) == members.my_machine for craft in up]
        return sorted(members.away()) if len(here) >= QUORUM and all(here) else []

    @property
    def neighbours(self) -> list[int]:
        """Those that it pulls from, or hears by radio."""
        heard = (other for other in self._peers.up if not self._peers.is_linked(other))
        return [*self._overlay.links, *heard]

    @property
    def on_air_s(self) -> float:
        """For how long its radio has sent in this boot, by its stated rate."""
        return self._airtime.on_air_s

    @property
    def air_bytes(self) -> Counter[str]:
        """Of this boot's frames, by what they are for."""
        return self._io.air_bytes

    def has_spare_duty(self) -> bool:
        """Whether its radio may send more than its own saves need."""
        return self._airtime.has_spare_duty

    @property
    def air_load(self) -> float:
        """The share of the time for which its channel is in use, or a neighbour's if fuller."""
        return self._peers.air_load

    @property
    def rtt_s(self) -> float:
        return self._peers.rtt_s

    def changed_at(self, stream: int) -> float:
        """Its last batch was saved no later than this."""
        entry = self._replica.entries[stream]
        return entry.advanced_at or entry.came_at

    def advanced_at(self, stream: int) -> float | None:
        """When its last batch was counted here. None if that came in a backlog, and may be old."""
        at = self.changed_at(stream)
        return at if self._members.is_fresh(owner(stream), at) else None

    def news_at(self) -> dict[int, float]:
        """By craft: when its card or a count last rose here. A radio may hear it, yet no news."""
        entries = (entry for entry in self._replica.entries.values() if entry.key != ROSTER_KEY)
        return dict(sorted((entry.craft, entry.advanced_at or entry.came_at) for entry in entries))

    def reflects(self, token: Mapping[int, int]) -> bool | None:
        """Whether its reads count all of these batches, or None until it can tell.

        Asking casts no doubt on its disk.
        """
        found = {self._replica.shows(Tip(stream, 0, n)) for stream, n in token.items()}
        if False in found and self._recovery.caught_up:
            return False
        return all(found) or None

    @property
    def left_out(self) -> list[int]:
        """The craft of which reads leave a head out, since a page is lost."""
        return sorted(self._replica.left_out)

    def counts_since(self, craft: int, round_: int | None) -> dict[int, int] | None:
        """The batches of its streams from that round on, or else of those that its heads name.
        None while that takes a page that is on its way."""
        links = self._links_since(craft, round_)
        return None if links is None else {stream: its.batches for stream, its in links.items()}

    def dates(
        self, craft: int, round_: int | None
    ) -> dict[int, tuple[tuple[int, int, int], ...]] | None:
        """Of the same streams: positions, each with the first and the last day to which the batches
        from there up to the next add. Those before the first may add to any."""
        if (links := self._links_since(craft, round_)) is None:
            return None
        return {s: tuple((d.position, *d.days) for d in its.dates) for s, its in links.items()}

    def _links_since(self, craft: int, round_: int | None) -> dict[int, Link] | None:
        found, since = dict[int, Link](), inf if round_ is None else round_
        for head in self._replica.shown(craft):
            with suppress(Missing):
                for link in links_since(self._ledger.cold, head.counts, since):
                    is_longest = link.batches >= found.get(link.stream, link).batches
                    if is_longest and round_of(link.stream) >= (round_ or 0):
                        found[link.stream] = link
                continue
            if craft in self._replica.missing:
                return None
        return found

    def streams(self) -> set[int]:
        """Those that its heads name."""
        return {link.stream for head in self.summaries.values() for link in head.chain.links}
