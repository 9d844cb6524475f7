"""Ways to remove a rule. Each goes from what is there to what takes its place."""

from contextlib import suppress
from dataclasses import replace
from math import inf

from msgspec import structs

from wakemap.replication.state import heads
from wakemap.replication.state.pages import is_page


def value(constant):
    return lambda _: constant


def always(result):
    return lambda _: lambda *_, **__: result


def returning(result):
    """The method still runs."""
    return lambda method: lambda *args: (method(*args), result)[1]


def with_method(name, result):
    """While the method runs, another of its object always returns this."""

    def wrap(method):
        def blinded(self, *args):
            setattr(self, name, always(result)(getattr(self, name)))
            try:
                return method(self, *args)
            finally:
                delattr(self, name)

        return blinded

    return wrap


def before_the_disk(method):
    """Whatever it leaves to follow an fsync is done at once."""

    def hasty(self, *args, **options):
        self._io.when_durable = lambda then: then()
        try:
            return method(self, *args, **options)
        finally:
            del self._io.when_durable

    return hasty


def on_taking(change):
    return lambda take: lambda self, held, pieces: take(self, *change(held, pieces))


def unmarked(union):
    """No guest is found to be a repeat."""

    def add_up(parts):
        whole = union(parts)
        found = sorted((k for part in parts for k in part.links.values()), key=lambda k: k.tip)
        return replace(whole, links={link.stream: link for link in found})

    return add_up


def without_heads(pieces):
    return lambda self, held: {n: its for n, its in pieces(self, held).items() if n[:1] != b"h"}


def without_guests(held, pieces):
    return held, tuple(piece for piece in pieces if is_page(piece[0]))


def without_tails(own_items):
    def published_only(self, explained):
        held = self._ledger.held
        self._ledger.held = {s: its for s, its in held.items() if self._replica.knows(its.head)}
        items = [*own_items(self, explained)]
        self._ledger.held = held
        return items

    return published_only


def without_items(is_left_out):
    def wrap(own_items):
        return lambda *args: (
            its for its in own_items(*args) if not (its.name and is_left_out(its.name))
        )

    return wrap


def only_published(answer):
    def named(self, craft, call):
        tips = tuple(tip for head in self._replica.heads(craft) for tip in head.tips)
        return structs.replace(answer(self, craft, call), tips=tips)

    return named


def without_lost_pages(review):
    def forgetful(self):
        review(self)
        self._since = {n: at for n, at in self._since.items() if n not in self._pages.lost}

    return forgetful


def without_ends(find):
    def heedless(*args):
        with suppress(heads.Ended):
            return find(*args)

    return heedless


def by_round(_):
    return lambda cold, head, other: head.rank >= other.rank


def by_tips_alone(contains):
    return lambda cold, head, other: (
        contains(cold, head, other) and all(heads.has_tip(cold, head, tip) for tip in other.tips)
    )


def by_silence(_):
    def is_lost(self, name):
        is_late = self._io.now - self._since.get(name, inf) > 15
        return is_late and self._lacks(name) and not self._members.silent()

    return is_lost


def by_count(_):
    return lambda self, tip: any(h.n >= tip.batches for h in self.heads(tip.stream & 0xFFFF))


def only_own_calls(find):
    return lambda self, among, call, *rest: find(
        self, among if call.stream == self._stream else (), call, *rest
    )


def only_as_origin(is_due):
    return lambda self, head, quiet, as_keeper: not as_keeper and is_due(self, head, quiet, False)


def as_one_batch(after_batch):
    def read(codec, old, step):
        return after_batch(replace(codec, patch=lambda *args: codec.patch(*args[:2])), old, step)

    return read


def from_any_item(on_bequest):
    def take(self, craft, bequest):
        self._coming.setdefault((craft, bequest.checksum), (bequest.item, b"", 0.0))
        return on_bequest(self, craft, bequest)

    return take


def by_its_card(machine):
    def placed(self, craft):
        card = None if craft in self._clones else self.cards.get(craft)
        return card.presence.machine if card else machine(self, craft)

    return placed
