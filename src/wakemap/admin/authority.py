"""Changes a fleet's roster, one editor at a time. `catching_up` takes in other copies' changes."""

import fcntl
import logging
import os
import re
import secrets
import shutil
import time
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec

from wakemap import credentials, labels, naming, places, rivals
from wakemap.admin import api_keys, catching_up, certificates, operators, stamps
from wakemap.admin.fleet_file import FILE_FORMAT, FLEET_FILE, KEY_KINDS, Secrets, is_host
from wakemap.admin.folder import Folder, api_at
from wakemap.area import Area
from wakemap.credentials import PEER_PORT, Bundle, write_json
from wakemap.errors import WakemapError
from wakemap.node import challenges
from wakemap.node.inputs import Decree
from wakemap.node.links.addresses import refuse_link_local
from wakemap.release import Release
from wakemap.roster import FORMAT, MOST_IDS, Confirmation, Roster, default_name

FEWEST_CRAFT = 3
MOST_CRAFT = 10_000
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9.-]{0,62}")

log = logging.getLogger(__name__)


@contextmanager
def _writing(folder: Path) -> Iterator[None]:
    """Two editors at once would give two craft one identity, or two rosters one version."""
    try:
        credentials.make_private_folder(folder)
        with ExitStack() as stack:
            stack.callback(os.close, lock := os.open(folder, os.O_RDONLY))
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield
    except OSError as error:
        raise WakemapError(f"cannot write the fleet to {folder}: {error}") from error


class Authority(Folder):
    """Changes are in memory until `save`."""

    def __init__(
        self, folder: Path, held: Secrets | None = None, release: Release | None = None
    ) -> None:
        self.release = release or Release()
        what = "a fleet made by `wakemap init`"
        path = folder.resolve() / FLEET_FILE
        super().__init__(folder, held or credentials.read_json(path, Secrets, what, FILE_FORMAT))
        self._held.format = FILE_FORMAT
        # Up to release 0.7.0, `add` took some addresses that were mistyped.
        self._held.hosts = [host if host and is_host(host) else None for host in self._held.hosts]
        self._as_copied: list[int] = []
        """The serving members of a copy that has yet to be saved."""
        if held is None and not stamps.own(self.folder, self._held):
            self._held.may_be_old, self._as_copied = True, [*self.serving()]
        self.reached: dict[str, int | None] = {}
        """By API, the craft that answered the command."""
        self.silent: frozenset[int] = frozenset()
        """The craft of which those that the command reached had no news."""
        self.unaware: frozenset[int] = frozenset()
        """Those that none in reach knows to have heard of their last discard."""
        self.newest_formats: dict[int, int] = {}
        """By craft, that which it reads, by the latest card in reach."""
        self.handed_over: Set[int] = frozenset()
        """The retired craft that the command has seen do so."""
        self.clocks_ahead_s: list[float] = []
        """Of the craft that the command reached, beside this machine's."""
        self.has_public_certificates = self.has_named = False
        self.measurements: dict[int, int] = {}
        """By craft, the most that any in reach has counted."""

    @staticmethod
    def create(
        folder: Path,
        craft: int,
        area: Area,
        hosts: Sequence[str] = (),
        coastline: bytes | None = None,
        peer_port: int = PEER_PORT,
        shore: int = 0,
        time_zone: str | None = None,
    ) -> "Authority":
        """The last of the `hosts` are those of the `shore` stations."""
        if (folder / FLEET_FILE).exists():
            raise WakemapError(f"{folder} already holds a fleet; choose another folder")
        if not FEWEST_CRAFT <= craft <= MOST_CRAFT:
            raise WakemapError(
                f"a fleet has {FEWEST_CRAFT} to {MOST_CRAFT:,} craft, not {craft}:"
                " a batch is saved on three disks"
            )
        if hosts and len(hosts) != craft + shore:
            members = f"{craft} craft" + f" and {shore} ashore" * bool(shore)
            raise WakemapError(f"{len(hosts)} hosts for {members}; give one for each")
        held = Secrets(
            FILE_FORMAT,
            secrets.token_hex(8),
            area,
            secrets.token_bytes(32),
            certificates.new_key(),
            secrets.token_bytes(32),
            {},
            peer_port=peer_port,
            fleets_format=FORMAT,
            time_zone=time_zone or msgspec.UNSET,
        )
        authority = Authority(folder, held)
        held.keys = {kind: [api_keys.derived(held.signing_key, kind, "1")] for kind in KEY_KINDS}
        held.checksum = held.own_checksum()
        if coastline:
            authority.set_coastline(coastline)
        for index in range(craft + shore):
            authority._enrol(None, hosts[index] if hosts else None, index >= craft)
        with _writing(folder):
            authority._write_first_files()
        return authority

    def _write_first_files(self) -> None:
        """All or nothing, and never over another fleet's."""
        folders = [f(i) for i in self.serving() for f in (self.bundle_folder, self.data_folder)]
        if taken := next(filter(Path.exists, folders), None):
            raise WakemapError(f"{taken} is left from another fleet; choose another folder")
        self.ca.unlink(missing_ok=True)
        try:
            for craft in self.serving():
                self.provision(craft)
            self.save()
        finally:
            if not (self.folder / FLEET_FILE).exists():
                for folder in folders:
                    shutil.rmtree(folder, ignore_errors=True)

    @staticmethod
    @contextmanager
    def editing(folder: Path, release: Release | None = None) -> Iterator["Authority"]:
        """One editor at a time. It first finishes a `save` that was interrupted."""
        Authority(folder)  # A folder without a fleet is told so.
        with _writing(folder):
            authority = Authority(folder, release=release)
            bundles = filter(Path.exists, map(authority.bundle_folder, authority.serving()))
            authority._check()
            authority.catch_up(map(authority._roster_in, bundles))
            authority._write_derived()
            yield authority

    def _check(self) -> None:
        if self._held.checksum not in (msgspec.UNSET, self._held.own_checksum()):
            raise WakemapError(f"{self.folder / FLEET_FILE} is damaged; restore it from its backup")

    def _roster_in(self, folder: Path) -> bytes:
        if (bundle := Bundle.load(folder)).checksum != self._held.own_checksum():
            raise WakemapError(
                f"{folder} and {FLEET_FILE} differ in the fleet's area or secret, so one is"
                " damaged. Restore the folder from its backup"
            )
        with suppress(ValueError):  # `catch_up` names that.
            self._check_against(self.open_roster(bundle.roster))
            return bundle.labelled_roster
        return bundle.roster

    def _check_against(self, signed: Roster) -> None:
        """What cannot be undone must be as this folder signed it."""
        mine, theirs = ((r.names, r.retired, r.discards or {}) for r in (self.roster(), signed))
        if signed.version == self._held.version and mine != theirs:
            raise WakemapError(
                f"{self.folder / FLEET_FILE} is damaged, or is another copy's: it differs from the"
                " roster in its bundles. Restore the folder from its backup"
            )

    def prove(self, challenge: bytes, decree: Decree | None) -> str:
        """The key for one call to one craft, whatever API keys the fleet has now."""
        return challenges.prove(self._held.signing_key, challenge, decree)

    def open_roster(self, signed: bytes) -> Roster:
        open_one = partial(credentials.open_roster, credentials.public_key(self._held.signing_key))
        return rivals.opened([signed], open_one).roster

    def sign_bequest(self, craft: int, item: bytes) -> bytes:
        return credentials.sign(self._held.signing_key, b"bequest", craft.to_bytes(2) + item)

    def renew_roster(self) -> None:
        """Gives it what the rosters of earlier releases lack: the checksum, and today's `ca`.

        They do not say why a craft was shut out, so it counts as stolen.
        """
        held = self._held
        if held.checksum is msgspec.UNSET:
            held.presumed = frozenset(held.retired) - held.handing_over - held.stolen
            held.stolen |= held.presumed
        if held.checksum is msgspec.UNSET or (
            held.retired and held.ca != self._held.ca_of_retired()
        ):
            held.checksum = self._held.own_checksum()
            self._held.changed()

    def note_silent(self, silent: frozenset[int]) -> None:
        self.silent = silent
        if self._hears_most():
            self._held.may_be_old = False

    def _hears_most(self) -> bool:
        return 2 * len(self.silent.intersection(self.crafts())) < len(self.crafts())

    def has_other_authorities(self) -> bool:
        """Whether some craft seem to run with `--tls`."""
        others = certificates.of_others(self._held.fleet, self.ca)
        return bool(others) or self.has_public_certificates

    def note_certificate(self, craft: int, der: bytes) -> None:
        held, name = self._held, self.name(craft)
        if name and certificates.is_of_craft(held.fleet, held.tls_key, name, der):
            held.seen_certificates[name] = der

    def _refused_hosts(self) -> list[str]:
        """The names of retired craft that are not in use."""
        if not (retired := self._held.retired_names()):
            return []
        in_use = [*self.serving().values(), *filter(None, self._held.hosts)]
        return certificates.free_names(retired, in_use)

    def catch_up(self, signed_rosters: Iterable[bytes], apis: Mapping[int, str] = {}) -> None:
        """Takes in, and saves, what these rosters have and this folder, being restored, lacks.

        `apis` are where craft say that they are. A roster of release 0.2.0 has no hosts.
        """
        authority, before = credentials.public_key(self._held.signing_key), self._signed_content()
        try:
            values = rivals.labels_in(every := set(signed_rosters))
            parts = {part for signed in every for part in rivals.parts(signed)}
            had = self._held.labels
            open_one = partial(credentials.open_roster, authority)
            in_turn = sorted(parts, key=zlib.crc32, reverse=True)  # As craft choose between names.
            opened = {part: rivals.open_part(part, open_one) for part in in_turn}
        except ValueError as error:
            raise WakemapError(f"{self.folder} cannot catch up: {error}") from None
        rosters = [its for its in opened.values() if not before.shuts_out(its.named_at)]
        self.release.check(max(its.format for its in (before, *rosters)))
        if rosters:
            catching_up.take_in_craft(self._held, rivals.opened(parts, open_one).roster)
        for theirs in sorted(rosters, key=lambda roster: roster.version, reverse=True):
            for advice in catching_up.retired_in_anothers_place(self.roster(), theirs, self.folder):
                log.warning("%s", advice)
            catching_up.merge(self._held, theirs, self.clocks_ahead_s)
            self._check()
        for craft, api in apis.items():
            url = urlsplit(api)
            if len(before.names) <= craft < len(self._held.names) and url.scheme == "https":
                self._held.hosts[craft] = self._held.hosts[craft] or url.hostname
        if (now := self._signed_content()).format >= labels.FORMAT:
            self._held.labels = labels.join(self._held.labels, values)
        tied = any(theirs.version >= now.version and theirs != now for theirs in rosters)
        if now != before or tied:
            if tied or now not in rosters:
                self._held.changed()
            for craft in self.serving():
                if craft >= len(before.names) and not self.bundle_folder(craft).exists():
                    self.write_bundle(craft)
                    # But no first disk: it may have saved batches.
                    credentials.make_private_folder(self.data_folder(craft))
            self.save()
            log.warning("%s was out of date, and has caught up with the fleet.", self.folder)
            for advice in catching_up.only_clocks_tell(self._held, before, self.folder):
                log.warning("%s", advice)
        elif self._held.labels != had:
            self.save()

    def _enrol(self, name: str | None, host: str | None, is_station: bool) -> int:
        held, craft = self._held, len(self._held.names)
        name = name or (f"shore-{len(held.stations):03d}" if is_station else default_name(craft))
        if not _NAME.fullmatch(name):
            raise WakemapError(f"{name!r} is no name for a craft; use letters, digits, '-' and '.'")
        if same := next((its for its in held.names if its.lower() == name.lower()), None):
            raise WakemapError(f"the fleet already has, or had, a craft named {same}")
        if len(held.names) >= MOST_IDS:
            raise WakemapError(
                f"a fleet can have {MOST_IDS:,} craft, counting those it has retired"
            )
        self._refuse_excluded(name)
        held.names.append(name)
        held.hosts.append(None)
        held.with_mailbox |= {name}
        held.stations = held.stations.union([craft] * is_station)
        self.move(craft, host)
        return craft

    def move(self, craft: int, host: str | None) -> None:
        refuse_link_local(host or "")
        if host is not None and not is_host(host):
            raise WakemapError(f"{host!r} is not a host name or an IP address; leave out any port")
        self._refuse_excluded(host or "")
        self._held.hosts[craft] = host

    def _refuse_excluded(self, host: str) -> None:
        for name in self._refused_hosts():
            if certificates.is_within(host, name):
                raise WakemapError(
                    f"ca.pem refuses {host}, since a retired craft was named {name}; choose another"
                )

    def add(self, name: str | None, host: str | None, is_station: bool = False) -> int:
        silent = sorted(self.silent.intersection(serving := self.crafts()))
        if self._held.may_be_old and silent and len(serving) > FEWEST_CRAFT:  # Or none can retire.
            raise WakemapError(
                f"{self.folder} may be a restored copy, and half the fleet or more is out of reach"
                f" ({self._held.names[silent[0]]} for one). They may know of a craft with the next"
                " id. Reach them or retire them first"
            )
        self._held.founders = self._held.founders or len(self._held.names)
        craft = self._enrol(name, host, is_station)
        self._held.nonces[self._held.names[craft]] = secrets.randbits(32)
        if host:
            self._held.added_hosts[self._held.names[craft]] = host
        self._held.changed()
        return craft

    def retire(self, craft: int) -> None:
        if craft in self._held.retired:
            return
        if len({*self.crafts()} - {craft}) < FEWEST_CRAFT:
            raise WakemapError(f"a fleet needs {FEWEST_CRAFT} craft to save; add another first")
        self._held.retired.append(craft)
        self._held.handing_over |= {craft} - self._held.stations  # A station holds nothing alone.
        self._held.changed()

    def has_left_in_good_order(self, craft: int) -> bool:
        held = self._held
        return (
            craft in held.retired and craft not in held.handing_over | held.stolen | held.stations
        )

    def is_known_as_stolen(self, craft: int) -> bool:
        return craft in self._held.stolen - self._held.presumed

    def old_address(self, craft: int) -> tuple[list[str], bytes]:
        """A retired craft's API, if it had a host, and a `ca.pem` that does not refuse it."""
        held, host = self._held, self._held.hosts[craft]
        ca = certificates.for_programs(held.fleet, held.tls_key, {}, [self.name(craft)])
        ca += certificates.of_others(held.fleet, self.ca)
        return [api_at(host)] if host else [], ca

    def shut_out(self, crafts: Set[int], have_handed_over: bool = False) -> None:
        """No craft takes anything more from these retired ones."""
        self._held.presumed -= crafts
        stolen = self._held.stolen.union(() if have_handed_over else crafts)
        if self._held.handing_over & crafts or stolen != self._held.stolen:
            self._held.stolen = stolen
            self._held.handing_over -= crafts
            self._held.changed()

    def next_generation(self) -> int:
        return self.roster().next_generation(time.time())

    def discard(self, crafts: Set[int], generation: int = 0) -> None:
        """One command gives all its craft the same generation."""
        generation = generation or self.next_generation()
        self._held.discards |= dict.fromkeys(map(self.name, crafts), generation)
        self._held.changed()

    def confirm(self, craft: int, confirmation: Confirmation) -> None:
        self._held.confirmations[self.name(craft)] = confirmation
        self._held.changed()

    def held_back(self) -> list[str]:
        """The craft whose discards release 0.8.0 has held back, if no other has followed."""
        held = self._held
        return [name for name, its in held.withheld.items() if its[0] > held.discards.get(name, 0)]

    def name_pattern(self, pattern: str, name: str | None) -> None:
        """None takes its name away."""
        self._take_labels(naming.named(self.roster(), pattern, name))

    def set_places(self, geojson: dict[str, Any]) -> None:
        self._take_labels(places.replaced(self.roster(), geojson, self.area))

    def _take_labels(self, named: Roster) -> None:
        self._held.take_labels(named)
        self.has_named = True
        if named.format < labels.FORMAT:
            self._held.changed()

    def set_format(self, fleets_format: int) -> None:
        if (old := self.roster()).format < labels.FORMAT <= fleets_format:
            self._held.take_labels(Roster(0, (), values=rivals.converted(old, prevails=True)))
        self._held.fleets_format = fleets_format
        self._held.changed()

    def set_coastline(self, geojson: bytes) -> bool:
        """Whether that changes it."""
        before, self._held.packed_coastline = self._held.packed_coastline, zlib.compress(geojson)
        return before != self._held.packed_coastline

    def _is_stand_in(self, api: str) -> bool:
        """By any name for this machine."""
        given, trial = urlsplit(api), map(urlsplit, self.stand_ins())
        return any((its.scheme, its.port) == (given.scheme, given.port) for its in trial)

    def refuse_trial(self, command: str) -> None:
        """For a change that cannot be undone."""
        if any(map(self._is_stand_in, self.reached)):
            raise WakemapError(
                f"nothing is changed: the craft that `wakemap up` runs share {self.folder} with"
                f" those at the hosts, so `{command}` would reach those too. Leave out --api to"
                " change both, or try it on a fleet of its own: wakemap up trial --craft 4"
            )

    def add_key(self, kind: str) -> None:
        api_keys.add(self._held, kind, self.clocks_ahead_s)

    def drop_old_keys(self, kind: str) -> None:
        api_keys.drop_old(self._held, kind)

    def add_operator(self, name: str) -> None:
        before = self.roster()
        operators.add(self._held, name)
        if self.roster() != before:
            self._held.changed()

    def revoke_operator(self, name: str) -> None:
        operators.revoke(self._held, name)

    def revoke_unnamed_keys(self) -> None:
        if self._hears_most():
            api_keys.revoke_unnamed(self._held)

    def save(self) -> None:
        """The change takes effect with the first file. The others follow from it."""
        unpacked = [craft for craft in self._as_copied if any(self.data_folder(craft).glob("*"))]
        if self.clocks_ahead_s or unpacked != self._as_copied:  # Else it may never have run.
            self._held.copied_data = self._held.copied_data.union(map(self.name, unpacked))
        with stamps.renewing(self.folder, self._held):
            write_json(self.folder / FLEET_FILE, self._held)
        self._as_copied = []
        self._write_derived()
