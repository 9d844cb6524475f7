"""Starts one craft from its bundle, and stops it on a signal."""

import asyncio
import gc
import logging
import os
import signal
import socket
import ssl
import sys
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from random import Random

import uvloop
from aiohttp import web

from wakemap import model
from wakemap.credentials import API_CERTIFICATE_FILE, API_PORT, Bundle
from wakemap.errors import WakemapError
from wakemap.history import Grid, Recorder
from wakemap.history.past import Past
from wakemap.node import newcomers
from wakemap.node.api.backups import Backups
from wakemap.node.api.events import EventCalls
from wakemap.node.api.metrics import Metrics
from wakemap.node.api.past import PastCalls
from wakemap.node.api.questions import Questions
from wakemap.node.api.reads import Reads
from wakemap.node.api.rosters import Rosters
from wakemap.node.api.routes import application
from wakemap.node.api.server import listen, serving
from wakemap.node.api.water import WaterCalls
from wakemap.node.api.writes import Writes
from wakemap.node.driver import Driver
from wakemap.node.health import Monitor
from wakemap.node.host import kernel, memory
from wakemap.node.land import Land
from wakemap.node.links import addresses
from wakemap.node.links.direct import Direct
from wakemap.node.links.radio import Radio
from wakemap.node.links.rationing import Rationing
from wakemap.node.past.event_log import EventLog
from wakemap.node.past.gathering import Gathering
from wakemap.node.past.holdings import Holdings
from wakemap.node.past.keeping import Keeping
from wakemap.node.past.noticing import Noticing
from wakemap.node.past.relaying import Relaying
from wakemap.node.past.station import Station
from wakemap.node.past.stock import Stock
from wakemap.node.reading.admission import Admission
from wakemap.node.reading.downloads import Downloads
from wakemap.node.reading.held import HeldMaps
from wakemap.node.reading.recall import Recall
from wakemap.node.reading.tokens import Tokens
from wakemap.node.reading.views import Views
from wakemap.node.reading.water import Listeners
from wakemap.node.revocations import Revocations
from wakemap.node.storage.place import PlacedStore
from wakemap.node.writing.adoption import Adoption
from wakemap.node.writing.budget import FLEET_BYTES_PER_KBIT, Budget
from wakemap.node.writing.generations import Generations, Hearing
from wakemap.node.writing.learners import Learners
from wakemap.release import Release
from wakemap.replication import Face, Settings, SignedRoster, duty_slowness

_REPORT_EVERY_S = 2.0

_MAY_HAVE_FORGOTTEN = (
    "it may have forgotten a discard, so it takes no batches until two craft that remember have"
    " answered. If none does, run `wakemap keys DIR`"
)

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Options:
    bundle: Path
    data: Path
    api: str | None
    peer: str | None
    advertise: str | None
    seeds: tuple[str, ...]
    radio: str | None
    radio_kbit: float
    duty: float | None
    """In per cent."""
    raw_frames: bool
    machine: str | None
    tls: Path | None
    coastline: Path | None
    max_rows: int
    pattern_metrics: bool
    release: Release

    @property
    def duty_share(self) -> float | None:
        return self.duty and self.duty / 100


def run(options: Options) -> None:
    bundle = Bundle.load(options.bundle)
    bundle.check()
    options.release.check((first := bundle.open_roster(bundle.roster)).format)
    name = first.name(bundle.craft)
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {name} %(levelname)s %(message)s")
    # A save must not wait long for a thread that is fusing. But at a tenth of this, handing the
    # lock to and fro took a fifth of a slow craft's time.
    sys.setswitchinterval(0.001)
    try:
        with PlacedStore(options.data, f"{bundle.fleet}/{bundle.craft}") as store:
            again = uvloop.run(_serve(options, bundle, store))
    except* WakemapError as found:
        raise found.exceptions[0] from None
    if again:  # Only a boot gives an address. A restart is always safe.
        os.execv(sys.executable, [sys.executable, "-m", "wakemap", *sys.argv[1:]])


async def _listening(given: str | None, default: str, port: int) -> tuple[str, int]:
    address = given or addresses.join(default, port)
    return (await addresses.look_up(address))[0], addresses.split(address)[1]


def _default_hosts(bundle: Bundle) -> tuple[str, str]:
    """For the API, and for other craft, whose addresses may be of either family."""
    if bundle.host is None:
        return "127.0.0.1", "127.0.0.1"
    everywhere = "::" if socket.has_dualstack_ipv6() else "0.0.0.0"
    is_ipv4 = addresses.numeric(f"{bundle.host}:1") and ":" not in bundle.host
    return "0.0.0.0" if is_ipv4 else everywhere, everywhere


def _own_name(options: Options, bundle: Bundle, peer: tuple[str, int]) -> str:
    if options.advertise and addresses.split(options.advertise)[0] not in ("0.0.0.0", "::"):
        return options.advertise
    if not addresses.is_any(peer[0]):
        return options.peer or addresses.join(*peer)
    if bundle.host is None:
        raise WakemapError("say with --advertise HOST:PORT where other craft reach this one")
    return addresses.join(bundle.host, peer[1])


def _tls(options: Options, host: str) -> ssl.SSLContext | None:
    if options.tls is None and addresses.is_loopback(host):
        return None
    pem = options.tls or options.bundle / API_CERTIFICATE_FILE
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    if options.duty:
        context.num_tickets = 0  # They would be a third of each handshake's bytes.
    try:
        context.load_cert_chain(pem)
    except OSError as error:
        raise WakemapError(f"{pem} must hold a private key and its certificate: {error}") from error
    return context


class _Link:
    """The direct link, and the names that it depends on."""

    def __init__(
        self, bundle: Bundle, peer: tuple[str, int], own: str, names: addresses.Names
    ) -> None:
        self.names = names
        self._host = next(iter(names.own_hosts()), "127.0.0.1")
        self.address = addresses.join(self._host, addresses.split(own)[1])
        self.port = Direct(bundle, *peer, self._host)

    @classmethod
    async def open(cls, options: Options, bundle: Bundle, default_host: str) -> "_Link":
        peer = await _listening(options.peer, default_host, bundle.peer_port)
        own = _own_name(options, bundle, peer)
        by_host = addresses.is_any(peer[0]) and not options.advertise
        names = addresses.Names(own, (*options.seeds, *bundle.seeds), by_host)
        await names.look_up_all()
        return cls(bundle, peer, own, names)

    def has_moved(self) -> bool:
        if moved := self._host not in (hosts := self.names.own_hosts() or [self._host]):
            log.info("its address is now %s; starting again", hosts[0])
        return moved


def assemble(
    options: Options,
    bundle: Bundle,
    driver: Driver,
    store: PlacedStore,
    monitor: Monitor,
    new_roster: asyncio.Event,
    hearing: Hearing,
) -> web.Application:
    craft, records, tokens = driver.craft, driver.take_records(), Tokens(bundle.token_secret)
    land = Land(bundle.coastline, bundle.area)
    views = Views(craft, tokens, land, release=options.release.name, keep=driver.keep)
    bytes_s = FLEET_BYTES_PER_KBIT * options.radio_kbit / (1 + len(craft.others))
    bytes_s /= duty_slowness(options.duty_share)
    budget = Budget(bytes_s, craft.real_now, Random()) if options.radio else None
    adoption = Adoption(craft, views)
    grid = Grid(bundle.area, craft.roster.time_zone or "UTC")
    recorder = Recorder(grid, records, driver.write, craft, is_coarse=bool(options.radio))
    learners = Learners(craft, records, driver.write, adoption, budget, views.publish, recorder)
    driver.with_ids = adoption.with_ids
    generations = Generations(craft, model.generation, kernel.uptime, hearing)

    def on_roster() -> None:
        generations.note()
        new_roster.set()

    water, recall = Listeners(craft, views, tokens), Recall(driver, views)
    admission, held = Admission(driver, tokens, views), HeldMaps(views, recall)
    downloads = Downloads()
    reads = Reads(
        bundle.area, craft, monitor.loss_with, admission, views, recall, held, downloads, tokens
    )
    driver.on_advanced, driver.on_roster = views.on_advanced, on_roster
    driver.fold = lambda fold: (its := generations.judge(fold)) and learners.fold(*its)
    driver.on_kept = recall.on_kept
    monitor.receiver_silent_s = lambda: water.receiver_silent_s
    reads.sensing.follow()
    metered = bundle.area if options.pattern_metrics else None
    holdings = Holdings(driver, recorder, records, learners.restored)
    keeping, ask = Keeping(holdings, options.data), Questions(bundle.area, reads)
    stock = Stock(craft, keeping, past := Past(grid, keeping.archive, options.data), recall)
    gathering = Gathering(bundle, craft, keeping, stock)
    station = Station(craft, grid, keeping, past, stock, gathering)
    relaying = Relaying(driver, keeping, gathering)
    logged = EventLog(options.data)
    events = EventCalls(craft, logged, Noticing(craft, station, reads.sensing, logged))
    return application(
        bundle,
        craft,
        options.coastline,
        writes=Writes(
            bundle, driver, monitor, tokens, learners, generations, water.turns, options.max_rows
        ),
        reads=reads,
        ask=ask,
        rosters=Rosters(bundle, driver, generations, options.bundle / API_CERTIFICATE_FILE),
        water=WaterCalls(water, lambda: tokens.generation_text(generations.known())),
        metrics=Metrics(driver, monitor, views, water, learners, reads.sensing, events, metered),
        events=events,
        backups=Backups(bundle, driver, store, admission, options.data, station),
        past=PastCalls(
            bundle, craft, keeping, station, gathering, relaying, ask, (admission, views, recall)
        ),
    )


async def _serve(options: Options, bundle: Bundle, store: PlacedStore) -> bool:
    """Whether it ended because the craft's address has changed."""
    api_host, peer_host = _default_hosts(bundle)
    api = await _listening(options.api, api_host, API_PORT)
    kbit, duty = options.radio_kbit, options.duty_share
    radio = None
    if options.radio is not None:
        radio = Radio(bundle, options.radio, kbit, duty, options.raw_frames)
    linked = not radio or options.advertise or options.seeds
    link = await _Link.open(options, bundle, peer_host) if linked else None
    if link and radio and duty:
        link.port.is_behind_duty = radio.leads_to
    address, seeds = (link.address, link.names.seeds) if link else ("", [])
    # Each radio has one craft, and cards that were cloned have one host name.
    machine = options.machine or socket.gethostname() + f"/{bundle.craft}" * bool(radio)
    confined = not (options.machine or radio) and addresses.is_loopback(addresses.split(address)[0])
    revocations = Revocations(bundle)
    revocations.heed_mark(options.data)
    settings = Settings(
        bundle.craft,
        address,
        zlib.crc32(machine.encode()),
        revocations.with_bundle(),
        seeds,
        bool(radio),
        bool(link),
        confined,
        None if options.machine else kernel.BOOT,
        copied=store.is_copy,
        may_have_forgotten=revocations.may_have_forgotten,
        listed=revocations.listed,
        newest_format=options.release.format,
        radio_kbit=kbit,
        duty=duty,
        frame_overhead_bytes=radio.frame_overhead_bytes if radio else 0,
    )
    tls = _tls(options, api[0])
    driver = Driver(bundle, settings, link.port if link else None, radio, store, options.release)
    options.release.check_writes(driver.craft.roster.format)
    new_roster = asyncio.Event()

    def held() -> SignedRoster:
        revocations.may_have_forgotten = driver.craft.may_have_forgotten
        return driver.craft.signed_roster

    driver.keep_revocations = lambda: revocations.keep_aside(held)

    def troubles() -> list[str]:
        of_link = link.names.troubles(link.port.trouble) if link else []
        return [radio.trouble(), *of_link] if radio else of_link

    scheme, named = ("https", bundle.host or api[0]) if tls else ("http", api[0])
    monitor = Monitor(driver, f"{scheme}://{addresses.join(named, api[1])}", settings.duty)
    app = assemble(options, bundle, driver, store, monitor, new_roster, revocations.hearing)
    stop, loop = asyncio.Event(), asyncio.get_running_loop()
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stop.set)
    # The kernel also sends this to a paused craft when the shell that started it exits.
    loop.add_signal_handler(signal.SIGHUP, log.info, "ignoring SIGHUP; SIGTERM stops a craft")
    listener, url = listen(*api), f"{scheme}://{addresses.join(*api)}"
    ways = [f"at {address} (UDP)"] * bool(link) + [f"by radio on {options.radio}"] * bool(radio)
    log.info("serving %s; other craft reach it %s", url, " and ".join(ways))
    if driver.craft.may_have_forgotten and not driver.craft.is_station:
        log.info(_MAY_HAVE_FORGOTTEN)
    has_spare_duty = driver.craft.has_spare_duty
    relayed = Rationing(radio, kbit, duty, has_spare_duty).admit if radio and duty else None
    gc.freeze()
    memory.keep_for_reuse()
    async with asyncio.TaskGroup() as group:
        chores = [driver.run(), driver.checkpoint_regularly(), monitor.run()]
        chores += [driver.watch_the_disk(), newcomers.keep_identity(driver, bundle)]
        chores.append(revocations.follow(held, new_roster))
        ends = [group.create_task(end) for end in (stop.wait(), _report(driver, link, troubles))]
        if link:
            chores.append(link.names.follow(lambda: not driver.why_alone))
            chores.append(newcomers.seek(driver, bundle))
        tasks = [*ends, *map(group.create_task, chores)]
        async with serving(app, listener, tls, relayed):
            await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
        await driver.write_checkpoint()
        for task in tasks:
            task.cancel()
    log.info("stopped")
    return not stop.is_set()


async def _report(driver: Driver, link: _Link | None, troubles: Callable[[], list[str]]) -> None:
    """Logs the craft's state when it changes. Returns when its address does."""
    said = ""
    while not (link and link.has_moved()):
        await asyncio.sleep(_REPORT_EVERY_S)
        least, words = (1, "no") if driver.craft.is_station else (2, "fewer than two")
        alone = driver.craft.in_reach < least and not driver.craft.retired
        causes = [f". It reaches {words} craft", *troubles()] if alone else []
        driver.why_alone = " | ".join(causes)
        if (state := _state(driver.craft)) and state + driver.why_alone != said:
            log.info("%s", said := state + driver.why_alone)


def _state(craft: Face) -> str | None:
    if craft.retired:
        return "retired"
    if craft.ready:
        silent = [craft.roster.name(other) for other in sorted(craft.silent())]
        return f"answering reads; unreachable: {_some(silent)}"
    waiting_for = craft.waiting_for()  # With none, it is ready at its next tick.
    return f"catching up; waiting for: {_some(waiting_for)}" if waiting_for else None


def _some(names: list[str]) -> str:
    return ", ".join(names[:5] or ["none"]) + (f" and {len(names) - 5} more" if names[5:] else "")
