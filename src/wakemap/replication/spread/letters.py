"""Messages to single neighbours, which ride in the frames that all of them hear.

A message to several, such as a save to its keepers, is sent once. The usual save names its version
by a checksum, and only `acks` say that one is kept. Saves are repeated by `appends`, and any other
letter by its sender, as on a direct link.
"""

from functools import partial
from math import inf

from msgspec import Raw

from wakemap.replication import wire
from wakemap.replication.recent import remember
from wakemap.replication.spread import frames, usual_saves
from wakemap.replication.spread.acks import Acks, Name
from wakemap.replication.spread.appends import Appends
from wakemap.replication.spread.frames import Draft
from wakemap.replication.spread.neighbours import Neighbour, Neighbours
from wakemap.replication.spread.pieces import Outbox
from wakemap.replication.spread.records import check
from wakemap.replication.spread.usual_saves import LOWS, UsualSave
from wakemap.replication.state.replica import Replica
from wakemap.replication.state.streams import home, owner

_LONG_EVERY_TRIES = 3  # A keeper that has not heard of this boot cannot read a short save.
_EARLY_BEATS = 6
_HURRIED_S = 0.15  # A save that follows so soon on the last was waiting for it.
_SLOWEST_BYTES_S = 300  # A craft's share of a full channel.
_ANSWERS = wire.Kept, wire.NeedWhole, wire.Notes, wire.Taken, wire.Deposited
_SENT = 64  # A hub relays the saves of all its leaves.


def _name(about: wire.Append | wire.Kept | wire.Published) -> Name:
    return about.stream, about.epoch, about.n


class Letters:
    def __init__(
        self, me: int, replica: Replica, outbox: Outbox, near: Neighbours, acks: Acks
    ) -> None:
        self._me, self._replica, self._outbox, self._acks = me, replica, outbox, acks
        self._waiting: dict[bytes, list[int]] = {}
        self._appends = Appends(near)
        self._sent: dict[bytes, tuple[Name, int]] = {}
        """By checksum, with its tries."""
        self._long: dict[int, tuple[int, float]] = {}
        """By reader: its letter that goes in pieces, and by when. An answer ends that."""
        self._early: dict[int, tuple[wire.Append, int]] = {}
        """By sender, with the beats for which each may still wait."""
        self._saved_at, self._hurried = -inf, dict[Name, None]()

    def is_first(self, append: wire.Append) -> bool:
        return check(_name(append)) not in self._sent

    def on_first(self, append: wire.Append, now: float) -> None:
        if now - self._saved_at < _HURRIED_S:
            remember(self._hurried, _name(append), None, _SENT)

    def is_hurried(self, about: wire.Append | wire.Kept) -> bool:
        return _name(about) in self._hurried

    def post(self, reader: Neighbour, message: wire.Message, now: float) -> None:
        craft = reader.craft
        if isinstance(message, wire.Append | wire.Keep):
            self._acks.prepare(reader)
        if isinstance(message, wire.Published):  # The step itself tells the keepers.
            self._appends.on_published(craft, message)
            if self._sent.get(check(name := _name(message))) == (name, 1):
                self._saved_at = now
        elif isinstance(message, wire.Append):
            self._appends.post(craft, message)
        elif isinstance(message, wire.Kept):
            self._acks.owe(reader, _name(message))
        else:
            self._wait(craft, wire.encode(message))

    def _wait(self, craft: int, message: bytes) -> None:
        if craft not in (to := self._waiting.setdefault(message, [])):
            to.append(craft)

    def open(
        self, sender: Neighbour, part: frames.Letter | frames.Save | frames.Acks | frames.NamedAck
    ) -> list[wire.Message]:
        craft, messages = sender.craft, list[wire.Message]()
        if isinstance(part, frames.Acks | frames.NamedAck):
            messages = [*self._acks.open(sender, part)]
        elif isinstance(part, frames.Letter):
            messages = [wire.decode(part.message)] if self._me in part.to or not part.to else []
            if any(isinstance(message, wire.Kept | wire.Published) for message in messages):
                raise ValueError("it acknowledges a save without a mark")
        elif self._me in usual_saves.readers(part.data):
            messages = [*filter(None, [self._in_full(craft, usual_saves.unpack(part.data))])]
        for message in messages:
            if isinstance(message, wire.Append):
                if self._is_early(message):
                    _, beats = self._early.get(craft, (None, _EARLY_BEATS))
                    remember(self._early, craft, (message, beats), _SENT)
                    return []
                self._acks.on_append(craft, _name(message))
            elif isinstance(message, _ANSWERS):
                self._long.pop(craft, None)
                if isinstance(message, wire.Kept | wire.NeedWhole):
                    self._appends.on_answer(craft, message)
        return messages

    def _in_full(self, craft: int, save: UsualSave) -> wire.Append | None:
        if not (head := self._replica.summaries.get(home(craft))):
            return None
        least = head.n - LOWS // 4
        name = *head.name[:2], least + (save.low - least) % LOWS
        if save.is_hurried:
            remember(self._hurried, name, None, _SENT)
        return wire.Append(*name, save.advances) if check(name) == save.check else None

    def _is_early(self, append: wire.Append) -> bool:
        """It builds on steps that have yet to come. Refusing it would bring the whole."""
        if not append.is_afresh:
            return False
        held = self._replica.summaries.get(home(owner(append.stream)))
        return held is not None and held.n < append.n - append.advances[-1].batches

    def take_early(self) -> list[tuple[int, wire.Append]]:
        """On each beat: those that need wait no longer, with their senders."""
        early = self._early
        self._early = {c: (a, n - 1) for c, (a, n) in early.items() if n and self._is_early(a)}
        return [(craft, append) for craft, (append, _) in early.items() if craft not in self._early]

    def fill(
        self, draft: Draft, now: float, leaves_at: float, patience_s: float, leaving: int
    ) -> None:
        self._acks.fill(draft)
        self._appends.send(now, leaves_at, partial(self._add_save, draft, leaving))
        waiting, self._waiting = self._waiting, {}
        for message, to in waiting.items():
            if len(message) > wire.LONG_BYTES:
                self._send_long(message, to, now, now - patience_s)
            elif not draft.add(frames.Letter(to, Raw(message)), leaving):
                remember(self._waiting, message, to, _SENT)

    def _send_long(self, message: bytes, to: list[int], now: float, since: float) -> None:
        """One at a time to each. Else a keeper that is behind would get one with every save."""
        awaited = {craft: blob for craft, (blob, at) in self._long.items() if at > since}
        if to := [c for c in to if c not in awaited or not self._outbox.remind(awaited[c])]:
            blob = self._outbox.add(frames.Letter([], Raw(message)), now, to)
            self._long |= dict.fromkeys(to, (blob, now + len(message) / _SLOWEST_BYTES_S))

    def _add_save(self, draft: Draft, leaving: int, to: list[int], append: wire.Append) -> bool:
        """Whether it is on its way."""
        head, its = self._replica.summaries.get(home(self._me)), check(name := _name(append))
        tries, message = self._sent.get(its, (name, 0))[1] + 1, wire.encode(append)
        is_usual = head and append == wire.Append(*head.name[:2], append.n, append.advances)
        part: frames.Part = frames.Letter(to, Raw(message))
        if is_usual and tries % _LONG_EVERY_TRIES and usual_saves.fit(append.advances):
            is_hurried = tries == 1 and name in self._hurried
            save = UsualSave(sorted({*to}), append.n % LOWS, its, append.advances, is_hurried)
            part = frames.Save(usual_saves.pack(save))
        if len(message) > wire.LONG_BYTES:
            self._waiting[message] = to
        elif not draft.add(part, leaving):
            return False
        remember(self._sent, its, (name, tries), _SENT)
        self._acks.expect(name, to)
        return True
