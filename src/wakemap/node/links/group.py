"""Seals and opens all that a craft broadcasts, and passes the fleet key on. No I/O.

A *frame* is the core's, under the fleet key (see `keyring`), and counts once its boot has been met
(see `meetings`). Until a craft is retired there is nothing else. Hellos, pages and letters are
`asides`, under a key that every bundle gives, which keeps out only strangers.

A *long* frame has its whole nonce, and then its key's *era*. So one under a key that has ended,
such as a recording, draws no question, though that key is on no disk. Every eighth frame is long,
and so are all while a craft hears anything but the frames of met boots under its own key.

A craft asks whoever sends any other that it cannot open. Each of its own frames begins a *turn*, in
which it asks once and sends the roster once. So that goes at the pace which the crowd in range
allows, and those who heard one frame do not all ask at once. A duty makes turns rare, so the first
few questions wait only for the crowd, and a craft that gives or takes a key shows it by an empty
frame.

A question names the frame that drew it. What was sent since may still be in the radio's queue, and
does not go again. Those that hear only the asker hold their frames back for the length of a reply.

Signatures cover the nonce, and a hello names the boot that it is for, so a recorded one gets no
answer. But a stolen craft can fake a frame. So after many questions, every other one is to all that
have another key.

An added craft may be taken for a stranger, and never be asked. So it also asks those who send under
an older or lesser key, and they ask back.

An aside that the radio has no room for awaits its turn, and is not dropped: see `waiting`.

Only a receiver sees a loss. So every eighth frame begins with a craft that is badly heard, and how.
"""

import secrets
import zlib
from collections import Counter
from collections.abc import Callable, Hashable, Mapping
from itertools import product
from math import inf
from random import Random
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec import msgpack

from wakemap import rivals
from wakemap.credentials import Bundle
from wakemap.node.links import asides
from wakemap.node.links.asides import Hello, Letter, Page, Signed
from wakemap.node.links.ciphers import Window
from wakemap.node.links.envelope import (
    NAME_BYTES,
    NONCE_BYTES,
    SHORT_ENVELOPE_BYTES,
    SHORT_NONCE_BYTES,
    Key,
    Mask,
    Nonces,
    craft_of,
    shortened,
)
from wakemap.node.links.keyring import Keyring
from wakemap.node.links.meetings import MOST_BOOTS, MOST_IN_RANGE, Meetings
from wakemap.node.links.pace import Pace
from wakemap.node.links.port import header_bytes
from wakemap.node.links.waiting import Packet, Waiting
from wakemap.replication import TICK_S, SignedRoster, remember
from wakemap.roster import Roster

_PAGE_BYTES = 1000
_REPORT_EVERY, _REPORT_BYTES = 8, 3
_REPORTED_LOSS = 0.7  # The edge of every radio's range is lossy.
_MOST_ROSTERS = 16
_GREETS = b"greets"
HEADER_BYTES = header_bytes("0.0.0.0")
FRAME_OVERHEAD_BYTES = HEADER_BYTES + SHORT_ENVELOPE_BYTES
_LONGER_BYTES = NONCE_BYTES + 1 - SHORT_NONCE_BYTES
_MOST_TEXT_BYTES = 1280 - FRAME_OVERHEAD_BYTES - _LONGER_BYTES - _REPORT_BYTES
_LONG_FRAMES, _LONG_AFTER_A_RETIREMENT = 3, 64
_STAMP_BYTES, _AT_ONCE_S = 4, 0.2
_QUESTION_KBIT = 10.5  # Of the channel's time, for each craft in range: three questions' length.
_REPLY_BYTES, _LONGEST_HUSH_S = 700, 0.5  # Beside the roster.
_TURNS_APART_S = 0.4  # At least, since a backlog has many frames.
# Times are for 300 kbit/s, and longer on a slower radio.
USUAL_KBIT = 300
_LONGEST_TURN_S = 1.0  # A retired craft sends no frames.
# Each is a number a second, and a burst. Each costs under 0.3% of the time on the air.
_ASKS = 0.2, 30
_USUAL_ASKS = 1 / 60, 12  # A retirement takes about four.
_VAIN_AFTER_TRIES, _VAIN_ASKS_PER_S = 12, 0.18  # A deaf neighbour must not take them all.
_EARLY_ASKS = 1 / 60, 5
_STRANGERS = 1 / 10, 12  # Any may be a recording.
_BYTES_TO_ANYONE = 30, 10_000  # Apart, since a question to all may be a recording.
_BYTES_TO_MEMBERS = 100, 40_000
_BYTES_TO_SHUT_OUT = 30, 20_000
_HAND_OVER_SHARE, _HAND_OVER_BYTES = 0.16, 6000  # Of the channel, while it lasts; and at once.


class _Pair(NamedTuple):
    outward: Key
    inward: Key


class Core(NamedTuple):
    """What the radio needs of the craft."""

    roster: Callable[[], SignedRoster]
    offer_roster: Callable[[bytes], None]
    on_letter: Callable[[int, bytes], None]
    on_heir: Callable[[int], None]
    """Told whenever this craft, being retired, hears one to which it can write."""
    write: Callable[[str, bytes], None]
    take_air: Callable[[int, bool, int | None], bool]
    """Whether the radio has room for an aside of this size, urgency and stamp. If so, it counts."""
    charge_air: Callable[[int, int], None] = lambda packets, size_bytes: None
    """Counts what else has left through the radio."""
    on_echo: Callable[[int], None] = lambda stamp: None
    on_meeting: Callable[[], None] = lambda: None
    """It has heard a new boot, or needs a new key. Either takes several of its frames."""


class Group:
    def __init__(
        self,
        bundle: Bundle,
        core: Core,
        records: Mapping[str, bytes],
        emit: Callable[[bytes], None],
        kbit: float,
        random: Random,
        duty_slowness: float = 1.0,
    ) -> None:
        """`random` only spreads times. Keys and nonces come from the system."""
        self._bundle, self._core, self._emit, self._random = bundle, core, emit, random
        self._ring = Keyring(bundle, records, core.write, random)
        self._mask, self._aside_key = Mask(bundle.token_secret), Key(bundle.token_secret, b"asides")
        start = secrets.randbits(64)  # Two counters, so that a gap among frames is a loss.
        self._frames, self._asides = Nonces(bundle.craft, start), Nonces(bundle.craft, start)
        self._private = X25519PrivateKey.generate()
        self._public = self._private.public_key().public_bytes_raw()
        self._met = Meetings(bundle, self._frames, random)
        self._long_due = _LONG_FRAMES
        self._unopened: dict[bytes, bytes] = {}
        self._asides_seen: dict[bytes, Window] = {}
        self._pairs: dict[bytes, _Pair] = {}
        """These three are by the boot's name, the last heard last."""
        self._pages: dict[tuple[int, int], dict[int, bytes]] = {}
        self._kbit, self._slow = kbit, max(USUAL_KBIT / kbit, 1) * duty_slowness
        limits = _ASKS, _BYTES_TO_ANYONE, _BYTES_TO_MEMBERS, _BYTES_TO_SHUT_OUT
        self._asks, self._to_anyone, self._to_members, self._to_shut_out = (
            Pace(per_s / self._slow, burst) for per_s, burst in limits
        )
        self._hand_over = Pace(_HAND_OVER_SHARE * 125 * min(kbit, USUAL_KBIT), _HAND_OVER_BYTES)
        self._usual_asks, self._asked_all = Pace(*_USUAL_ASKS), False
        self._turn_at, self._has_told = -inf, False
        self._unread: dict[bytes, bytes] = {}
        """The boots of which it will ask one at its next turn, each with a frame's nonce."""
        self._tries: dict[bytes, int] = {}
        self._vain_asks = Pace(_VAIN_ASKS_PER_S / self._slow, 1)
        self._early_asks, self._ask_at = Pace(*_EARLY_ASKS), inf
        self._strangers = Pace(_STRANGERS[0] / self._slow, _STRANGERS[1])
        self._sent_after: dict[Hashable, int] = {}
        """By place, how many frames had gone before the last aside."""
        self._hush_until, self._hushed = -inf, list[tuple[float, bytes]]()
        self._last_letter = b"", -inf
        self._reports: list[bytes] = []
        self._waiting = Waiting(self._try_aside)
        self.air_bytes = Counter[str]()
        """What it has added to the core's frames and their envelopes, by what that is for."""

    def tend(self, now: float) -> None:
        """Call it at every tick."""
        self._roster(now)
        while self._hushed and now >= self._hushed[0][0]:
            self._broadcast(self._hushed.pop(0)[1], now)
        if now >= self._ask_at:
            self._ask(now)
        self._waiting.send(now)

    def attest(self, boot: str, checksum: bytes) -> bytes | None:
        """A mark that only this craft and that one can make. None at first."""
        return self._met.attest(bytes.fromhex(boot), checksum)

    def broadcast(self, frame: bytes, now: float) -> None:
        """It is lost while this craft awaits a key."""
        self._roster(now)
        if self._hushed or (now < self._hush_until and not self._unread):
            self._hushed.append((self._hush_until, frame))
        else:
            self._broadcast(frame, now)

    def _broadcast(self, frame: bytes, now: float) -> None:
        if now >= self._turn_at + _TURNS_APART_S:
            self._take_turn(now)
        if not (key := self._ring.for_sending(now)):
            return
        if (greeting := self._met.greeting(now)) and len(greeting + frame) > _MOST_TEXT_BYTES:
            self._emit(alone := self._frame(key, b"", greeting))
            self._core.charge_air(1, HEADER_BYTES + len(alone))
            self.air_bytes["greetings"] += HEADER_BYTES + len(alone)
            greeting = b""
        is_long = bool(self._long_due or greeting or self._roster(now).handing_over)
        self._long_due, packet = (
            max(self._long_due - 1, 0),
            self._frame(key, frame, greeting, is_long),
        )
        if more := len(packet) - len(frame) - SHORT_ENVELOPE_BYTES:
            self._core.charge_air(0, more)
            self.air_bytes.update(greetings=len(greeting), headers=more - len(greeting))
        self._emit(packet)

    def send(self, craft: int, letter: bytes, now: float) -> None:
        """To or from a retired craft, once that has asked and been answered."""
        roster = self._roster(now)
        pace = self._to_shut_out if roster.shuts_out(craft) else self._hand_over
        pairs = [pair for name, pair in self._pairs.items() if craft_of(name) == craft]
        if pairs:
            nonce, (last, came_at) = self._asides.take(), self._last_letter
            answers = craft_of(last) == craft and now < came_at + _AT_ONCE_S
            echo = last[-_STAMP_BYTES:] if answers else bytes(_STAMP_BYTES)
            aside = self._aside(nonce, Letter(pairs[-1].outward.seal(nonce, echo + letter)))
            is_retired = self._bundle.craft in roster.retired
            stamp = int.from_bytes(nonce[-_STAMP_BYTES:]) if is_retired else None
            packet = Packet(aside, pace, stamp, is_urgent=is_retired and answers)
            self._waiting.put(("letter", craft), packet, now)

    def receive(self, packet: bytes, now: float) -> tuple[int, str, bytes] | None:
        """A new frame, after its craft and its boot's name. Raises ValueError for a stranger's."""
        roster, packet = self._roster(now), self._mask.take_off(packet)
        nonce, sealed, craft = packet[:NONCE_BYTES], packet[NONCE_BYTES:], craft_of(packet)
        if now >= self._turn_at + _LONGEST_TURN_S * self._slow:
            self._take_turn(now)
        for whole in self._met.nonces(packet[:SHORT_NONCE_BYTES]) if self._ring.keys else ():
            if (text := self._ring.keys[0].open(whole, packet[SHORT_NONCE_BYTES:])) is not None:
                return self._on_frame(whole, text, False, now)
        is_added = self._bundle.craft >= (roster.founders or inf)
        for key, kind in product(self._ring.keys, (b"", _GREETS)):
            if (text := key.open(nonce, sealed[1:], kind)) is not None:
                if key is not self._ring.keys[0] or nonce[:NAME_BYTES] not in self._met:
                    self._lengthen()
                if is_added and key is not self._ring.keys[0]:
                    remember(self._unread, nonce[:NAME_BYTES], nonce, MOST_IN_RANGE)
                return self._on_frame(nonce, text, bool(kind), now)
        self._lengthen()
        if (aside := self._aside_key.open(nonce, sealed)) is not None:
            self._on_aside(nonce, asides.decode(aside), now)
        elif not self._ring.has_ended(era=sealed[0]):
            if craft >= len(roster.names) and self._bundle.craft not in roster.handing_over:
                raise ValueError("it belongs to another fleet, or runs another release of wakemap")
            if self._has_a_real_name(nonce):
                self._on_unread(nonce, roster, now)
            elif not (self._met.knows(craft) or craft in roster.retired):
                self._ring.expect()  # It may be a short frame.
        elif self._ring.keys and is_added and self._has_a_real_name(nonce):
            self._on_unread(nonce, roster, now)
        return None

    def losses(self, now: float) -> dict[int, float]:
        """By craft: what each link loses, in its worse direction. Call it every few seconds."""
        found, self._reports = {}, []
        for name, window in self._met.in_range(now).items():
            if window and (inward := window.losses.review()) is not None:
                found[craft_of(name)] = max(inward, window.losses.outward(now))
                if inward >= _REPORTED_LOSS:
                    self._reports.append(name[:2] + bytes([round(100 * inward)]))
        return found

    def _lengthen(self, frames: int = _LONG_FRAMES) -> None:
        self._long_due = max(self._long_due, frames)

    def _frame(self, key: Key, frame: bytes, greeting: bytes = b"", is_long: bool = True) -> bytes:
        if (nonce := self._frames.take())[-1] % _REPORT_EVERY == 0:
            frame = self._random.choice(self._reports or [bytes(_REPORT_BYTES)]) + frame
        elif not is_long:
            return self._mask.put_on(shortened(nonce) + key.seal(nonce, frame))
        kind = _GREETS if greeting else b""
        return self._mask.put_on(nonce + self._ring.era + key.seal(nonce, greeting + frame, kind))

    def _on_frame(
        self, nonce: bytes, text: bytes, greets: bool, now: float
    ) -> tuple[int, str, bytes] | None:
        me, name = self._bundle.craft, nonce[:NAME_BYTES]
        if craft_of(name) == me:
            return None
        if name not in self._met and self._strangers.take(now):
            self._core.on_meeting()
        if not (admitted := self._met.admit(nonce, text, greets, now)):
            return None
        frame, window = admitted
        if nonce[-1] % _REPORT_EVERY == 0:
            report, frame = frame[:_REPORT_BYTES], frame[_REPORT_BYTES:]
            if craft_of(report) == me and report[-1]:
                window.losses.reported = report[-1] / 100, now
        return (craft_of(name), name.hex(), frame) if frame else None

    def _has_a_real_name(self, nonce: bytes) -> bool:
        """What an outsider makes up has a random one, which no other packet shares."""
        is_shared = self._unopened.get(name := nonce[:NAME_BYTES], nonce) != nonce
        remember(self._unopened, name, nonce, MOST_BOOTS)
        return is_shared or name in self._met

    def _roster(self, now: float) -> Roster:
        """Asked for at each packet, so that none passes under a key that a retirement has ended."""
        roster = self._core.roster().roster
        if self._ring.follow(roster.retired, now):
            self._met.forget_counters()  # The retired craft may have run others' ahead.
            self._waiting.clear()
            self._sent_after.clear()
            self._tries.clear()
            self._lengthen(_LONG_AFTER_A_RETIREMENT)
            self._core.on_meeting()
        return roster

    def _aside(self, nonce: bytes, aside: Signed | Letter) -> bytes:
        return self._mask.put_on(nonce + self._aside_key.seal(nonce, msgpack.encode(aside)))

    def _try_aside(self, packet: Packet) -> bool:
        size_bytes = HEADER_BYTES + len(packet.data) - FRAME_OVERHEAD_BYTES
        if has_room := self._core.take_air(size_bytes, packet.is_urgent, packet.stamp):
            self._emit(packet.data)
            self.air_bytes["keys"] += HEADER_BYTES + len(packet.data)
        return has_room

    def _signed(self, nonce: bytes, said: Hello | Page) -> bytes:
        return self._aside(nonce, Signed.by(self._bundle, nonce, said))

    def _is_new(self, nonce: bytes) -> bool:
        """Only for what has proved its sender: a retired craft can put any nonce on an aside."""
        if craft_of(nonce) == self._bundle.craft:
            return False
        name, number = nonce[:NAME_BYTES], int.from_bytes(nonce[NAME_BYTES:])
        window = self._asides_seen.get(name) or Window(number - 1)
        remember(self._asides_seen, name, window, MOST_BOOTS)
        return window.take(number)

    def _on_unread(self, nonce: bytes, roster: Roster, now: float) -> None:
        me, craft = self._bundle.craft, craft_of(nonce)
        if roster.shuts_out(craft) or roster.shuts_out(me):
            return
        self._ring.expect()
        if me in roster.retired and nonce[:NAME_BYTES] in self._pairs:
            self._core.on_heir(craft)
            return
        remember(self._unread, nonce[:NAME_BYTES], nonce, MOST_IN_RANGE)
        if self._ask_at == inf and self._early_asks.take(now):
            crowd_s = (1 + len(self._met.in_range(now))) * _QUESTION_KBIT / self._kbit
            self._ask_at = now + crowd_s * self._random.uniform(1, 2)

    def _take_turn(self, now: float) -> None:
        self._ask(now)
        self._turn_at, self._has_told = now, False

    def _ask(self, now: float) -> None:
        unread, self._unread, self._ask_at = self._unread, {}, inf
        if not unread:
            return
        name = min(reversed(unread), key=lambda its: self._tries.get(its, 0))
        tries = self._tries.get(name, 0)
        if (tries < _VAIN_AFTER_TRIES or self._vain_asks.take(now)) and self._asks.take(now):
            remember(self._tries, name, tries + 1, MOST_IN_RANGE)
            to_all = self._asked_all = not (self._usual_asks.take(now) or self._asked_all)
            question = self._hello(self._asides.take(), b"" if to_all else unread[name], None)
            self._waiting.put("question", Packet(question), now)

    def _hello(self, nonce: bytes, to: bytes, answer: bytes | None) -> bytes:
        ring = self._ring
        return self._signed(nonce, Hello(to, self._public, ring.scope, ring.mark, answer))

    def _on_aside(self, nonce: bytes, aside: Signed | Letter, now: float) -> None:
        name, craft = nonce[:NAME_BYTES], craft_of(nonce)
        if isinstance(aside, Letter):
            pair = self._pairs.get(name)
            letter = pair.inward.open(nonce, aside.sealed) if pair else None
            if pair and letter and self._is_new(nonce):
                remember(self._pairs, name, pair, MOST_IN_RANGE)
                self._last_letter = nonce, now
                self._core.on_echo(int.from_bytes(letter[:_STAMP_BYTES]))
                self._core.on_letter(craft, letter[_STAMP_BYTES:])
            return
        said = asides.decode_content(aside.content)
        mine = b"", self._frames.last[:NAME_BYTES], self._asides.last[:NAME_BYTES]
        if isinstance(said, Hello) and said.to[:NAME_BYTES] not in mine:
            self._overhear(nonce, aside, said, now)
            return
        aside.check(self._bundle, nonce)
        if not self._is_new(nonce):
            return
        if isinstance(said, Hello):
            self._on_hello(nonce, said, now)
        else:
            self._on_page(craft, said, now)

    def _overhear(self, nonce: bytes, aside: Signed, hello: Hello, now: float) -> None:
        ring = self._ring
        if hello.scope != ring.scope or craft_of(nonce) in self._roster(now).retired:
            return
        is_alike = hello.answer is None and hello.mark == ring.mark
        if is_alike if ring.keys else hello.answer:
            aside.check(self._bundle, nonce)
            if not self._is_new(nonce):
                return
            if is_alike:
                reply_s = (len(self._told()) + _REPLY_BYTES) * 8e-3 / self._kbit
                self._hush_until = now + min(TICK_S + reply_s, _LONGEST_HUSH_S)
            else:
                ring.await_turn(now, self._slow)

    def _on_page(self, craft: int, page: Page, now: float) -> None:
        if page.checksum == zlib.crc32(self._told()):
            return
        pages = self._pages.get(whose := (craft, page.checksum), {}) | {page.number: page.data}
        remember(self._pages, whose, pages, _MOST_ROSTERS)
        if len(pages) == page.count:
            del self._pages[whose]
            signed = b"".join(pages[number] for number in sorted(pages))
            self._core.offer_roster(rivals.without_labels(signed))
            if craft not in self._roster(now).retired:
                self._ring.expect()

    def _on_hello(self, nonce: bytes, hello: Hello, now: float) -> None:
        name, craft, roster = nonce[:NAME_BYTES], craft_of(nonce), self._roster(now)
        shared = self._private.exchange(X25519PublicKey.from_public_bytes(hello.public))
        mine, theirs = self._bundle.craft.to_bytes(2) + self._public, name[:2] + hello.public
        pair = _Pair(Key(shared, b"pair" + mine + theirs), Key(shared, b"pair" + theirs + mine))
        me, asks = self._bundle.craft, hello.answer is None
        if (craft if asks else me) in roster.handing_over:
            remember(self._pairs, name, pair, MOST_IN_RANGE)
        if hello.answer is None:
            self._answer(name, hello, pair, now)
            return
        if me in roster.retired:
            self._core.on_heir(craft)
        elif hello.scope == self._ring.scope and craft not in roster.retired:
            if (secret := pair.inward.open(nonce, hello.answer)) is None:
                raise ValueError("its answer holds no key")
            self._take_key(secret, now)

    def _take_key(self, secret: bytes, now: float) -> None:
        ring, before = self._ring, self._ring.mark
        ring.add(secret)
        self._unread = {}
        self._waiting.withdraw("question")
        if ring.mark != before:
            self._tries.clear()
            self._show_key(now)

    def _show_key(self, now: float) -> None:
        self._waiting.put("frame", Packet(self._frame(self._ring.keys[0], b"")), now)

    def _has_crossed(self, place: Hashable, hello: Hello) -> bool:
        """Whether the question was drawn by a frame from before the last aside for that place."""
        if len(hello.to) < NONCE_BYTES or place not in self._sent_after:
            return False
        since = self._frames.taken - self._sent_after[place]
        return not self._frames.is_among_last(since, int.from_bytes(hello.to), 1 << 64)

    def _answer(self, name: bytes, hello: Hello, pair: _Pair, now: float) -> None:
        """Of two rosters, the one with more retired craft goes first. The other's holder then has
        their join, and sends that back if it is more."""
        ring, roster, craft = self._ring, self._roster(now), craft_of(name)
        is_behind = hello.scope > ring.scope and craft not in roster.retired
        # From a member that awaits its key, the roster would only silence the asker too.
        may_tell = bool(ring.keys) or self._bundle.craft in roster.retired
        tells = may_tell and not is_behind and hello.scope != ring.scope and not self._has_told
        tells = tells and ("page", 0) not in self._waiting
        tells = tells and not self._has_crossed(("page", 0), hello)
        packets = self._roster_pages() if tells else {}
        is_due = not (is_behind or self._has_crossed(("answer", craft), hello))
        if ring.keys and hello.mark != ring.mark and is_due:
            nonce, secret = self._asides.take(), ring.keys[0].secret
            answer = b"" if craft in roster.retired else pair.outward.seal(nonce, secret)
            packets["answer", craft] = self._hello(nonce, name, answer)
        is_unlisted = craft >= len(roster.names) and hello.scope == ring.scope
        if is_behind or (is_unlisted and ring.keys and hello.mark not in (b"", ring.mark)):
            packets["question", craft] = self._hello(self._asides.take(), name, None)
        pace = self._to_members if hello.to else self._to_anyone
        pace = self._to_shut_out if roster.shuts_out(craft) else pace
        if pace.take(now, sum(map(len, packets.values()))):
            self._has_told |= tells
            for place, packet in packets.items():
                remember(self._sent_after, place, self._frames.taken, MOST_IN_RANGE)
                self._waiting.put(place, Packet(packet), now)
            if ("answer", craft) in packets and craft not in roster.retired:
                self._show_key(now)

    def _told(self) -> bytes:
        """The key need not wait for names and places, and a stolen craft must not read them."""
        return rivals.without_labels(self._core.roster().signed)

    def _roster_pages(self) -> dict[tuple[str, int], bytes]:
        """A page's place says how many follow it."""
        signed = self._told()
        parts = [signed[at : at + _PAGE_BYTES] for at in range(0, len(signed), _PAGE_BYTES)]
        pages = (Page(zlib.crc32(signed), i, len(parts), part) for i, part in enumerate(parts))
        return {
            ("page", page.count - 1 - page.number): self._signed(self._asides.take(), page)
            for page in pages
        }
