"""The calls that read or change the roster, and the list of retired craft that clients fetch."""

import asyncio
import logging
import time
from base64 import b64encode
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from aiohttp import web
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec import Struct

from wakemap import labels, model, naming, places, rivals
from wakemap.credentials import CRAFT_HEADER, Bundle
from wakemap.errors import WakemapError
from wakemap.node import challenges, inputs, shapes
from wakemap.node.api.http import OPERATOR, Handler, bearer, keyed, operator_of, read_body, reply
from wakemap.node.api.place_reads import PlaceReads
from wakemap.node.driver import Driver
from wakemap.node.host import kernel
from wakemap.node.refusal import Refusal
from wakemap.node.writing.generations import Generations
from wakemap.replication import HandedOver, SignedRoster, Site, owner
from wakemap.roster import PLACES, Roster

_DISK_WAIT_S = 5.0  # The commands have given up by then.
_OTHERS_WAIT_S = 3.5  # Within their patience, and the client's.
_SPREADS = "three disks are not known to have the change, which spreads as links allow"
_Change = Callable[[Roster], Roster]

log = logging.getLogger(__name__)


class Naming(Struct):
    """A pattern's id, and its name. Null takes the name away.

    With the `edits` of a read as `if_edits`, it gets 409 if that name has changed since.
    """

    pattern: str
    name: str | None
    if_edits: dict[str, int] | None = None


class Names(Struct):
    """By the id that each was given to. It follows that id into any pattern that it joins.

    `edits` has a count for each name and place, which rises with each change of it.
    """

    names: dict[str, str]
    edits: dict[str, int]


def _edits(roster: Roster) -> dict[str, int]:
    return {key: its.changes for key, its in (roster.values or rivals.converted(roster)).items()}


def _names(roster: Roster) -> Names:
    return Names(roster.pattern_names, _edits(roster))


def _unless_edited(change: _Change, prefix: str, if_edits: object) -> _Change:
    """`if_edits` holds for the labels with that `prefix`. So a late copy undoes nothing."""

    def checked(roster: Roster) -> Roster:
        try:
            named = change(roster)
        except WakemapError as error:
            raise Refusal(422, str(error)) from None
        if named != roster and isinstance(if_edits, dict):
            both = (now := _edits(roster)) | if_edits
            if any(now.get(k) != if_edits.get(k) for k in both if str(k).startswith(prefix)):
                raise Refusal(409, "that has changed since it was read; read it again")
        return named

    return checked


class Rosters:
    def __init__(self, bundle: Bundle, driver: Driver, generations: Generations, pem: Path) -> None:
        """`pem` is the bundle's certificate, which a craft that never serves it may lack."""
        self._certificate = b""
        with suppress(OSError, ValueError):
            own = x509.load_pem_x509_certificate(pem.read_bytes())
            self._certificate = own.public_bytes(Encoding.DER)
        self._bundle, self._driver, self._generations = bundle, driver, generations
        self._reads = PlaceReads(time.monotonic)
        self._challenges = challenges.Challenges(bundle.authority, bundle.craft, kernel.uptime)

    def keyed(self, handler: Handler) -> Handler:
        """Also takes calls that the authority signs: a restored folder may have no working key."""
        for_operators = keyed(lambda: self._held.roster, (OPERATOR,), handler)

        async def check(request: web.Request) -> web.StreamResponse:
            if (key := bearer(request)) == challenges.ASKING:
                given = {"challenge": self._challenges.give(), "certificate": self._certificate}
                raise Refusal(401, "sign the call", **given)
            if not (signs := self._challenges.spend(key)):
                return await for_operators(request)
            decree = await read_body(request, inputs.Decree) if request.method == "PUT" else None
            if not signs(decree):
                raise Refusal(401, "the authority has signed another call")
            return await (self._obey(request, decree, True) if decree else handler(request))

        return check

    @property
    def _held(self) -> SignedRoster:
        return self._driver.craft.signed_roster

    async def get(self, request: web.Request) -> web.Response:
        """The signed roster, in base 64."""
        with self._driver as core:
            craft, own_heirs = core.face, core.bequeathing.heirs
        notes = [(c, note) for c in craft.cards for note in craft.cards[c].presence.notes]
        heirs = [
            (giver, heir)
            for heir, note in notes
            if isinstance(note, HandedOver) and heir not in craft.roster.retired
            for giver in note.crafts
        ]
        signed = self._held.signed
        is_known = request.headers.get(challenges.HELD_HEADER) == challenges.fingerprint(signed)
        news = shapes.RosterNews(
            "" if is_known else b64encode(signed).decode(),
            craft.me,
            sorted({*craft.silent(), *craft.roster.retired}),
            heirs + [(craft.me, heir) for heir in own_heirs],
            [(c, note.api) for c, note in notes if isinstance(note, Site)],
            list(craft.keepers),
            self._measurements(),
            [(c, card.epoch, card.presence.newest_format) for c, card in craft.cards.items()],
            [c for c, last in craft.roster.generations().items() if craft.heard_by(c) < last],
            None if craft.may_have_forgotten else craft.roster.generation(craft.me),
            time.time(),
        )
        return reply(request, news)

    def _measurements(self) -> list[tuple[int, int]]:
        """Of a craft's rival heads, the greatest."""
        counts = Counter[int]()
        for key, head in self._driver.craft.summaries.items():
            counts[owner(key)] = max(counts[owner(key)], model.measurements(head.body))
        return sorted(counts.items())

    async def put(self, request: web.Request) -> web.Response:
        """Hand the fleet a newer signed roster. The craft holds it durably, and spreads it."""
        decree = await read_body(request, inputs.Decree)
        if decree != inputs.Decree(decree.roster):
            raise Refusal(403, "only the administrator's commands send more than the roster")
        return await self._obey(request, decree)

    def _check(self, signed: bytes) -> Roster:
        """If the folder is at fault, no craft must stop for it."""
        offered = self._bundle.open_roster(signed)
        try:
            self._bundle.check_against(offered)
        except WakemapError:
            why = "its bundle and fleet.json differ in the fleet's area or secret; one is damaged"
            raise Refusal(422, why) from None
        try:
            self._driver.release.check(offered.format)
        except WakemapError as error:
            raise Refusal(422, str(error)) from None
        return offered

    async def _obey(
        self, request: web.Request, decree: inputs.Decree, is_signed: bool = False
    ) -> web.Response:
        items, after, confirmation = None, b"", None
        with self._driver as craft:
            try:
                signed = decree.roster if is_signed else rivals.without_labels(decree.roster)
                offered = self._check(signed)
                craft.offer_roster(signed)
                # A retired disk may know what a restored fleet has lost. Its batches still count.
                held = self._held.roster
                is_all = held.without_labels() == offered.without_labels()
                if not (is_all or decree.hand_over):
                    raise Refusal(
                        409, "the fleet has a newer roster; `wakemap keys DIR` catches up"
                    )
                self._generations.note(decree.discard)
                if is_signed and is_all:
                    craft.amnesia.on_command()
                if decree.discard:
                    confirmation = craft.confirmation()
                if decree.bequest:
                    giver, item = self._bundle.open_bequest(decree.bequest)
                    craft.estate.take(giver, item)
            except ValueError as error:
                raise Refusal(422, str(error)) from None
            if decree.hand_over and craft.me in held.retired:
                items, after = craft.bequeathing.items(decree.after)
        await self._durable()
        if decree.awaits_disks:
            await self._on_three_disks(is_command=True)
        return reply(request, shapes.RosterHeld(held.version, items, after, confirmation))

    async def _durable(self) -> None:
        durable = asyncio.Event()
        with self._driver as craft:
            craft.io.when_durable(durable.set)
        try:
            async with asyncio.timeout(_DISK_WAIT_S):
                await durable.wait()
                if not await self._driver.keep_revocations():
                    why = "this craft's state folder is full, so a restore would undo revocations"
                    raise Refusal(503, why)
        except TimeoutError:
            raise Refusal(503, "this craft's disk is slow or full; tell another") from None

    async def _on_three_disks(
        self, patience_s: float = _OTHERS_WAIT_S, why: str = _SPREADS, is_command: bool = False
    ) -> None:
        outcome = asyncio.Queue[bool]()
        with self._driver as craft:
            craft.holders.wait(patience_s, outcome.put_nowait, is_command)
        if not await outcome.get():
            raise Refusal(503, f"{why}; repeat it in reach of two other craft")

    def _ready_roster(self) -> Roster:
        if not self._driver.craft.ready:
            raise Refusal(503, "this craft is catching up, or retired; use another")
        return self._held.roster

    async def names(self, request: web.Request) -> web.Response:
        """The patterns' names."""
        return reply(request, _names(self._ready_roster()))

    async def name(self, request: web.Request) -> web.Response:
        """Name a pattern for the whole fleet. The reply waits until three disks have that."""
        asked = await read_body(request, Naming)
        change = partial(naming.named, pattern=asked.pattern, name=asked.name)
        await self._label(request, asked, _unless_edited(change, asked.pattern, asked.if_edits))
        return reply(request, _names(self._held.roster))

    async def places(self, request: web.Request) -> web.Response:
        """The fleet's gates and zones, as GeoJSON. Leave `seen` in it when you post it back."""
        return self._places(request, self._ready_roster())

    def _places(self, request: web.Request, roster: Roster) -> web.Response:
        self._reads.on_read(seen := places.checksums(held := places.of_roster(roster)))
        return reply(request, places.geojson(held) | {"seen": seen, "edits": _edits(roster)})

    async def set_places(self, request: web.Request) -> web.Response:
        """Replace the places by some GeoJSON's. The reply waits until three disks have that.

        With the `edits` of a read as `if_edits`, it gets 409 if any place has changed since.
        """
        asked, operator = await read_body(request, dict[str, Any]), self._operator(request)
        seen = asked["seen"] if isinstance(asked.get("seen"), dict) else None
        view = None if seen is None else self._reads.view(operator, seen)
        change = partial(places.replaced, given=asked, area=self._bundle.area, seen=view)
        await self._label(request, asked, _unless_edited(change, PLACES, asked.get("if_edits")))
        if seen is not None:
            self._reads.on_post(operator, seen, places.checksums(places.of_geojson(asked)))
        return self._places(request, self._held.roster)

    def _operator(self, request: web.Request) -> str:
        if not (operator := operator_of(request, self._held.roster)):
            why = "naming takes an operator's own key, from `wakemap keys DIR --add-operator NAME`"
            raise Refusal(403, why)
        return operator

    async def _label(self, request: web.Request, asked: object, change: _Change) -> None:
        """It is first level with three disks. A change that failed would else wait at this craft,
        and might beat one that is confirmed later."""
        self._operator(request)
        roster, began = self._ready_roster(), time.monotonic()
        if roster.format >= labels.FORMAT and change(roster) != roster:
            await self._on_three_disks(why="nothing is changed, as three disks are not in reach")
        held, operator = self._held, self._operator(request)  # Nothing is awaited until the change.
        named, is_old = change(self._ready_roster()), held.roster.format < labels.FORMAT
        if is_old and rivals.unsigned_namings(held.n) >= rivals.MOST_NAMINGS:
            raise Refusal(503, "names have changed too often; first have `wakemap keys DIR` run")
        with self._driver as craft:
            parts = [self._bundle.sign_names(named)] if is_old else rivals.parts(held.signed)
            craft.offer_roster(rivals.packed(parts, named.values or {}))
        log.info("%s names %.200r", operator, asked)
        if is_old:
            return await self._durable()
        await self._on_three_disks(max(began + _OTHERS_WAIT_S - time.monotonic(), 1.0))
        before, now = _edits(held.roster), _edits(self._held.roster)
        if any(before.get(key) != count < now[key] for key, count in _edits(named).items()):
            raise Refusal(409, "another change has overtaken this one; read it again")

    async def ca(self, request: web.Request) -> web.Response:
        """The authority's certificate that names the retired craft; empty if none is."""
        own = {CRAFT_HEADER: b64encode(self._certificate).decode()}
        return web.Response(text=self._held.roster.ca or "", headers=own)
