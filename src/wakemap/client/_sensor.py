"""The write protocol. Its rules:

1. A batch that was sent as (feed, number) is only ever sent again as that same call, until the
   craft says what became of it. So it is never counted twice.
2. A feed has as many calls in flight as its craft allows. The craft folds them in order.
3. A batch in doubt (`pending`, or no reply) keeps its call, and is settled in the background. That
   ends its feed: fresh batches go on a new one.
4. A refusal, or a craft that takes no connection, costs no feed. The first call is tried again, and
   all others wait until it has ended. Only a paced sensor repeats each call that the craft had
   queued before it refused it, so that the next slow save covers them all.
5. An invalid batch with calls behind it leaves a gap, and ends its feed. Those calls keep their
   numbers too. The first of an ended feed tells the craft to skip any gap before it.
6. A craft judges the number before the rows, so 413 and 422 end a doubt. A 400 does not: that
   craft may not know the feed. Without a doubt, such a batch tries one more feed.
7. Only a craft judges a batch. A proxy's 400 or 404 is a refusal, and its 413 ends no doubt.
8. A batch is copied as it is handed over, and its ages grow from that moment. Unless it has its
   own, it states the `generation` and `measured_for` that the sensor had when it was measured.
"""

import asyncio
import itertools
import math
import time
from bisect import insort
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Any, Self
from weakref import WeakValueDictionary

import aiohttp
from msgspec import msgpack

from wakemap.client._arrays import older, oldest_s
from wakemap.client._generations import Generation
from wakemap.client._http import Attempt, Endpoint, encode, pauses_s

MAX_IN_DOUBT = 16
"""With so many, no new feed is opened: the craft cannot save anyway."""
_STATES_BY_STATUS = {200: "saved", 409: "absent", 410: "unknown", 429: "refused"}
_REMARKS = {"outside", "generation", "measured_for"}
_QUEUED_S = 1.5
_Record = Callable[[Any, str, int], Awaitable[None]]


@dataclass(frozen=True, slots=True)
class Receipt:
    """What became of a batch.

    | `state`   | Counted? |
    | `saved`   | Once. `stream`, `n` and `token` say where |
    | `refused` | No: the queue was full, or the sensor closed before sending it |
    | `invalid` | No: `error` names the row and the cause |
    | `unknown` | Perhaps: its feed was too old to tell. Do not send it again |
    | `pending` | Perhaps: the sensor closed, or another craft answered. Do not send it again |
    | `denied`  | No: the key or the certificate is wrong |
    """

    state: str
    stream: str = ""
    n: int = 0
    token: str = ""
    error: str = ""
    status: int = 0
    """Of the reply that made it `invalid`."""
    ignored: tuple[str, ...] = ()
    """The columns of a saved batch that were not used."""
    outside: int = 0
    """How many of its rows lay outside its `watch`, and so count in `other`."""
    rows: tuple[int, ...] = field(default=(), repr=False)
    """From `Sensor.submit`: which of the given rows the batch has, counted from 0."""
    generation: str | None = field(default=None, repr=False)
    measured_for: Mapping[str, Any] | None = field(default=None, repr=False, compare=False)
    """Both are of a saved batch, for a caller that stores rows: see `later_generation`."""


class _Body:
    """It shares no memory with the caller, who may fill the same arrays again."""

    def __init__(self, columns: Mapping[str, Any], known: Generation | None = None) -> None:
        body = {"waited_s": 0.0} | msgpack.decode(encode(columns))
        body = (known.as_of(oldest_s(body)) if known else {}) | body
        self._data, self._taken_s = encode(body), time.monotonic()

    def now(self) -> bytes:
        return encode(older(msgpack.decode(self._data), time.monotonic() - self._taken_s))


@dataclass(slots=True, eq=False)
class _Job:
    body: _Body
    tag: Any
    receipt: asyncio.Future[Receipt]
    serial: int
    number: int = 0
    """Of the one call that may count this batch."""
    in_doubt: bool = False
    is_refused: bool = False
    """Its last attempt changed nothing."""
    has_moved: bool = False
    """It has left a feed that its craft did not know."""


@dataclass(eq=False)
class _Feed:
    name: str
    window: int = 1
    is_open: bool = True
    """It takes fresh batches."""
    last: int = 0
    has_gap: bool = False
    calls: set[_Job] = field(default_factory=set)
    finals: int = 0
    """How many of its calls have ended."""

    def is_first(self, job: _Job) -> bool:
        return all(job.number <= other.number for other in self.calls)


class AsyncSensor:
    """Sends batches to one craft, in order while all is well, each counted at most once.

    It holds at most `max_queue` unsettled batches. `on_attempt` sees every request and reply.
    `before_send(tag, feed, number)` is awaited before a batch first goes out on a feed, so that a
    caller can record the call durably and `resume` it after a crash. Its calls begin in order, and
    overlap. With `reread_key`, batches
    wait for a key that the craft takes, and are not `denied`. A call that has no reply within
    `timeout_s` is in doubt. If `paced`, it keeps only so many calls in flight that each takes about
    twice as long as one alone. More would crowd each other off a thin link. With `outside`, a
    batch is saved even if all its rows lie far outside its `watch`.
    """

    def __init__(
        self,
        http: aiohttp.ClientSession,
        api: str,
        key: str,
        *,
        max_queue: int = 1024,
        on_attempt: Callable[[Attempt], None] | None = None,
        before_send: _Record | None = None,
        reread_key: Callable[[], str] | None = None,
        timeout_s: float = 15.0,
        paced: bool = False,
        outside: bool = False,
    ) -> None:
        if max_queue < 1:
            raise ValueError("max_queue must be at least 1")
        self.outcomes: Counter[str] = Counter()
        """Batches, by the state of their receipt."""
        self.replies: Counter[str] = Counter()
        """Attempts to send a batch, by the state replied, or `no reply` or `unreachable`."""
        self.trouble = ""
        """Why the last call failed; empty if it did not."""
        self.settled_s = -math.inf
        """When a batch was last settled by the craft, by `time.monotonic()`."""
        self._endpoint = Endpoint(http, api, key, reread_key)
        self._generation = Generation()
        self._is_patient = reread_key is not None
        self._timeout_s, self._outside = timeout_s, outside
        self._max_queue = max_queue
        self._on_attempt = on_attempt
        self._before_send = before_send
        self._unsettled: set[_Job] = set()
        self._queue: deque[_Job] = deque()
        self._doubted: set[_Job] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        self._changed = asyncio.Event()
        self._sending = False
        self._closed = False
        self._serials = itertools.count()
        self._feed: _Feed | None = None
        self._resumed = WeakValueDictionary[str, _Feed]()
        self._window = math.inf
        """After an invalid batch it grows from one again, since each gap costs two seconds."""
        self._paced_window, self._alone_s = 2 if paced else math.inf, math.inf

    @property
    def unsettled(self) -> int:
        return len(self._unsettled)

    @property
    def in_doubt(self) -> int:
        return len(self._doubted)

    def submit(self, columns: Mapping[str, Any], tag: Any = None) -> asyncio.Future[Receipt]:
        """Queues one batch of up to 200 rows. If the queue is full, it is `refused` at once."""
        return self._enqueue(_Body(columns, self._generation), tag)

    def _enqueue(self, body: _Body, tag: Any) -> asyncio.Future[Receipt]:
        job = self._job(body, tag)
        if self._closed:
            self._settle(job, Receipt("refused", error="the sensor is closed"))
        elif self.unsettled > self._max_queue:
            self._settle(job, Receipt("refused", error=f"{self._max_queue} batches are waiting"))
        else:
            self._queue.append(job)
            self._start_sending()
        return job.receipt

    async def put(self, columns: Mapping[str, Any], tag: Any = None) -> asyncio.Future[Receipt]:
        """Like `submit`, but waits for room in the queue."""
        body = _Body(columns, self._generation)
        await self._until(lambda: self.unsettled < self._max_queue)
        return self._enqueue(body, tag)

    async def resume(
        self, columns: Mapping[str, Any], feed: str, number: int, tag: Any = None
    ) -> asyncio.Future[Receipt]:
        """Settles a batch that an earlier process may have sent as `(feed, number)`.

        Resume the calls of a feed in order.
        """
        body = _Body(columns)
        await self._until(lambda: len(self._doubted) < MAX_IN_DOUBT)
        job = self._job(body, tag)
        job.in_doubt = True
        self._doubted.add(job)
        self._start(job, self._resumed.setdefault(feed, _Feed(feed, is_open=False)), number, None)
        return job.receipt

    async def drain(self) -> None:
        """Waits until every batch is settled, however long the craft is away."""
        await self._until(lambda: not self._unsettled)

    async def close(self) -> None:
        """Stops at once. What is unsettled gets the receipt `refused` or `pending`."""
        self._closed = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        for job in list(self._unsettled):
            state = "pending" if job.in_doubt else "refused"
            self._settle(job, Receipt(state, error=self.trouble or "the sensor was closed"))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _send_queue(self) -> None:
        try:
            while self._queue:
                await self._until(self._has_room)
                if not (self._feed and self._feed.is_open) and not await self._open_feed():
                    self._settle(self._queue.popleft(), Receipt("denied", error=self.trouble))
                elif feed := self._feed:
                    feed.last += 1
                    self._start(self._queue.popleft(), feed, feed.last, self._before_send)
        finally:
            self._sending = False

    def _has_room(self) -> bool:
        """Calls behind a gap go first, to keep the order."""
        feed = self._feed
        if feed and feed.is_open:
            is_stalled = any(job.is_refused for job in feed.calls)
            window = min(self._window, self._paced_window, feed.window)
            return len(feed.calls) < window and not is_stalled
        if feed and feed.has_gap and not feed.calls <= self._doubted:
            return False
        return len(self._doubted) < MAX_IN_DOUBT

    async def _open_feed(self) -> bool:
        for pause_s in pauses_s(0.25):
            attempt = await self._call("POST", "/v1/feeds")
            if attempt.status == 201 and "feed" in attempt.reply:
                self._feed = _Feed(attempt.reply["feed"], attempt.reply.get("window", 1))
                return True
            may_return = attempt.is_foreign and (self._is_patient or self._feed)
            if attempt.denied or (attempt.status in (404, 405) and not may_return):
                break
            await asyncio.sleep(pause_s)
        return False

    def _start(self, job: _Job, feed: _Feed, number: int, record: _Record | None) -> None:
        async def deliver() -> None:
            if record:
                await record(job.tag, feed.name, number)
            receipt = await self._until_final(job, feed)
            feed.calls.remove(job)
            feed.finals += 1
            self._doubted.discard(job)
            self._follow(job, feed, receipt)
            self._changed.set()

        job.number = number
        feed.calls.add(job)
        self._spawn(deliver())

    async def _until_final(self, job: _Job, feed: _Feed) -> Receipt | None:
        """None if the call is not counted, and never will be."""
        pauses = pauses_s()

        def has_turn() -> bool:
            return feed.is_first(job) or feed.finals > finals

        while True:
            skips = not feed.is_open and feed.is_first(job)
            path = _path(feed.name, job.number, skip=skips, outside=self._outside)
            finals = feed.finals
            doubted, job.in_doubt = job.in_doubt, True
            began_s, in_flight = time.monotonic(), len(feed.calls)
            attempt = await self._call("PUT", path, job.body.now(), job.tag)
            self.replies[state := _state(attempt)] += 1
            if state == "absent":  # An earlier release has ended its feed.
                return None
            job.is_refused = state in ("refused", "unreachable")
            took_s = time.monotonic() - began_s
            if not (doubted or job.is_refused):
                self._pace(took_s, max(in_flight, len(feed.calls)))
            if job.is_refused:
                job.in_doubt = doubted
            elif state in ("pending", "no reply"):
                feed.is_open = False
                self._doubted.add(job)
                self._changed.set()
            else:
                return _receipt(attempt, doubted)
            await asyncio.sleep(next(pauses))
            if not (state == "refused" and took_s > _QUEUED_S and self._paced_window < math.inf):
                await self._until(has_turn)

    def _pace(self, took_s: float, in_flight: int) -> None:
        self._alone_s = took_s if in_flight == 1 else min(self._alone_s, took_s)
        if took_s > 2 * self._alone_s + 1:
            self._paced_window = max(self._paced_window - 1, 1)
        elif in_flight >= self._paced_window:
            self._paced_window += 1

    def _follow(self, job: _Job, feed: _Feed, receipt: Receipt | None) -> None:
        """Acts on the end of a call."""
        state, number = receipt and receipt.state, job.number
        if receipt and receipt.status in (400, 404) and not job.has_moved:
            job.has_moved, receipt, state = True, None, None
        self._window = 1 if state == "invalid" else self._window + 1
        # Its number serves the next batch, unless a caller has recorded it, and may resume it.
        if state == "invalid" and number == feed.last and not self._before_send:
            feed.last -= 1
        elif state != "saved":
            feed.is_open = False
            feed.has_gap |= state == "invalid"
        if receipt:
            self.settled_s = time.monotonic()
            self._settle(job, receipt)
        else:
            job.in_doubt = job.is_refused = False
            insort(self._queue, job, key=attrgetter("serial"))
            self._start_sending()

    async def _call(
        self, method: str, path: str, body: bytes | None = None, tag: Any = None
    ) -> Attempt:
        started_s = time.monotonic()
        try:
            attempt = await self._endpoint.call(method, path, self._timeout_s, body, tag=tag)
        except asyncio.CancelledError:  # The craft may have it all the same.
            if self._on_attempt:
                times_s, why = (started_s, time.monotonic()), {"error": "the sensor was closed"}
                self._on_attempt(
                    Attempt(self._endpoint.api, method, path, *times_s, 0, why, tag=tag)
                )
            raise
        self._generation.hear(attempt.reply)
        self.trouble = "" if attempt.status in (200, 201, 409) else attempt.error
        if self._on_attempt:
            self._on_attempt(attempt)
        return attempt

    def _job(self, body: _Body, tag: Any) -> _Job:
        receipt = asyncio.get_running_loop().create_future()
        job = _Job(body, tag, receipt, next(self._serials))
        self._unsettled.add(job)
        return job

    def _settle(self, job: _Job, receipt: Receipt) -> None:
        self._unsettled.discard(job)
        self.outcomes[receipt.state] += 1
        if not job.receipt.done():
            job.receipt.set_result(receipt)
        self._changed.set()

    def _start_sending(self) -> None:
        if not self._sending:
            self._sending = True
            self._spawn(self._send_queue())

    def _spawn(self, work: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._reap)

    def _reap(self, task: asyncio.Task[None]) -> None:
        """A hook that raises ends the sensor, and its error goes to all who wait."""
        self._tasks.discard(task)
        if task.cancelled() or (error := task.exception()) is None:
            return
        self._closed = True
        for other in self._tasks:
            other.cancel()
        for job in self._unsettled:
            if not job.receipt.done():
                job.receipt.set_exception(error)
        self._unsettled.clear()
        self._changed.set()

    async def _until(self, ready: Callable[[], bool]) -> None:
        while not ready():
            self._changed.clear()
            await self._changed.wait()


async def repeat(
    endpoint: Endpoint, columns: Mapping[str, Any], feed: str, number: int, timeout_s: float
) -> Receipt:
    """Repeats a call in doubt once, at any craft. The batch may be sent anew if it is `refused`.

    It is folded without waiting for earlier calls, so repeat those of a feed in order.
    """
    attempt = await endpoint.call(
        "PUT", _path(feed, number, skip=True, outside=True), timeout_s, encode(columns)
    )
    if _state(attempt) == "absent":
        return Receipt("refused", error=attempt.error)
    if attempt.status == 400 and not attempt.is_foreign:  # That craft does not know the feed.
        return Receipt("pending", error=attempt.error, status=400)
    return _receipt(attempt, after_doubt=True)


def _receipt(attempt: Attempt, after_doubt: bool) -> Receipt:
    state, reply = _state(attempt), attempt.reply
    if state == "saved":
        place = reply["stream"], reply["n"] or 0, reply["token"]
        remarks = {name: reply[name] for name in reply.keys() & _REMARKS}
        ignored = tuple(name for name in reply.get("ignored", ()) if name != "measured_for")
        return Receipt(state, *place, ignored=ignored, **remarks)
    is_judged = attempt.status in (413, 422) and not attempt.is_foreign
    if after_doubt and state != "unknown" and not is_judged:
        state = "pending"
    return Receipt(state, error=attempt.error, status=attempt.status * (state == "invalid"))


def _path(feed: str, number: int, **flags: bool) -> str:
    query = "&".join(f"{name}=true" for name, is_set in flags.items() if is_set)
    return f"/v1/feeds/{feed}/batches/{number}?{query}".removesuffix("?")


def _state(attempt: Attempt) -> str:
    """The row of the write table. Whatever is not plainly one of its rows leaves doubt."""
    if attempt.denied:
        return "denied"
    if not attempt.status:
        return "no reply" if attempt.connected else "unreachable"
    said = attempt.reply.get("state")
    if said == "unknown" and attempt.reply.get("counted") is False:
        return "absent"
    if said == _STATES_BY_STATUS.get(attempt.status, ""):
        return said
    if attempt.status in (400, 404, 413, 422):
        return "refused" if attempt.is_foreign and attempt.status != 413 else "invalid"
    return "refused" if said == "refused" else "pending"
