"""Starts one craft from its bundle, and stops it on a signal."""

import asyncio
import gc
import ipaddress
import logging
import signal
import socket
import ssl
import sys
import zlib
from dataclasses import dataclass
from pathlib import Path

import uvloop

from wakemap.credentials import API_CERTIFICATE_FILE, API_PORT, PEER_PORT, Bundle
from wakemap.errors import WakemapError
from wakemap.node import addresses
from wakemap.node.api import application
from wakemap.node.driver import Driver
from wakemap.node.radio import Radio
from wakemap.node.server import listen, serving
from wakemap.node.store import Store
from wakemap.replication.craft import Craft, Settings

_REPORT_EVERY_S = 2.0

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Options:
    bundle: Path
    data: Path
    api: str | None
    peer: str | None
    advertise: str | None
    seeds: tuple[str, ...]
    machine: str | None
    position_m: tuple[float, float]
    tls: Path | None
    coastline: Path | None
    max_rows: int


def run(options: Options) -> None:
    bundle = Bundle.load(options.bundle)
    name = bundle.open_roster(bundle.roster).name(bundle.craft)
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {name} %(levelname)s %(message)s")
    sys.setswitchinterval(0.0005)  # A save must not wait long for a thread that is fusing.
    with Store(options.data, f"{bundle.fleet}/{bundle.craft}") as store:
        uvloop.run(_serve(options, bundle, store))


def _settings(options: Options, bundle: Bundle, peer: tuple[str, int]) -> Settings:
    seeds = []
    for seed in (*options.seeds, *bundle.seeds):
        addresses.split(seed)
        try:
            seeds.append(addresses.resolve(seed))
        except WakemapError as error:
            log.warning("leaving out a seed: %s", error)
    advertised = addresses.resolve(options.advertise) if options.advertise else peer
    if ipaddress.ip_address(advertised[0]).is_unspecified:
        host = bundle.host and addresses.own_host(bundle.host, seeds)
        if not host:
            raise WakemapError("say with --advertise HOST:PORT where other craft reach this one")
        advertised = host, peer[1]
    machine = zlib.crc32((options.machine or socket.gethostname()).encode())
    listed = [addresses.join(*seed) for seed in seeds]
    address = addresses.join(*advertised)
    return Settings(bundle.craft, address, machine, bundle.roster, listed, options.position_m)


def _tls(options: Options, host: str) -> ssl.SSLContext | None:
    if options.tls is None and ipaddress.ip_address(host).is_loopback:
        return None
    pem = options.tls or options.bundle / API_CERTIFICATE_FILE
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(pem)
    except OSError as error:
        raise WakemapError(f"{pem} must hold a private key and its certificate: {error}") from error
    return context


async def _serve(options: Options, bundle: Bundle, store: Store) -> None:
    default_host = "127.0.0.1" if bundle.host is None else "::" if ":" in bundle.host else "0.0.0.0"
    api = addresses.resolve(options.api or addresses.join(default_host, API_PORT))
    peer = addresses.resolve(options.peer or addresses.join(default_host, PEER_PORT))
    settings, tls = _settings(options, bundle, peer), _tls(options, api[0])
    driver = Driver(bundle, settings, Radio(bundle, *peer), store)
    app = application(bundle, driver, options.max_rows, options.coastline)
    stop, loop = asyncio.Event(), asyncio.get_running_loop()
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stop.set)
    # The kernel also sends this to a paused craft when the shell that started it exits.
    loop.add_signal_handler(signal.SIGHUP, log.info, "ignoring SIGHUP; SIGTERM stops a craft")
    listener, url = listen(*api), f"{'https' if tls else 'http'}://{addresses.join(*api)}"
    log.info("serving %s; other craft reach it at %s (UDP)", url, settings.address)
    gc.freeze()
    async with asyncio.TaskGroup() as group:
        chores = driver.run(), driver.checkpoint_regularly(), _report(driver.craft)
        tasks = list(map(group.create_task, chores))
        async with serving(app, listener, tls):
            await stop.wait()
        await driver.write_checkpoint()
        for task in tasks:
            task.cancel()
    log.info("stopped")


async def _report(craft: Craft) -> None:
    """Logs the craft's state when it changes."""
    said = ""
    while True:
        await asyncio.sleep(_REPORT_EVERY_S)
        members = craft.members
        if craft.retired:
            state = "retired"
        elif craft.ready:
            silent = [members.roster.name(craft) for craft in sorted(members.silent())]
            state = f"answering reads; unreachable: {_some(silent)}"
        elif waiting_for := craft.waiting_for():
            state = f"catching up; waiting for: {_some(waiting_for)}"
        else:
            continue  # It is ready at its next tick.
        if state != said:
            log.info("%s", said := state)


def _some(names: list[str]) -> str:
    return ", ".join(names[:5] or ["none"]) + (f" and {len(names) - 5} more" if names[5:] else "")
