"""`fleet.json`: the authority's secrets, and all from which it makes the roster."""

import ipaddress
import re
from pathlib import Path
from typing import Any

import msgspec

from wakemap import credentials, labels
from wakemap.admin import certificates
from wakemap.area import Area
from wakemap.identity import Identity
from wakemap.labels import Labels
from wakemap.roster import FIRST_FORMAT, Confirmation, Making, Roster

FLEET_FILE = "fleet.json"
FILE_FORMAT = 3
KEY_KINDS = ("sensor", "operator")
_HOST = re.compile(r"(?=.{1,253}$)[A-Za-z0-9][A-Za-z0-9-]{0,62}(\.[A-Za-z0-9-]{1,63})*\.?")


class Secrets(msgspec.Struct):
    format: int
    fleet: str
    area: Area
    signing_key: bytes
    tls_key: str
    token_secret: bytes
    keys: dict[str, list[str]]
    """The API keys that work, by kind, the newest last."""
    version: int = 1
    names: list[str] = []
    hosts: list[str | None] = []
    retired: list[int] = []
    lost_keys: dict[str, list[str]] = {}
    """Hashes of keys that work, but were made after the backup that this file came from."""
    founders: int | msgspec.UnsetType = msgspec.UNSET
    discards: dict[str, int] = {}
    discarded_at: dict[str, list[Any]] = {}
    confirmations: dict[str, Confirmation] = {}
    pattern_names: dict[str, str] = {}
    """The roster's `labels` up to format 8, so the places too."""
    namings: dict[str, int] = {}
    labels: Labels = {}
    """Its `values`."""
    operators: frozenset[str] = frozenset()
    """Those for whom keys were made, revoked or not."""
    added_hosts: dict[str, str] = {}
    ca: str = ""
    packed_coastline: bytes = b""
    peer_port: int = credentials.FIRST_PEER_PORT
    handing_over: frozenset[int] = frozenset()
    new_keys: frozenset[str] = frozenset()
    dropped_keys: frozenset[str] = frozenset()
    nonces: dict[str, int] = {}
    stamp_ns: int = 0
    stamp: Identity = Identity(0, 0, 0, 0)
    may_be_old: bool = False
    """It was found to be a copy, and has not heard most of the fleet since."""
    copied_data: frozenset[str] = frozenset()
    """The craft whose first data was in it then, and may have been packed from the original."""
    with_mailbox: frozenset[str] = frozenset()
    """The craft whose certificates have all named one."""
    makings: dict[str, Making] = {}
    revoked_before_ms: dict[str, int] = {}
    made_here: dict[str, str] = {}
    """By kind, the salt of the last key that this copy of the folder made."""
    stolen: frozenset[int] = frozenset()
    presumed: frozenset[int] = frozenset()
    """Those of them that an earlier release shut out, perhaps only since they had handed over."""
    checksum: int | msgspec.UnsetType = msgspec.UNSET
    retired_hosts: dict[str, str] = {}
    seen_certificates: dict[str, bytes] = {}
    """By name, the one in the bundle from which the craft last ran."""
    withheld: dict[str, tuple[int, Any, Any]] = {}
    """By name, a discard that release 0.8.0 has held back. Only its generation is used."""
    fleets_format: int = FIRST_FORMAT
    stations: frozenset[int] = frozenset()
    time_zone: str | msgspec.UnsetType = msgspec.UNSET

    def own_checksum(self) -> int:
        return credentials.checksum(self.fleet, self.area, self.token_secret)

    def hashes(self, kind: str) -> tuple[str, ...]:
        return *self.lost_keys.get(kind, ()), *map(credentials.key_hash, self.keys[kind])

    def roster(self) -> Roster:
        sensor, operator = map(self.hashes, KEY_KINDS)
        return Roster(
            self.version,
            tuple(self.names),
            frozenset(self.retired),
            sensor,
            operator,
            self.founders,
            dict(self.discards) or msgspec.UNSET,
            dict(self.pattern_names) or msgspec.UNSET,
            dict(self.added_hosts) or msgspec.UNSET,
            self.ca or msgspec.UNSET,
            self.handing_over,
            self.new_keys,
            self.dropped_keys,
            dict(self.nonces) or msgspec.UNSET,
            dict(self.retired_hosts) or msgspec.UNSET,
            dict(self.makings) or msgspec.UNSET,
            dict(self.revoked_before_ms) or msgspec.UNSET,
            self.checksum,
            self.stolen,
            self.fleets_format,
            dict(self.discarded_at) or msgspec.UNSET,
            dict(self.confirmations) or msgspec.UNSET,
            shore=self.stations or msgspec.UNSET,
            namings=dict(self.namings) or msgspec.UNSET,
            time_zone=self.time_zone,
            operators=(self.fleets_format >= labels.FORMAT and self.operators) or msgspec.UNSET,
            values=dict(self.labels) or msgspec.UNSET,
        )

    def take_labels(self, roster: Roster) -> None:
        self.pattern_names, self.namings = roster.labels or {}, roster.namings or {}
        self.labels = roster.values or {}

    def changed(self) -> None:
        self.version += 1
        if self.retired:
            self.ca, self.retired_hosts = self.ca_of_retired(), self.hosts_of_retired()

    def ca_of_retired(self) -> str:
        hosts = sorted(self.hosts_of_retired().values())
        return certificates.of_retired(
            self.fleet, self.tls_key, self.retired_names(), hosts
        ).decode()

    def hosts_of_retired(self) -> dict[str, str]:
        known = {self.names[craft]: host for craft in self.retired if (host := self.hosts[craft])}
        return known | self.retired_hosts

    def retired_names(self) -> list[str]:
        return [self.names[craft] for craft in sorted(self.retired)]


def signing_key_beside(bundle: Path) -> bytes:
    """Empty unless that bundle lies in its fleet's folder."""
    if not (path := bundle.resolve().parent.parent / FLEET_FILE).exists():
        return b""
    return credentials.read_json(path, Secrets, "a fleet's file", FILE_FORMAT).signing_key


def is_host(text: str) -> bool:
    try:
        return "%" not in str(ipaddress.ip_address(text))
    except ValueError:
        return bool(_HOST.fullmatch(text)) and not text.replace(".", "").isdecimal()
