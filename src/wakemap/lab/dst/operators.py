"""Operators who name things at any craft, and what they are promised.

Once the fleet is whole, all craft hold the same labels, and each is one that was given. Within two
bad disks, a label that was confirmed is held, or else one with as many changes or more.
"""

from itertools import count

from wakemap import naming, rivals
from wakemap.lab.dst.checker import SURVIVED, Stall, Violation
from wakemap.lab.dst.fleet import CONVERGE_S, Fleet
from wakemap.lab.dst.hosts import Host
from wakemap.labels import Label
from wakemap.replication import Craft

_PATIENCE_S = 3.5
_BUSY_KEYS = 3


class Operators:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._random = fleet, fleet.clock.generator("operators")
        self._serials = count()
        self._given: set[tuple[str, Label]] = set()
        self.confirmed: list[tuple[str, Label]] = []

    def name_any(self) -> None:
        """Half go to a few keys, where they meet. Nothing later hides the loss of the others."""
        random, serial = self._random, next(self._serials)
        key = random.choice((f"busy {random.randrange(_BUSY_KEYS)}", f"once {serial}"))
        text = random.choice((None, *[f"text {serial}"] * 3))
        self.name(random.choice(self._fleet.hosts), key, text)

    def name(self, host: Host, key: str, text: str | None) -> None:
        def call(craft: Craft) -> None:
            held = craft.face.signed_roster
            values = naming.labelled(held.roster, {key: text}).values or {}
            self._fleet.clock.log(f"{host} is asked to name {key}: {values[key]}")
            if craft.ready:
                self._given.add(given := (key, values[key]))
                craft.offer_roster(rivals.packed(rivals.parts(held.signed), values))
                craft.holders.wait(_PATIENCE_S, lambda has: self.confirmed.extend([given] * has))

        host.step(call)

    def check(self) -> None:
        """Of a fleet whose faults have ended. A fresh name must be confirmed at any craft."""
        fleet, key = self._fleet, f"fresh {next(self._serials)}"
        if self._given:
            self.name(self._random.choice(fleet.serving), key, "text")
            if not fleet.clock.run_until(lambda: key in dict(self.confirmed), _PATIENCE_S + 1):
                raise Stall("no fresh name is confirmed")
        if not fleet.clock.run_until(lambda: not self._fault(), CONVERGE_S):
            raise Violation(self._fault())

    def _fault(self) -> str:
        each = [host.craft.face.roster.values or {} for host in self._fleet.serving if host.craft]
        if any(its != (held := each[0]) for its in each):
            return "the craft hold different names"
        if invented := held.items() - self._given:
            return f"nobody gave the names {sorted(invented, key=str)}"
        for key, label in self.confirmed if self._fleet.checker.bad_disks <= SURVIVED else ():
            if key not in held or held[key].changes < label.changes:
                return f"the confirmed name {key} is lost: {label}"
        return ""
