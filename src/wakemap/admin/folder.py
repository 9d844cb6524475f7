"""A fleet's folder: the authority's secrets, one bundle for each craft, and their first disks.

fleet.json       the authority. It stays with the administrator
sensor.key       the fleet's API keys
operator.key
operators/       each operator's own key
ca.pem           what programs trust when the API uses TLS. Other authorities may be appended
browser.pem      what browsers trust
java.p12         what Java trusts
stamp*           tells this folder from a restored copy
bundles/NAME/    goes to the craft, with a sensor.key of its own
data/NAME/       goes to the craft once, before its first start
"""

import hmac
import zlib
from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from wakemap import credentials, rivals
from wakemap.admin import certificates
from wakemap.admin.fleet_file import KEY_KINDS, Secrets
from wakemap.area import Area
from wakemap.credentials import API_PORT, BUNDLE_FILE, Bundle, write_json, write_private
from wakemap.errors import WakemapError
from wakemap.fleet import RUNNING_FILE, Running, RunningCraft
from wakemap.node.links.addresses import join
from wakemap.node.storage.store import Store
from wakemap.replication import provisioned
from wakemap.roster import Roster

_packed = lru_cache(1)(zlib.compress)
"""Every bundle gets the same."""


class Folder:
    """Reads the fleet's state, and writes all the files that follow from `fleet.json`."""

    def __init__(self, folder: Path, held: Secrets) -> None:
        self.folder, self._held = folder.resolve(), held

    @property
    def area(self) -> Area:
        return self._held.area

    @property
    def time_zone(self) -> str:
        return self._held.time_zone or "UTC"

    @property
    def peer_port(self) -> int:
        return self._held.peer_port

    @property
    def ca(self) -> Path:
        return self.folder / "ca.pem"

    def key(self, kind: str) -> str:
        return self._held.keys[kind][-1]

    def count_keys(self, kind: str) -> int:
        return len(self._held.hashes(kind))

    def operators(self) -> list[str]:
        """Those whose own keys work."""
        held = self._held
        return sorted(
            n for n in held.operators if credentials.operators_hash(n) not in held.dropped_keys
        )

    def serving(self) -> dict[int, str]:
        return {i: name for i, name in enumerate(self._held.names) if i not in self._held.retired}

    def crafts(self) -> list[int]:
        """Those that serve, and are no stations."""
        return [craft for craft in self.serving() if not self.is_station(craft)]

    def is_station(self, craft: int | None) -> bool:
        return craft in self._held.stations

    def seeds(self, craft: int) -> list[int]:
        """No station is one, so the craft find each other without them."""
        return seeds_of(craft, sorted({*self.crafts(), craft}))

    def name(self, craft: int) -> str:
        """Empty for one that this folder does not know."""
        return self._held.names[craft] if craft < len(self._held.names) else ""

    def host(self, craft: int) -> str | None:
        return self._held.hosts[craft]

    def find(self, name: str) -> int:
        if name not in self._held.names:
            raise WakemapError(f"the fleet in {self.folder} has no craft named {name!r}")
        return self._held.names.index(name)

    def bundle_folder(self, craft: int) -> Path:
        return self.folder / "bundles" / self._held.names[craft]

    def data_folder(self, craft: int) -> Path:
        return self.folder / "data" / self._held.names[craft]

    def has_copied_data(self, craft: int) -> bool:
        return self.name(craft) in self._held.copied_data

    def roster(self) -> Roster:
        return self._held.roster()

    def signed_roster(self) -> bytes:
        """With the labels."""
        return rivals.packed([self._signed_part()], self._held.labels)

    def _signed_part(self) -> bytes:
        return credentials.sign_roster(self._held.signing_key, self._signed_content())

    def _signed_content(self) -> Roster:
        return msgspec.structs.replace(self.roster(), values=msgspec.UNSET)

    def provision(self, craft: int) -> None:
        """A new craft's bundle, and its disk marked as new."""
        self.write_bundle(craft)
        with Store(self.data_folder(craft), f"{self._held.fleet}/{craft}") as store:
            store.commit(provisioned())

    def write_bundle(self, craft: int) -> None:
        """A craft's key opens its backups, so every copy of this folder gives it the same one."""
        held, folder, name = self._held, self.bundle_folder(craft), self.name(craft)
        whose = f"craft key {craft} {name} {held.nonces.get(name)}"
        private_key = hmac.digest(held.signing_key, whose.encode(), "sha256")
        with suppress(WakemapError, ValueError):  # Up to release 0.9.0, they were drawn.
            old = Bundle.load(folder)
            certificate = credentials.sign_certificate(held.signing_key, craft, old.private_key)
            if old.certificate == certificate:
                private_key = old.private_key
        bundle = Bundle(
            credentials.FORMAT,
            held.fleet,
            held.area,
            credentials.public_key(held.signing_key),
            held.token_secret,
            craft,
            private_key,
            credentials.sign_certificate(held.signing_key, craft, private_key),
            self._signed_part(),
            held.hosts[craft],
            self._seeds(craft),
            held.packed_coastline,
            held.peer_port,
            self._packed_hosts(),
            self._packed_labels(),
        )
        credentials.make_private_folder(folder)
        write_json(folder / BUNDLE_FILE, bundle)
        write_private(
            folder / credentials.API_CERTIFICATE_FILE,
            certificates.for_craft(held.fleet, held.tls_key, held.names[craft], bundle.host),
        )
        self._write_sensor_key(craft)

    def _write_sensor_key(self, craft: int) -> None:
        if self.is_station(craft):
            return
        path = self.bundle_folder(craft) / credentials.SENSOR_KEY_FILE
        key = credentials.sign_sensor_key(self._held.signing_key, craft, self.key("sensor"))
        if not path.exists() or path.read_bytes() != key.encode() + b"\n":
            write_private(path, key.encode() + b"\n")

    def _packed_hosts(self) -> bytes:
        hosts = zip(self._held.names, self._held.hosts, strict=True)
        return _packed(msgspec.json.encode({name: host for name, host in hosts if host}))

    def _packed_labels(self) -> bytes:
        return rivals.packed([], self._held.labels) if self._held.labels else b""

    def _seeds(self, craft: int) -> tuple[str, ...]:
        hosts = (self._held.hosts[seed] for seed in self.seeds(craft))
        return tuple(join(host, self._held.peer_port) for host in hosts if host)

    def _write_derived(self) -> None:
        self._refresh_bundles()
        held, serving = self._held, self.serving()
        hosts = [*serving.values(), *filter(None, (held.hosts[craft] for craft in serving))]
        retired = {name: name in held.with_mailbox for name in self._held.retired_names()}
        vouched = held.fleet, held.tls_key, retired, hosts
        for_programs = certificates.for_programs(
            *vouched, sorted(self._held.hosts_of_retired().values())
        )
        others = certificates.of_others(held.fleet, self.ca) if self.ca.exists() else b""
        write_private(self.ca, for_programs + others, 0o644)
        write_private(self.folder / "browser.pem", certificates.for_browsers(*vouched), 0o644)
        shown = {
            name: self.bundle_folder(craft) / credentials.API_CERTIFICATE_FILE
            for craft, name in serving.items()
        }
        store = self.folder / "java.p12"
        write_private(
            store, certificates.for_java(shown, store, others, held.seen_certificates), 0o644
        )
        for kind in KEY_KINDS:
            write_private(self.folder / f"{kind}.key", self.key(kind).encode() + b"\n")
        self._write_operators_keys()
        self.list_craft(self.local_craft())

    def _write_operators_keys(self) -> None:
        folder, working = self.folder / "operators", self.operators()
        for name in self._held.operators.difference(working):
            (folder / f"{name}.key").unlink(missing_ok=True)
        for name in working:
            key = credentials.sign_operator_key(self._held.signing_key, name, self.key("operator"))
            credentials.make_private_folder(folder)
            write_private(folder / f"{name}.key", key.encode() + b"\n")

    def _refresh_bundles(self) -> None:
        """Brings the bundles here up to date, for craft that start from them later."""
        roster, land = self._signed_part(), self._held.packed_coastline
        hosts, named = self._packed_hosts(), self._packed_labels()
        for craft in self.serving():
            if (folder := self.bundle_folder(craft)).exists():
                old, seeds = Bundle.load(folder), self._seeds(craft)
                new = msgspec.structs.replace(
                    old,
                    roster=roster,
                    packed_coastline=land,
                    seeds=seeds,
                    packed_hosts=hosts,
                    packed_labels=named,
                )
                if new != old:
                    write_json(folder / BUNDLE_FILE, new)
                self._write_sensor_key(craft)

    def listed_craft(self) -> list[RunningCraft]:
        """And the stations."""
        return Running.load(self.folder).members if (self.folder / RUNNING_FILE).exists() else []

    def local_craft(self) -> list[RunningCraft]:
        """Those that `wakemap up` started."""
        return [craft for craft in self.listed_craft() if craft.pid]

    def stand_ins(self) -> dict[str, str]:
        """The APIs of craft that `wakemap up` runs here though they have hosts, with the real."""
        hosts = dict(zip(self._held.names, self._held.hosts, strict=True))
        local = self.local_craft()
        return {its.api: api_at(host) for its in local if (host := hosts.get(its.name))}

    def list_craft(self, local: Sequence[RunningCraft]) -> None:
        """Writes `running.json` for these and the craft that have hosts, or removes it for none."""
        known = {craft.name: craft for craft in local}
        before = {craft.name: craft for craft in self.listed_craft() if not craft.pid}
        for index, name in self.serving().items():
            if (host := self._held.hosts[index]) and name not in known:
                api, peer = api_at(host), join(host, self.peer_port)
                known[name] = RunningCraft(name, 0, api, peer, "", [])
                if name in before and _is_at(before[name].api, host):
                    known[name] = before[name]  # Its ports may have been edited.
        if listed := [known[name] for name in self.serving().values() if name in known]:
            self.running(listed).save(self.folder)
        else:
            (self.folder / RUNNING_FILE).unlink(missing_ok=True)

    def running(self, members: list[RunningCraft]) -> Running:
        ca = str(self.ca) if any(its.api.startswith("https") for its in members) else None
        stations = {*map(self.name, self._held.stations)}
        craft = [its for its in members if its.name not in stations]
        shore = [its for its in members if its.name in stations]
        return Running(self.key("sensor"), self.key("operator"), craft, self.area, ca, shore)


def api_at(host: str) -> str:
    return f"https://{join(host, API_PORT)}"


def _is_at(api: str, host: str) -> bool:
    with suppress(ValueError):
        return urlsplit(api).hostname == host.lower()
    return False


def seeds_of(craft: int, fleet: list[int]) -> list[int]:
    """A few others, so that all are connected through seeds and none is everybody's seed."""
    at = fleet.index(craft)
    places = (at // 2, at - 1, at + 1, at + len(fleet) // 2)
    return sorted({fleet[place % len(fleet)] for place in places} - {craft})
