"""Sensors and operators that speak plain HTTP, as interface.md says, and note all that they see."""

import asyncio
import subprocess
from collections import defaultdict
from contextlib import asynccontextmanager, suppress
from functools import partial
from itertools import count
from math import inf
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from independent import traffic
from independent.bed import wakemap

_PATIENCE_S = 8
_OPEN_BATCHES = 12
_AIS_VESSELS = 10


class Clients:
    """`sensing` holds the craft whose sensors make fresh batches. Without `writing`, none is sent
    or retried. Maps are read at the `queried` craft, since a first fuse is dear."""

    def __init__(self, bed, record, http, random):
        self.bed, self.record, self.http, self.random = bed, record, http, random
        self.sensing, self.wrong, self.writing = set(), set(), asyncio.Event()
        self.open, self.in_flight = defaultdict(int), 0
        self.saved_at, self.period_s = defaultdict(float), 1
        self.owed = set()
        """The craft that get their next fresh batch, however many they have open."""
        self.queried = random.sample(sorted(bed.all), 4)
        self.tokens = []
        """The id and token of replies, oldest first."""
        self._free, self._answered = defaultdict(list), defaultdict(list)
        self._tasks = set()
        spots = random.sample(bed.traffic.places.tolist(), 2)
        self.paths = ["/v1/patterns", "/v1/patterns?period=all"]
        for x, y in spots:
            self.paths += [f"/v1/velocity?x={x}&y={y}", f"/v1/velocity?x={x}&y={y}&period=all"]

    def spawn(self, work):
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._ended)

    def _ended(self, task):
        self._tasks.discard(task)
        if not task.cancelled() and task.exception():
            self.record.note("trouble", what=f"the recorder failed: {task.exception()!r}")

    async def close(self):
        for task in (tasks := list(self._tasks)):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def begin(self):
        self.spawn(self._sense())
        for _ in range(4):
            self.spawn(self._roam())
        for craft in self.queried[:3]:
            self.spawn(self.watch(craft))

    def _headers(self, role):
        return {"Authorization": f"Bearer {self.bed.keys[role]}"}

    async def call(self, kind, craft, method, path, body=None, token="", wait_s=0, **fields):
        headers = self._headers("operator" if kind == "read" else "sensor")
        headers |= {"Content-Type": "application/json"} | (
            {"Wakemap-Token": token} if token else {}
        )
        sent, old = self.record.now(), self.bed.runs_old_release(craft)
        status, reply, retry_after = 0, {}, False
        with suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(wait_s or _PATIENCE_S):
                url = self.bed.api(craft) + path
                async with self.http.request(method, url, data=body, headers=headers) as response:
                    reply, status = msgspec.json.decode(await response.read()), response.status
                    retry_after = "Retry-After" in response.headers
        fields |= {"craft": craft, "sent": sent, "old_release": old, "retry_after": retry_after}
        entry = self.record.note(kind, path=path, status=status, reply=reply, **fields)
        if "token" in reply and self.random.random() < 0.1:
            self.tokens.append((entry["id"], reply["token"]))
        return entry

    # Sensors

    async def _sense(self):
        while True:
            due = self.record.now() + self.period_s
            batches = await asyncio.to_thread(self.bed.traffic.second) if self.sensing else {}
            for craft in self.sensing & self.bed.up & batches.keys():
                if self.open[craft] < _OPEN_BATCHES or craft in self.owed:
                    self.owed.discard(craft)
                    self.open[craft] += 1
                    self.spawn(self._deliver(craft, batches[craft]))
            await asyncio.sleep(due - self.record.now())

    async def _deliver(self, craft, columns):
        if wrong := craft in self.wrong:
            columns = traffic.reversed_by_a_wrong_sensor(columns)
        await asyncio.sleep(self.period_s * craft / len(self.bed.all))
        columns = {name: column.tolist() for name, column in columns.items()}
        batch, body = self.note_batch(craft, columns, wrong=wrong), msgspec.json.encode(columns)
        feed, number = await self._take_feed(craft)
        if self.random.random() < 0.02:
            spoilt = msgspec.json.encode(columns | {"vx": [*columns["vx"][:-1], 101]})
            await self.put(craft, None, feed, number, spoilt)
        while True:
            call, habit = (craft, batch, feed, number, body), self.random.random()
            if habit < 0.02:
                self.spawn(self.put(*call))
            put = await self.put(*call, wait_s=0.008 if habit > 0.98 else 0)
            if put["status"] in (200, 409):
                self._remember(call)
            if put["status"] == 409:  # Only an earlier release says so.
                feed, number = await self._take_feed(craft)
            elif put["status"] in (0, 429, 503):
                if put["reply"].get("state") == "pending" and number > 1:
                    self._free[craft].clear()  # Fresh batches go on a new feed.
                await asyncio.sleep(0.5 + self.open[craft] / 8)
            else:
                break
        self.open[craft] -= 1
        if put["status"] == 200:
            self.saved_at[craft] = put["at"]
            await self._after_save(put, call)

    def note_batch(self, craft, columns, **fields):
        sums = [len(columns["t"]), sum(columns["vx"]), sum(columns["vy"])]
        return self.record.note("batch", craft=craft, rows=sums[0], sums=sums, **fields)["id"]

    def _remember(self, call):
        """A few calls of every age, to repeat."""
        answered = self._answered[call[0]]
        answered.append(call)
        if len(answered) > 6:
            del answered[self.random.randrange(6)]

    async def _after_save(self, put, call):
        craft, _, feed, number, _ = call
        habit = self.random.random()
        if habit > 0.01:
            self._free[craft].append((feed, number + 1))
        if craft in self.queried and habit < 0.5:
            await self.read(craft, self.random.choice(self.paths))
        elif habit < 0.03:
            await self.read(craft)
        elif habit > 0.99:
            await self.read(
                self.random.choice(self.queried), after=[(put["id"], put["reply"]["token"])]
            )
        elif habit > 0.95:
            await self.put(*self.random.choice(self._answered[craft]))

    async def _may_write(self, craft):
        while not (self.writing.is_set() and craft in self.bed.up):
            await asyncio.sleep(0.25)

    async def _take_feed(self, craft):
        while not self._free[craft]:
            await self._may_write(craft)
            opened = await self.call("feed", craft, "POST", "/v1/feeds")
            if opened["status"] == 201:
                return opened["reply"]["feed"], 1
            await asyncio.sleep(0.5)
        return self._free[craft].pop()

    async def put(self, craft, batch, feed, number, body, wait_s=0):
        """Without a batch, the body is invalid."""
        await self._may_write(craft)
        path, fields = f"/v1/feeds/{feed}/batches/{number}", {"feed": feed, "number": number}
        self.in_flight += 1
        put = await self.call("put", craft, "PUT", path, body, "", wait_s, batch=batch, **fields)
        self.in_flight -= 1
        return put

    # Operators

    async def read(self, craft, path="/v1/status", after=(), body=None, **fields):
        token, ids = ",".join(token for _, token in after), [id for id, _ in after]
        method = "POST" if body else "GET"
        return await self.call("read", craft, method, path, body, token, after=ids, **fields)

    async def _roam(self):
        last = []
        while True:
            await asyncio.sleep(self.random.uniform(0.1, 0.5))
            if not self.bed.up:
                continue
            craft, path = self.random.choice(sorted(self.bed.up)), "/v1/status"
            if self.random.random() < 0.4:
                craft, path = self.random.choice(self.queried), self.random.choice(self.paths)
            old = self.random.sample(self.tokens, 1) if self.tokens else []
            after = self.random.choice([last, last, last + old, old, []])
            read = await self.read(craft, path, after)
            if read["status"] == 200:
                last = [(read["id"], read["reply"]["token"])]

    async def read_from_boot(self, craft):
        """A craft's first answer is the likeliest to be wrong."""
        while craft in self.bed.up and (await self.read(craft))["status"] != 200:
            await asyncio.sleep(0.1 + len(self.bed.all) / 300)

    async def hammer(self, craft, until):
        """Point queries with no pause, for which a craft lets its events wait."""
        while self.record.now() < until:
            if not (await self.read(craft, self.random.choice(self.paths[2:])))["status"]:
                await asyncio.sleep(0.2)

    async def watch(self, craft, only=()):
        query = f"?stream={','.join(only)}" if only else ""
        for attempt in count():
            url, old = f"{self.bed.api(craft)}/v1/watch{query}", self.bed.runs_old_release(craft)
            name = f"{craft}/{attempt}{query}"
            fields = {"craft": craft, "old_release": old, "watch": name, "only": only}
            with suppress(aiohttp.ClientError, TimeoutError):
                async with self.http.get(url, headers=self._headers("operator")) as response:
                    async for line in response.content:
                        if line.startswith(b"data: ") and line.endswith(b"\n"):
                            self.record.note("event", reply=msgspec.json.decode(line[6:]), **fields)
                            if self.random.random() < 0.02:
                                self.spawn(self.read(craft, self.random.choice(self.paths)))
            await asyncio.sleep(0.5)


@asynccontextmanager
async def hanging_up_on_rosters(clients):
    """An address for each craft that passes on a command's calls, but for the delivery."""

    async def relay(craft, request):
        body = await request.read()
        if body:
            request.protocol.force_close()
            return web.Response(status=502)
        names = "Authorization", "Content-Type", "Accept"
        headers = {name: request.headers[name] for name in names if name in request.headers}
        url = clients.bed.api(craft) + request.path_qs
        async with clients.http.request(request.method, url, data=body, headers=headers) as reply:
            body = await reply.read()
        return web.Response(body=body, status=reply.status, content_type=reply.content_type)

    runners = [await _serve(7600 + craft, partial(relay, craft)) for craft in clients.bed.up]
    yield [f"http://127.0.0.1:{7600 + craft}" for craft in clients.bed.up]
    for runner in runners:
        await runner.cleanup()


async def _serve(port, handler):
    app = web.Application(client_max_size=0)
    app.router.add_route("*", "/{path:.*}", handler)
    await (runner := web.AppRunner(app, shutdown_timeout=0.1)).setup()
    await web.TCPSite(runner, "127.0.0.1", port).start()
    return runner


def _unread_bytes():
    """At each UDP port that is open here."""
    rows = map(str.split, Path("/proc/self/net/udp").read_text().splitlines()[1:])
    return {int(row[1][-4:], 16): int(row[4][-8:], 16) for row in rows}


class SharedAis:
    """`wakemap feed` at some craft that all hear the same vessels. Each calls its craft through a
    relay, so that its batches are in the record too."""

    def __init__(self, clients, craft):
        self._clients, self.craft = clients, craft
        self._batches, self._feeds, self._runners, self._calls = {}, [], [], set()
        self._ports, self._listening = range(10110, 10110 + len(craft)), False
        self._said, self._put_at, self._unsaved = asyncio.Event(), -inf, set()

    async def start(self):
        for at, craft in enumerate(self.craft):
            self._runners.append(await _serve(7500 + at, partial(self._relay, craft)))
        await self.start_feeds()
        if self.craft:
            self._clients.spawn(self._broadcast())

    async def start_feeds(self):
        bed = self._clients.bed
        for at, port in enumerate(self._ports):
            words = [
                "feed",
                f"udp://127.0.0.1:{port}",
                "--api",
                f"http://127.0.0.1:{7500 + at}",
            ]
            words += [
                "--key-file",
                bed.folder / "sensor.key",
                "--state-dir",
                bed.folder / f"ais{at}",
            ]
            with open(bed.folder / "logs" / f"feed{at}.log", "ab") as log:
                self._feeds.append(subprocess.Popen(wakemap() + words, stdout=log, stderr=log))
        while len(self._calls) < len(self.craft) or set(self._ports) - _unread_bytes().keys():
            await asyncio.sleep(0.2)
        await asyncio.sleep(2)
        self._listening = True

    async def kill_feeds(self):
        """All at once, just after they have read a second's reports. The air is then silent."""
        self._said.clear()
        await self._said.wait()
        self._listening = False
        while any(map(_unread_bytes().get, self._ports)):
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.1)
        self._kill()
        self._clients.record.note("fault", what="kill feeds", craft=[])

    def has_backlog(self):
        return self._unsaved or self._clients.record.now() < self._put_at + 3

    def _kill(self):
        while self._feeds:
            (feed := self._feeds.pop()).kill()
            feed.wait()

    async def close(self):
        self._kill()
        for runner in self._runners:
            await runner.cleanup()

    async def _broadcast(self):
        clients, loop = self._clients, asyncio.get_running_loop()
        air, _ = await loop.create_datagram_endpoint(asyncio.DatagramProtocol, ("127.0.0.1", 0))
        first_t = last_t = clients.bed.traffic.t
        while True:
            await asyncio.sleep(0.1)
            if (t := clients.bed.traffic.t) > last_t and self._listening:
                for vessel in range(_AIS_VESSELS):
                    for port in self._ports:
                        sentence = traffic.ais_sentence(vessel, t, t - first_t)
                        air.sendto(sentence, ("127.0.0.1", port))
                clients.record.note("heard", reports=[[v, t] for v in range(_AIS_VESSELS)])
                self._unsaved |= {(v, t) for v in range(_AIS_VESSELS)}
                last_t = t
                self._said.set()

    async def _relay(self, craft, request):
        clients, body = self._clients, await request.read()
        self._calls.add(craft)
        if body and request.content_type != "application/json":
            body = msgspec.json.encode(msgspec.msgpack.decode(body))
        if request.method == "PUT" and body == b"{}":
            call = await clients.call("ask", craft, "PUT", request.path, body)
        elif request.method == "PUT":
            self._put_at = clients.record.now()
            call = await self._put(craft, request.path, body) if clients.writing.is_set() else None
        else:
            call = await clients.call("feed", craft, request.method, request.path_qs, body)
        if not call or not call["status"]:
            request.protocol.force_close()
            return web.Response(status=502)
        packed = "msgpack" in request.headers.get("Accept", "")
        return web.Response(
            body=(msgspec.msgpack if packed else msgspec.json).encode(call["reply"]),
            status=call["status"],
            content_type="application/msgpack" if packed else "application/json",
            headers={"Retry-After": "1"} if call["retry_after"] else {},
        )

    async def _put(self, craft, path, body):
        if craft not in self._clients.bed.up:
            return None
        *_, feed, _, number = path.split("/")
        columns = msgspec.json.decode(body)
        columns.pop("age_s", None)  # It grows from one repeat to the next.
        same, reports = (craft, msgspec.json.encode(columns)), traffic.ais_reports(columns)
        if same not in self._batches:
            self._batches[same] = self._clients.note_batch(craft, columns, reports=reports)
        put = await self._clients.put(craft, self._batches[same], feed, int(number), body)
        if put["status"] == 200:
            self._unsaved -= set(map(tuple, reports))
        return put
