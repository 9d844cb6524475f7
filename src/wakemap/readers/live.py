"""A live source: a UDP port, a TCP connection to a receiver, a serial port or a pipe."""

import asyncio
import errno
import re
import secrets
import socket
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from ipaddress import ip_address, ip_network
from itertools import product
from typing import Any
from urllib.parse import urlsplit

import psutil

from wakemap.readers import _locks, broadcasts, nmea, ports
from wakemap.readers.live_motion import LiveMotion
from wakemap.readers.live_table import LiveTable
from wakemap.readers.options import FileOptions
from wakemap.readers.own import Position
from wakemap.readers.piped import Piped, context, resumed
from wakemap.readers.radar import Row
from wakemap.readers.reports import Skipped, SourceError, track_number
from wakemap.readers.streams import MAX_SENDERS, Streams

DEFAULT_PORT = 10110
SENT_BY_ANOTHER = "radar target that another feed sends"
_SILENCE_S = 120.0
"""A TCP source that says nothing for this long is dialled again."""
_RUNS_S = 10.0
_TWICE = "sends that to the same craft, and its rows would count twice"
_SHARED = (
    "Another program listens on port {}, so only broadcasts are read. If the sensor sends to this "
    "machine alone, have it send to another port too."
)
_TAKEN = (
    "another program listens there, and only one would get the datagrams. Have the sensor send to "
    "another port too, or name the broadcast address or group that it sends to"
)
_GPSD_WATCH = b'?WATCH={"enable":true,"nmea":true};\n'
_GPSD_NOTE = "This is gpsd, which drops TTM and tag blocks: a radar needs a feed of its own."


def is_live(source: str) -> bool:
    """A pipe may be either."""
    return _is_url(source) or ports.is_serial(source)


def _is_url(source: str) -> bool:
    return source.lower().startswith(("udp://", "tcp://"))


class LiveSource(asyncio.DatagramProtocol):
    """Decodes what arrives, and holds the reports until they are taken, unless `on_rows` is set."""

    def __init__(
        self,
        url: str,
        options: FileOptions,
        senders: Sequence[str],
        joined: bool,
        piped: Piped | None = None,
        quiet_s: float = 50.0,
        look_up_s: float = 2.0,
    ) -> None:
        """`senders` may send by UDP, besides this machine. If `joined`, all are on one craft.
        Their names are looked up every `look_up_s`. A silence is named after `quiet_s`."""
        self._quiet_s, self._look_up_s = quiet_s, look_up_s
        try:
            parts = urlsplit(url if _is_url(url) else "")
            self._host, self._port = parts.hostname, parts.port or DEFAULT_PORT
        except ValueError as error:
            raise SourceError(f"{url}: {error}. Write udp://HOST:PORT or tcp://HOST:PORT") from None
        self._udp = parts.scheme == "udp"
        if parts.scheme == "tcp" and not self._host:
            raise SourceError(f"{url} names no receiver: write tcp://HOST:PORT")
        self.url = url
        self.skipped = Skipped()
        self.trouble = ""
        self._leaves_radar = False
        """Whether another feed sends its radar's targets."""
        self.on_rows: Callable[[list[Row]], None] | None = None
        self.sender = ""
        """The host whose rows `on_rows` was last given."""
        self.is_pipe, self.piped = ports.is_pipe(url), piped
        self.has_room: Callable[[], bool] = lambda: True
        """Without room for its rows, a pipe is not read, and so holds its writer back."""
        self._stopped = self._takes_old = False
        self._waiting = self._spooled(piped) if piped else iter(())
        self.on_end: Callable[[], None] = lambda: None
        """Called when a pipe ends, or a port or pipe proves unreadable: `receiving` then raises."""
        self._began_s = self._reported_s = time.monotonic()
        self._skipped_before: Counter[str] = Counter()
        """As of the last report."""
        self._held: dict[tuple[str, str], tuple[socket.socket, tuple[str, ...]]] = {}
        self._unlock, self._radars = ExitStack(), set[str]()
        self._addresses: set[str] = set()
        """Those that it listens on, or its receiver's."""
        self._apis: list[str] = []
        self._key = self.fleet = ""
        """Both tell fleets apart. The key may be rotated, and the id not known yet."""
        self._alias = secrets.token_hex()
        """Stands for its fleet until that is known."""
        self.rivals: list[int] = []
        """Until then: the fleets or aliases of the other feeds that took the last targets."""
        self.options = options
        self.is_joined = joined
        self._named = {name: _networks(name) for name in senders}
        self._own = _own_addresses()
        table = LiveTable(options.table, self.skipped) if self.is_pipe else None
        self._streams = Streams(url, options, self.skipped, table)
        self._rows: list[Row] = []
        self._error: BaseException | None = None

    @property
    def motion(self) -> LiveMotion:
        return self._streams.motion

    @property
    def fixes(self) -> dict[str, tuple[float, Position]]:
        return self._streams.fixes

    def skips_radar(self, host: str) -> bool:
        return self._streams.skips_radar(host)

    @property
    def slack_s(self) -> tuple[float, float]:
        return self._streams.slack_s

    def take_old_reports(self) -> None:
        self._takes_old = True
        self._streams.take_old_reports()

    @property
    def has_heard(self) -> bool:
        return self._streams.heard_s >= self._began_s

    @property
    def heard_s(self) -> float:
        """When the last line came, or else the start."""
        return max(self._streams.heard_s, self._began_s)

    @property
    def radar_runs(self) -> bool | None:
        """Whether a radar or a tracker shows that it runs. None if its targets are skipped."""
        if self._leaves_radar or self.motion.targets.is_wrong or self._streams.skips_radars:
            return None
        return time.monotonic() - self._streams.radar_s < _RUNS_S

    @property
    def silence(self) -> str:
        """Why no report has come for a while, if none has."""
        if (now := time.monotonic()) - self._reported_s < self._quiet_s:
            return ""
        skipped = self.skipped.counts - self._skipped_before
        cause = f"it gives only: {skipped.most_common(1)[0][0]}" if skipped else "it is silent"
        if not skipped and now - self._streams.framed_s < _RUNS_S:
            cause = "it sends MAVLink, but no AIS_VESSEL"
        elif not skipped and now - self._streams.heard_s < _RUNS_S:
            cause = "it runs, but gives no vessel"
        if ports.is_serial(self.url) and skipped[nmea.DAMAGED] > skipped.total() / 2:
            cause += f". Is --baud {self.options.baud} right?"
        return f"no report from {self.url} for {now - self._reported_s:.0f} s; {cause}"

    def take(self) -> list[Row]:
        self._own = _own_addresses() if self._udp else self._own
        self._streams.warn_of_senders()
        rows, self._rows = self._rows, []
        return sorted(rows, key=lambda row: row[0])

    def take_positions(self) -> list[Position]:
        """The craft's own, on the clock of the rows."""
        return self._streams.take_positions()

    def detach(self) -> None:
        """Until a recorder takes its rows, it holds them, and reads no pipe."""
        self.on_rows, self.has_room = None, lambda: False

    def stop(self) -> None:
        """Gives the rows of all that it has read, and no more. A pipe keeps the rest."""
        for data in self._waiting if self.on_rows else ():
            self._receive(data)
        self._stopped = True

    @asynccontextmanager
    async def receiving(self, apis: Sequence[str], key: str = "") -> AsyncIterator[None]:
        """`apis` are the craft that the rows go to, if any."""
        loop, self._key = asyncio.get_running_loop(), key
        crafts = [urlsplit(api) for api in apis]
        self._apis = sorted(
            f"{min(self._resolve(c.hostname))} {c.netloc.rpartition(':')[2]}" for c in crafts
        )
        with ExitStack() as stack:
            stack.enter_context(self._unlock)
            if self._udp:
                udp = self._listen(stack)
                transport, _ = await loop.create_datagram_endpoint(lambda: self, sock=udp)
                stack.callback(transport.close)
                if _locks.ANY in self._addresses and udp.getsockname()[0] == broadcasts.EVERYONE:
                    await (subnets := broadcasts.Subnets(self._port, self, stack)).listen()
                    self._start(subnets.follow(), stack)
            elif _is_url(self.url):
                self._claim(self._resolve(self._host))
                self._start(self._dial(), stack)
            elif self.piped or not self.is_pipe:  # Or its pipe has yet to give a row.
                self._start(self._read(), stack)
            yield
        if self._error:
            raise self._error

    def _resolve(self, host: str | None) -> set[str]:
        """However it is spelled. A name that is not known yet stands for itself."""
        try:
            found = {str(place[4][0]) for place in socket.getaddrinfo(host, None)}
        except (OSError, UnicodeError):
            return {str(host)}
        return {"here" if one in self._own else one for one in found}

    def _claim(self, addresses: set[str]) -> None:
        self._addresses |= addresses
        if self._apis and not self._alone(self._apis):
            raise SourceError(f"{self.url}: another `wakemap feed` {_TWICE}; stop it first")

    def _alone(self, purpose: object, *scope: str) -> bool:
        """Whether no other feed of this machine has this source for that purpose."""
        for name in self._names(purpose):
            if name in self._held and self._held[name][1] != scope:
                self._held.pop(name)[0].close()
            if name not in self._held:
                if not (lock := _locks.take(*name, *scope)):
                    return False
                self._held[name] = self._unlock.enter_context(lock), scope
        return True

    def _names(self, purpose: object) -> list[tuple[str, str]]:
        return list(product([str((self._udp, self._port, purpose))], sorted(self._addresses)))

    def meet(self, fleet: str) -> frozenset[int]:
        """Returns the aliases of the feeds that met it first, and so send what both have taken."""
        self.fleet, self.rivals, earlier = fleet, [], _locks.holders(fleet, _locks.ANY)
        if lock := _locks.take(fleet, self._alias):
            self._unlock.enter_context(lock)
        return frozenset(map(int, earlier))

    def _has_radar(self, sender: str) -> bool:
        """Whether no other feed of this machine sends that host's targets to this fleet. One that
        has never met its fleet takes them, and notes who else does."""
        if sender not in self._radars and len(self._radars) < MAX_SENDERS:  # Each takes sockets.
            self._radars.add(sender)
        sender *= sender in self._radars
        if not self.fleet:
            held = (_locks.holders(*name, _locks.ANY) for name in self._names([sender]))
            holders = {int(scope) for scopes in held for scope in scopes if scope != _locks.ANY}
            self.rivals = sorted(holders - {track_number(self._alias)})
        return self._alone((self._key, sender)) and self._alone([sender], self.fleet or self._alias)

    def _listen(self, stack: ExitStack) -> socket.socket:
        try:
            place = socket.getaddrinfo(self._host or "0.0.0.0", self._port, type=socket.SOCK_DGRAM)
            family, *_, address = min(place)
            host = ip_address(address[0])
            self._addresses = {_locks.ANY if host.is_unspecified else str(host)}
            if self._is_own(str(host)) and not self._alone("unicast"):  # The last to bind gets it.
                harm = "listens there, and would lose its rows"
                raise SourceError(f"{self.url}: another `wakemap feed` {harm}; stop it first")
            for name, networks in self._named.items():
                if host.version == 4 and all(network.version == 6 for network in networks):
                    raise SourceError(
                        f"{self.url} is IPv4; for {name}, use udp://[::]:{self._port}"
                    )
            self._claim(self._addresses)
            udp = stack.enter_context(socket.socket(family, socket.SOCK_DGRAM))
            # Only a group's or a broadcast's datagrams go to all who listen.
            is_shared = not self._is_own(str(host))
            if address[0] == "0.0.0.0" and broadcasts.are_heard(self._port):
                is_shared, address = True, (broadcasts.EVERYONE, self._port)
                self.skipped.notes["shared"] = _SHARED.format(self._port)
            udp.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, is_shared)
            udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, broadcasts.BUFFER_BYTES)
            udp.bind(address)
            if host.is_multicast:
                self._start(self._stay_in(host, family), stack)
        except (OSError, UnicodeError) as error:
            why = _TAKEN if getattr(error, "errno", 0) == errno.EADDRINUSE else error
            raise SourceError(f"cannot listen on {self.url}: {why}") from error
        self._start(self._follow_senders(), stack)
        return udp

    def _start(self, work: Coroutine[Any, Any, None], stack: ExitStack) -> None:
        """If it fails, the feed ends, and does not go on deaf."""

        def on_done(task: asyncio.Task[None]) -> None:
            if not task.cancelled() and (error := task.exception()):
                self._error = error
                self.on_end()

        (task := asyncio.create_task(work)).add_done_callback(on_done)
        stack.callback(task.cancel)

    async def _follow_senders(self) -> None:
        """A name that cannot be looked up for now keeps its addresses."""
        while self._named:
            await asyncio.sleep(self._look_up_s)
            for name in self._named:
                with suppress(SourceError):
                    self._named[name] = await asyncio.to_thread(_networks, name)

    async def _stay_in(self, group: Any, family: int) -> None:
        """A membership ends with its interface, so it is taken anew, on that of the group's route.
        That of one socket serves all."""
        join = (socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP)
        join = join if group.version == 4 else (socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP)
        while True:
            try:
                with socket.socket(family, socket.SOCK_DGRAM) as member:
                    member.setsockopt(*join, group.packed + bytes(4))
                    # The next joins before this leaves, so that nothing is missed.
                    asyncio.get_running_loop().call_later(1.5, member.dup().close)
                self.trouble = ""
            except OSError as error:
                hint = " (a multicast group needs a route)" * (error.errno == errno.ENODEV)
                self.trouble = f"{self.url}: {error}{hint}"
            await asyncio.sleep(1)

    def _is_own(self, host: str) -> bool:
        return host in self._own or ip_address(host).is_loopback

    def datagram_received(self, data: bytes, addr: tuple[Any, ...]) -> None:
        host = addr[0].removeprefix("::ffff:")
        if self._is_own(host) or any(
            ip_address(host) in n for its in self._named.values() for n in its
        ):
            self._receive(data, host, addr)
        else:
            self.skipped.add("datagram from a sender that is not named", host)
            note = f"Ignoring {host}, which is not this machine. To take its rows: --sender {host}"
            self.skipped.notes.setdefault("stranger", note)

    async def _dial(self) -> None:
        while True:
            try:
                async with asyncio.timeout(10):
                    reader, writer = await asyncio.open_connection(self._host, self._port)
                with closing(writer):
                    self._claim(
                        self._resolve((writer.get_extra_info("peername") or [self._host])[0])
                    )
                    self.trouble = ""
                    while data := await asyncio.wait_for(reader.read(1 << 14), _SILENCE_S):
                        if re.match(rb'\{"class": ?"VERSION"', data):
                            writer.write(_GPSD_WATCH)
                            self.skipped.notes["gpsd"] = _GPSD_NOTE
                        self._receive(data)
                        await asyncio.sleep(0)
                self.trouble = f"{self.url} hung up; dialling again"
            except SourceError as error:
                self.trouble = str(error)
            except (OSError, UnicodeError) as error:
                self.trouble = f"{self.url}: {str(error) or 'silent'}; dialling again"
            self._receive(b"\n")
            await asyncio.sleep(1)

    async def _read(self) -> None:
        try:
            await (self._read_pipe(self.piped) if self.piped else self._read_serial())
        except SourceError as error:
            self._error = error
        except OSError as error:
            self._error = SourceError(f"{self.url}: {error.strerror}")
        finally:
            self.on_end()

    async def _read_serial(self) -> None:
        while True:
            try:
                with ports.serial(self.url, self.options.baud) as port:
                    self.trouble = ""
                    async for data in ports.read(port):
                        self._receive(data)
                why = "it is gone"
            except BlockingIOError:
                why = "another program took what it had"
                self.skipped.notes["port"] = f"Another program reads {self.url}, so rows are lost."
            except ports.Busy as error:
                why = str(error)
            except PermissionError:
                why = "this user may not read it; join its group, often dialout"
            except OSError as error:
                why = str(error.strerror)
            self.trouble = f"{self.url}: {why}; opening it again"
            self._receive(b"\n")
            await asyncio.sleep(1)

    def _spooled(self, piped: Piped) -> Iterator[bytes]:
        for spool in piped.spools:
            self._streams = resumed(
                self.url, self.options, self.skipped, *context(spool, spool.decoded)
            )
            if self._takes_old:
                self._streams.take_old_reports()
            yield from piped.waiting(spool)

    async def _read_pipe(self, piped: Piped) -> None:
        await self._until_wanted()
        for data in self._waiting:
            self._receive(data)
            await self._until_wanted()
        async for data in ports.read(piped.pipe.descriptor, self._until_wanted, piped.take):
            self._receive(data)
        piped.end_line(self._receive)

    async def _until_wanted(self) -> None:
        await asyncio.sleep(0)
        while self._stopped or not self.has_room():
            await asyncio.sleep(0.1)

    def _receive(self, data: bytes, sender: str = "", origin: Any = None) -> bool:
        """Whether that gave any rows."""
        if self._stopped:
            return False
        self.sender = sender
        rows = self._streams.rows("" if self.is_joined else sender, origin, data, self._udp)
        # Feeds share AIS out by water, but two would both send a radar's targets.
        if (targets := sum(not row[6] for row in rows)) and self._key:
            self._leaves_radar = not self._has_radar(sender)
        if targets and self._leaves_radar:
            self.skipped.add(SENT_BY_ANOTHER, count=targets)
            self.skipped.notes["radar twice"] = "Another `wakemap feed` sends this radar's targets."
            rows = [row for row in rows if row[6]]
        if rows:
            self._reported_s, self._skipped_before = time.monotonic(), self.skipped.counts.copy()
        (self.on_rows or self._rows.extend)(rows)
        return bool(rows)


def _own_addresses() -> set[str]:
    listed = (one.address for many in psutil.net_if_addrs().values() for one in many)
    return {"0.0.0.0", "::", *(address.partition("%")[0] for address in listed)}


def _networks(name: str) -> list[Any]:
    with suppress(ValueError):
        return [ip_network(name, strict=False)]
    try:
        return [ip_network(found[4][0]) for found in socket.getaddrinfo(name, None)]
    except (OSError, UnicodeError) as error:
        raise SourceError(f"--sender {name} is no address, network or known host") from error
