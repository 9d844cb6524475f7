"""Seals and opens all that a craft broadcasts, and passes the fleet key on. No I/O.

A *frame* is the core's, under the fleet key (see `keyring`). Until a craft is retired there is
nothing else. An *aside* is under a key that every bundle gives, which keeps out only strangers:

    hello    Signed. This boot's X25519 key, and its key's scope. It asks one boot for the fleet
             key, or answers with that, sealed for the pair. A retired craft's answer has none
    page     Signed. A part of the roster, for all in range that lack a retirement
    letter   Sealed for a pair. What a retired craft hands over, and its receipts

A craft asks whoever sends a frame that it cannot open. Each of its own frames begins a *turn*, in
which it asks once and sends the roster once. So that goes at the pace which the crowd in range
allows, and those who heard one frame do not all ask at once.

Signatures cover the nonce, and a hello names the boot that it is for, so a recorded one gets no
answer. But anybody can fake a frame. So after many questions, every other one is to all that have
another key.

An added craft may be taken for a stranger, and never be asked. So it also asks those who send under
an older or lesser key, and they ask back.

An aside that the radio has no room for awaits its turn, and is not dropped: see `waiting`.

Only a receiver sees a loss. So every eighth frame begins with a craft that is badly heard, and how.
"""

import secrets
import zlib
from collections.abc import Callable, Mapping
from math import inf
from random import Random
from typing import Annotated, NamedTuple

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec import Meta, Struct, msgpack

from wakemap import credentials
from wakemap.credentials import SIGNATURE_BYTES, Bundle
from wakemap.node.links.ciphers import Window
from wakemap.node.links.envelope import (
    ENVELOPE_BYTES,
    NAME_BYTES,
    NONCE_BYTES,
    Key,
    Mask,
    Nonces,
    craft_of,
)
from wakemap.node.links.keyring import Keyring
from wakemap.node.links.pace import Pace
from wakemap.node.links.waiting import Waiting
from wakemap.replication import SignedRoster, remember
from wakemap.roster import Roster

_PAGE_BYTES = 1000
_REPORT_EVERY, _REPORT_BYTES = 8, 3
_REPORTED_LOSS = 0.7  # The edge of every radio's range is lossy.
_MOST_BOOTS = 16_384  # Three days of a fleet in which a craft lands every 15 s.
_MOST_IN_RANGE, _MOST_ROSTERS = 256, 16
_TURNS_APART_S = 0.4  # At least, since a backlog has many frames.
# Times are for 300 kbit/s, and longer on a slower radio.
USUAL_KBIT = 300
_LONGEST_TURN_S = 1.0  # A retired craft sends no frames.
_AWAIT_KEY_S = 8.0  # Several tries at a neighbour that has one.
# Each is a number a second, and a burst. Each costs under 0.3% of the time on the air.
_ASKS = 0.2, 30
_USUAL_ASKS = 1 / 60, 12  # A retirement takes about four.
_BYTES_TO_ANYONE = 30, 10_000  # Apart, since a question to all may be a recording.
_BYTES_TO_MEMBERS = 100, 40_000
_BYTES_TO_SHUT_OUT = 30, 20_000
_HAND_OVER_BYTES = 6000, 6000  # A sixth of the channel, while it lasts.


class _Hello(Struct, array_like=True, tag=0):
    to: bytes
    public: bytes
    scope: bytes
    mark: bytes
    answer: bytes | None


class _Page(Struct, array_like=True, tag=1):
    checksum: int
    number: Annotated[int, Meta(ge=0, lt=256)]
    count: int
    data: bytes


class _Signed(Struct, array_like=True, tag=0):
    certificate: bytes
    signature: bytes
    content: bytes


class _Letter(Struct, array_like=True, tag=1):
    sealed: bytes


_decode_aside = msgpack.Decoder(_Signed | _Letter).decode
_decode_content = msgpack.Decoder(_Hello | _Page).decode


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
    take_air: Callable[[int], bool]
    """Whether the radio has room for an aside of this size, and if so counts it like a frame."""
    charge_air: Callable[[int, int], None] = lambda packets, size_bytes: None
    """Counts what others have sent through the radio."""


class Group:
    def __init__(
        self,
        bundle: Bundle,
        core: Core,
        records: Mapping[str, bytes],
        emit: Callable[[bytes], None],
        kbit: float,
        random: Random,
    ) -> None:
        """`random` only spreads times. Keys and nonces come from the system."""
        self._bundle, self._core, self._emit, self._random = bundle, core, emit, random
        self._ring = Keyring(bundle, records, core.write, random)
        self._mask, self._aside_key = Mask(bundle.token_secret), Key(bundle.token_secret, b"asides")
        start = secrets.randbits(64)  # Two counters, so that a gap among frames is a loss.
        self._frames, self._asides = Nonces(bundle.craft, start), Nonces(bundle.craft, start)
        self._private = X25519PrivateKey.generate()
        self._public = self._private.public_key().public_bytes_raw()
        self._frames_seen: dict[bytes, Window] = {}
        self._asides_seen: dict[bytes, Window] = {}
        self._pairs: dict[bytes, _Pair] = {}
        """These three are by the boot's name, the last heard last."""
        self._pages: dict[tuple[int, int], dict[int, bytes]] = {}
        self._slow = max(USUAL_KBIT / kbit, 1)
        limits = _ASKS, _BYTES_TO_ANYONE, _BYTES_TO_MEMBERS, _BYTES_TO_SHUT_OUT, _HAND_OVER_BYTES
        self._asks, self._to_anyone, self._to_members, self._to_shut_out, self._hand_over = (
            Pace(per_s / self._slow, burst) for per_s, burst in limits
        )
        self._usual_asks, self._asked_all = Pace(*_USUAL_ASKS), False
        self._turn_at, self._has_told = -inf, False
        self._unread = b""
        """The boot that it will ask at its next turn."""
        self._reports: list[bytes] = []
        self._waiting = Waiting(self._try_aside)

    def tend(self, now: float) -> None:
        """Call it at every tick."""
        self._roster(now)
        self._waiting.send(now)

    def broadcast(self, frame: bytes, now: float) -> None:
        """It is lost while this craft awaits a key."""
        self._roster(now)
        if now >= self._turn_at + _TURNS_APART_S:
            self._take_turn(now)
        if key := self._ring.for_sending(now):
            if (nonce := self._frames.take())[-1] % _REPORT_EVERY == 0:
                frame = self._random.choice(self._reports or [bytes(_REPORT_BYTES)]) + frame
            self._emit(self._packet(key, nonce, frame))

    def send(self, craft: int, letter: bytes, now: float) -> None:
        """To or from a retired craft, once that has asked and been answered."""
        pace = self._to_shut_out if self._roster(now).shuts_out(craft) else self._hand_over
        pairs = [pair for name, pair in self._pairs.items() if craft_of(name) == craft]
        if pairs:
            nonce = self._asides.take()
            aside = msgpack.encode(_Letter(pairs[-1].outward.seal(nonce, letter)))
            self._waiting.put(
                ("letter", craft), self._packet(self._aside_key, nonce, aside), now, pace
            )

    def receive(self, packet: bytes, now: float) -> tuple[int, str, bytes] | None:
        """A new frame, after its craft and its boot's name. Raises ValueError for a stranger's."""
        if len(packet) < ENVELOPE_BYTES:
            raise ValueError("it is no craft of this release")
        roster, packet = self._roster(now), self._mask.flip(packet)
        nonce, sealed, craft = packet[:NONCE_BYTES], packet[NONCE_BYTES:], craft_of(packet)
        if now >= self._turn_at + _LONGEST_TURN_S * self._slow:
            self._take_turn(now)
        is_added = self._bundle.craft >= (roster.founders or inf)
        for key in self._ring.keys:
            if (frame := key.open(nonce, sealed)) is not None:
                if is_added and key is not self._ring.keys[0]:
                    self._unread = nonce[:NAME_BYTES]
                return self._on_frame(nonce, frame, now)
        if (aside := self._aside_key.open(nonce, sealed)) is not None:
            self._on_aside(nonce, _decode_aside(aside), now)
        elif all(key.open(nonce, sealed) is None for key in self._ring.dropped):
            if craft >= len(roster.names) and self._bundle.craft not in roster.handing_over:
                raise ValueError("it belongs to another fleet, or runs another release of wakemap")
            self._on_unread(nonce[:NAME_BYTES], roster, now)
        elif self._ring.keys and is_added:
            self._on_unread(nonce[:NAME_BYTES], roster, now)
        return None

    def losses(self, now: float) -> dict[int, float]:
        """By craft: what each link loses, in its worse direction. Call it every few seconds."""
        found, self._reports = {}, []
        for name, window in list(self._frames_seen.items())[-_MOST_IN_RANGE:]:
            if (inward := window.losses.review()) is not None:
                found[craft_of(name)] = max(inward, window.losses.outward(now))
                if inward >= _REPORTED_LOSS:
                    self._reports.append(name[:2] + bytes([round(100 * inward)]))
        return found

    def _on_frame(self, nonce: bytes, frame: bytes, now: float) -> tuple[int, str, bytes] | None:
        if not self._is_new(self._frames_seen, nonce):
            return None
        if nonce[-1] % _REPORT_EVERY == 0:
            report, frame = frame[:_REPORT_BYTES], frame[_REPORT_BYTES:]
            if craft_of(report) == self._bundle.craft and report[-1]:
                self._frames_seen[nonce[:NAME_BYTES]].losses.reported = report[-1] / 100, now
        return craft_of(nonce), nonce[:NAME_BYTES].hex(), frame

    def _roster(self, now: float) -> Roster:
        """Asked for at each packet, so that none passes under a key that a retirement has ended."""
        roster = self._core.roster().roster
        if self._ring.follow(roster.retired, now):
            self._frames_seen.clear()  # The retired craft may have run others' counters ahead.
            self._waiting.clear()
        return roster

    def _packet(self, key: Key, nonce: bytes, content: bytes) -> bytes:
        return self._mask.flip(nonce + key.seal(nonce, content))

    def _try_aside(self, packet: bytes) -> bool:
        if has_room := self._core.take_air(len(packet) - ENVELOPE_BYTES):
            self._emit(packet)
        return has_room

    def _signed(self, nonce: bytes, said: _Hello | _Page) -> bytes:
        bundle, content = self._bundle, msgpack.encode(said)
        signed = credentials.sign(bundle.private_key, b"aside", nonce + content)
        aside = _Signed(bundle.certificate, signed[:SIGNATURE_BYTES], content)
        return self._packet(self._aside_key, nonce, msgpack.encode(aside))

    def _is_new(self, seen: dict[bytes, Window], nonce: bytes) -> bool:
        """Only for what has proved its sender: a retired craft can put any nonce on an aside."""
        if craft_of(nonce) == self._bundle.craft:
            return False
        name, number = nonce[:NAME_BYTES], int.from_bytes(nonce[NAME_BYTES:])
        remember(seen, name, window := seen.get(name) or Window(number - 1), _MOST_BOOTS)
        return window.take(number)

    def _on_unread(self, name: bytes, roster: Roster, now: float) -> None:
        me = self._bundle.craft
        if roster.shuts_out(craft_of(name)) or roster.shuts_out(me):
            return
        self._ring.expect(_AWAIT_KEY_S * self._slow)
        if me in roster.retired and name in self._pairs:
            self._core.on_heir(craft_of(name))
        else:
            self._unread = name

    def _take_turn(self, now: float) -> None:
        self._ask(self._unread, now)
        self._turn_at, self._unread, self._has_told = now, b"", False

    def _ask(self, name: bytes, now: float) -> None:
        if name and self._asks.take(now):
            to_all = self._asked_all = not (self._usual_asks.take(now) or self._asked_all)
            question = self._hello(self._asides.take(), b"" if to_all else name, None)
            self._waiting.put("question", question, now)

    def _hello(self, nonce: bytes, to: bytes, answer: bytes | None) -> bytes:
        ring = self._ring
        return self._signed(nonce, _Hello(to, self._public, ring.scope, ring.mark, answer))

    def _on_aside(self, nonce: bytes, aside: _Signed | _Letter, now: float) -> None:
        name, craft = nonce[:NAME_BYTES], craft_of(nonce)
        if isinstance(aside, _Letter):
            pair = self._pairs.get(name)
            letter = pair.inward.open(nonce, aside.sealed) if pair else None
            if pair and letter and self._is_new(self._asides_seen, nonce):
                remember(self._pairs, name, pair, _MOST_IN_RANGE)
                self._core.on_letter(craft, letter)
            return
        said = _decode_content(aside.content)
        mine = self._frames.last[:NAME_BYTES], self._asides.last[:NAME_BYTES]
        if isinstance(said, _Hello) and said.to and said.to not in mine:
            return
        signer, public = self._bundle.open_certificate(aside.certificate)
        if signer != craft or len(aside.signature) != SIGNATURE_BYTES:
            raise ValueError("it signs for another craft")
        credentials.verify(public, b"aside", aside.signature + nonce + aside.content)
        if not self._is_new(self._asides_seen, nonce):
            return
        if isinstance(said, _Hello):
            self._on_hello(nonce, said, now)
        else:
            self._on_page(craft, said, now)

    def _on_page(self, craft: int, page: _Page, now: float) -> None:
        if page.checksum == zlib.crc32(self._core.roster().signed):
            return
        pages = self._pages.get(whose := (craft, page.checksum), {}) | {page.number: page.data}
        remember(self._pages, whose, pages, _MOST_ROSTERS)
        if len(pages) == page.count:
            del self._pages[whose]
            self._core.offer_roster(b"".join(pages[number] for number in sorted(pages)))
            if craft not in self._roster(now).retired:
                self._ring.expect(_AWAIT_KEY_S * self._slow)

    def _on_hello(self, nonce: bytes, hello: _Hello, now: float) -> None:
        name, craft, roster = nonce[:NAME_BYTES], craft_of(nonce), self._roster(now)
        shared = self._private.exchange(X25519PublicKey.from_public_bytes(hello.public))
        mine, theirs = self._bundle.craft.to_bytes(2) + self._public, name[:2] + hello.public
        pair = _Pair(Key(shared, b"pair" + mine + theirs), Key(shared, b"pair" + theirs + mine))
        me, asks = self._bundle.craft, hello.answer is None
        if (craft if asks else me) in roster.handing_over:
            remember(self._pairs, name, pair, _MOST_IN_RANGE)
        if hello.answer is None:
            self._answer(name, hello, pair, now)
            return
        if me in roster.retired:
            self._core.on_heir(craft)
        elif hello.scope == self._ring.scope and craft not in roster.retired:
            if (secret := pair.inward.open(nonce, hello.answer)) is None:
                raise ValueError("its answer holds no key")
            self._ring.add(secret)
            self._unread = b""
            self._waiting.withdraw("question")

    def _answer(self, name: bytes, hello: _Hello, pair: _Pair, now: float) -> None:
        """Of two rosters, the one with more retired craft goes first. The other's holder then has
        their join, and sends that back if it is more."""
        ring, roster, craft = self._ring, self._roster(now), craft_of(name)
        is_behind = hello.scope > ring.scope and craft not in roster.retired
        # From a member that awaits its key, the roster would only silence the asker too.
        may_tell = bool(ring.keys) or self._bundle.craft in roster.retired
        tells = may_tell and not is_behind and hello.scope != ring.scope and not self._has_told
        tells = tells and ("page", 0) not in self._waiting
        packets = self._roster_pages() if tells else {}
        if ring.keys and hello.mark != ring.mark and not is_behind:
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
                self._waiting.put(place, packet, now)

    def _roster_pages(self) -> dict[tuple[str, int], bytes]:
        """A page's place says how many follow it."""
        signed = self._core.roster().signed
        parts = [signed[at : at + _PAGE_BYTES] for at in range(0, len(signed), _PAGE_BYTES)]
        pages = (_Page(zlib.crc32(signed), i, len(parts), part) for i, part in enumerate(parts))
        return {
            ("page", page.count - 1 - page.number): self._signed(self._asides.take(), page)
            for page in pages
        }
