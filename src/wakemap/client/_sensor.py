"""The write protocol. Its rules:

1. A batch that was sent as (feed, number) is only ever sent again as that same call, until the
   craft says `saved`, `absent`, `unknown` or `invalid`. So it is never counted twice.
2. Only `absent` moves a batch to another feed; or, once, an `invalid` that no doubt went before,
   if the feed may be what is wrong: another craft made it, or it has rejected two batches in a row.
3. A batch in doubt (`pending`, or no reply) keeps its feed, and is settled in the background.
   Fresh batches go on a new feed.
4. A refusal, or a craft that takes no connection, costs no feed: the same call is tried again.
5. A craft judges the number before the rows, so 413 and 422 end a doubt. A 400 does not: that
   craft did not make the feed.
"""

import asyncio
import math
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from dataclasses import dataclass, field
from typing import Any, Self

import aiohttp

from wakemap.client._arrays import has_age, older
from wakemap.client._http import Attempt, Endpoint, encode, pauses_s

MAX_IN_DOUBT = 16
"""Well below the 64 feeds that a stream remembers, so our own new feeds do not evict these."""
_PATIENT_TIMEOUT_S = 5.0
_STATES_BY_STATUS = {200: "saved", 409: "absent", 410: "unknown", 429: "refused"}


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
    """The columns of a saved batch that the craft did not use."""


@dataclass(slots=True, eq=False)
class _Job:
    body: bytes
    tag: Any
    receipt: asyncio.Future[Receipt]
    path: str = ""
    """The one call that may count this batch."""
    in_doubt: bool = False
    rejected_on: tuple[str, int] | None = None
    """The feed and number that were free when it was first called invalid."""
    aging: Mapping[str, Any] | None = None
    """Its columns, if they or its watch have an `age_s`, which grows from `queued_s` on."""
    queued_s: float = field(default_factory=time.monotonic)

    def body_now(self) -> bytes:
        if self.aging is None:
            return self.body
        return encode(older(self.aging, time.monotonic() - self.queued_s))


class AsyncSensor:
    """Sends batches to one craft, in order while all is well, each counted at most once.

    It holds at most `max_queue` unsettled batches. `on_attempt` sees every request and reply.
    `before_send(tag, feed, number)` is awaited before a batch first goes out on a feed, so that a
    caller can record the call durably and `resume` it after a crash. With `reread_key`, batches
    wait for a key that the craft takes, and are not `denied`. A first call that has no reply
    within `timeout_s` is in doubt.
    """

    def __init__(
        self,
        http: aiohttp.ClientSession,
        api: str,
        key: str,
        *,
        max_queue: int = 1024,
        on_attempt: Callable[[Attempt], None] | None = None,
        before_send: Callable[[Any, str, int], Awaitable[None]] | None = None,
        reread_key: Callable[[], str] | None = None,
        timeout_s: float = 2.0,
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
        self._timeout_s = timeout_s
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
        self._feed = ""
        self._number = 1
        self._rejected: tuple[str, int] | None = None
        """The last call, if it was invalid."""

    @property
    def unsettled(self) -> int:
        return len(self._unsettled)

    @property
    def in_doubt(self) -> int:
        return len(self._doubted)

    def submit(self, columns: Mapping[str, Any], tag: Any = None) -> asyncio.Future[Receipt]:
        """Queues one batch of up to 200 rows. If the queue is full, it is `refused` at once."""
        job = self._job(columns, tag)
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
        await self._until(lambda: self.unsettled < self._max_queue)
        return self.submit(columns, tag)

    async def resume(
        self, columns: Mapping[str, Any], feed: str, number: int, tag: Any = None
    ) -> asyncio.Future[Receipt]:
        """Settles a batch that an earlier process may have sent as `(feed, number)`."""
        await self._until(lambda: len(self._doubted) < MAX_IN_DOUBT)
        job = self._job(columns, tag)
        job.path, job.in_doubt = _path(feed, number), True
        self._doubt(job)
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
                await self._until(lambda: len(self._doubted) < MAX_IN_DOUBT)
                await self._send(self._queue.popleft())
        finally:
            self._sending = False

    async def _send(self, job: _Job) -> None:
        calls_before = self.replies.total()
        if (new_feed := not self._feed) and not await self._open_feed():
            self._settle(job, Receipt("denied", error=self.trouble))
            return
        if self._before_send:
            await self._before_send(job.tag, self._feed, self._number)
        job.path = _path(self._feed, self._number)
        attempt = await self._try_until_answered(job, ("refused", "unreachable"), self._timeout_s)
        state, place = _state(attempt), (self._feed, self._number)
        just_opened = new_feed and self.replies.total() == calls_before + 1
        suspect = attempt.status in (400, 404) or (
            attempt.status == 422 and self._rejected == place
        )
        self._rejected = job.rejected_on or place if state == "invalid" else None
        if state == "invalid" and suspect and not (just_opened or job.rejected_on):
            job.rejected_on, self._feed = place, ""
            self._send_again(job)
            return
        self._act(job, attempt, after_doubt=False)
        if state == "saved":
            self._number += 1
        elif state == "invalid":  # The rows were wrong, and must not use up a feed.
            self._feed, self._number = job.rejected_on or place
        else:
            self._feed = ""
        if state in ("pending", "no reply"):
            self._doubt(job)
        elif state == "absent" and self._number == 1:
            await asyncio.sleep(0.05)  # Even a new feed had ended: do not spin through more.

    async def _open_feed(self) -> bool:
        for pause_s in pauses_s(0.25):
            attempt = await self._call("POST", "/v1/feeds", _PATIENT_TIMEOUT_S)
            if attempt.status == 201 and "feed" in attempt.reply:
                self._feed, self._number = attempt.reply["feed"], 1
                return True
            if attempt.denied or attempt.status in (404, 405):
                break
            await asyncio.sleep(pause_s)
        return False

    def _doubt(self, job: _Job) -> None:
        async def settle() -> None:
            again = ("refused", "unreachable", "pending", "no reply")
            timeout_s = _PATIENT_TIMEOUT_S / 2 * max(self._timeout_s, 2)
            self._act(job, await self._try_until_answered(job, again, timeout_s), after_doubt=True)
            self._doubted.discard(job)
            self._changed.set()

        self._doubted.add(job)
        self._spawn(settle())

    async def _try_until_answered(
        self, job: _Job, again: tuple[str, ...], timeout_s: float
    ) -> Attempt:
        """Repeats the job's call while its state is one of `again`."""
        pauses = pauses_s()
        while True:
            doubted_before, job.in_doubt = job.in_doubt, True
            attempt = await self._call("PUT", job.path, timeout_s, job.body_now(), job.tag)
            state = _state(attempt)
            self.replies[state] += 1
            if state in ("refused", "unreachable", "denied"):
                job.in_doubt = doubted_before
            if state not in again:
                return attempt
            await asyncio.sleep(next(pauses))

    def _act(self, job: _Job, attempt: Attempt, after_doubt: bool) -> None:
        if (state := _state(attempt)) == "absent":
            job.rejected_on = None
            self._send_again(job)
        elif state not in ("pending", "no reply"):
            self.settled_s = time.monotonic()
            self._settle(job, _receipt(attempt, after_doubt))

    def _send_again(self, job: _Job) -> None:
        job.path, job.in_doubt = "", False
        self._queue.appendleft(job)
        self._start_sending()

    async def _call(
        self, method: str, path: str, timeout_s: float, body: bytes | None = None, tag: Any = None
    ) -> Attempt:
        attempt = await self._endpoint.call(method, path, timeout_s, body, tag=tag)
        self.trouble = "" if attempt.status in (200, 201, 409) else attempt.error
        if self._on_attempt:
            self._on_attempt(attempt)
        return attempt

    def _job(self, columns: Mapping[str, Any], tag: Any) -> _Job:
        job = _Job(encode(columns), tag, asyncio.get_running_loop().create_future())
        job.aging = dict(columns) if has_age(columns) else None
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
    """Repeats a call in doubt once, at any craft. The batch may be sent anew if it is `refused`."""
    attempt = await endpoint.call("PUT", _path(feed, number), timeout_s, encode(columns))
    if _state(attempt) == "absent":
        return Receipt("refused", error=attempt.error)
    return _receipt(attempt, after_doubt=True)


def _receipt(attempt: Attempt, after_doubt: bool) -> Receipt:
    state, reply = _state(attempt), attempt.reply
    if state == "saved":
        ignored = tuple(reply.get("ignored", ()))
        return Receipt(state, reply["stream"], reply["n"], reply["token"], ignored=ignored)
    if after_doubt and state != "unknown" and attempt.status not in (413, 422):
        state = "pending"
    return Receipt(state, error=attempt.error, status=attempt.status * (state == "invalid"))


def _path(feed: str, number: int) -> str:
    return f"/v1/feeds/{feed}/batches/{number}"


def _state(attempt: Attempt) -> str:
    """The row of the write table. Whatever is not plainly one of its rows leaves doubt."""
    if attempt.denied:
        return "denied"
    if not attempt.status:
        return "no reply" if attempt.connected else "unreachable"
    said = attempt.reply.get("state")
    if said == _STATES_BY_STATUS.get(attempt.status, ""):
        return said
    if attempt.status in (400, 404, 413, 422):
        return "invalid"
    return "refused" if said == "refused" else "pending"
