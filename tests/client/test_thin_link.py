"""A request that takes longer to go up than a silence may last."""

import asyncio
import socket

import pytest

from wakemap.client import session
from wakemap.client._http import Endpoint

BYTES, SILENCE_S = 60_000, 2


def attempt(stops_at):
    """The other end takes 10 kB a second, which the kernel's small window makes the link's rate."""

    async def take_slowly(listener):
        loop, taken = asyncio.get_running_loop(), 0
        with (await loop.sock_accept(listener))[0] as caller:
            while taken < BYTES:
                taken += (await loop.sock_recv(caller, 1000)).count(0)
                await asyncio.sleep(0.1 if taken < stops_at else 600)
            await loop.sock_sendall(caller, b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")

    async def run():
        with socket.create_server(("127.0.0.1", 0)) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1000)
            listener.setblocking(False)
            taking = asyncio.create_task(take_slowly(listener))
            async with asyncio.timeout(60), session() as http:
                craft = Endpoint(http, f"http://127.0.0.1:{listener.getsockname()[1]}", "key")
                made = await craft.call("POST", "/v1/velocity", SILENCE_S, bytes(BYTES))
            taking.cancel()
            return made

    return asyncio.run(run())


@pytest.mark.long
def test_a_request_may_take_any_time_while_it_keeps_going():
    assert attempt(stops_at=2 * BYTES).status == 200


@pytest.mark.long
def test_a_request_that_sticks_is_a_silence():
    assert "no reply within 2 s" in attempt(stops_at=BYTES // 6).error
