import asyncio
import gzip
import socket
import ssl
import time
from contextlib import ExitStack

import pytest
import uvloop
from aiohttp import web

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.node.api import http, server

REQUEST = b"GET / HTTP/1.1\r\nHost: craft\r\n\r\n"


def against(handler, scenario, tls=None, relayed=None, unread_s=60, **limits):
    async def main():
        app, listener = web.Application(), server.listen("127.0.0.1", 0, unread_s)
        app.router.add_get("/", handler)
        serving = server.serving(app, listener, tls, relayed, server.Limits(**limits))
        async with serving, asyncio.timeout(30):
            await scenario(lambda: asyncio.open_connection(*listener.getsockname()))

    uvloop.run(main())


def test_leaked_connections_make_room_for_new_ones():

    async def answer(request):
        return web.Response()

    async def scenario(connect):
        leaked = []
        for _ in range(20):
            reader, writer = await connect()
            writer.write(REQUEST)
            assert b" 200 " in await reader.readuntil(b"\r\n\r\n")
            leaked.append((reader, writer))
        assert [reader.at_eof() for reader, _ in leaked] == [True] * 15 + [False] * 5
        for _, writer in leaked:
            writer.close()

    against(answer, scenario, connections=5)


async def sensor_or_stranger(request):
    if "Authorization" in request.headers:
        request.app[http.ON_KEY](request, http.SENSOR)
    await request.read()
    return web.Response()


KEYED = REQUEST[:-2] + b"Authorization: Bearer sensor\r\n"


def test_callers_without_a_key_break_only_each_others_connections():

    async def scenario(connect):
        sensor, to_sensor = await connect()
        strangers = []
        for _ in range(20):
            to_sensor.write(KEYED + b"\r\n")
            assert b" 200 " in await sensor.readuntil(b"\r\n\r\n")
            strangers.append(await connect())
        assert await strangers[0][0].read() == b""

    against(sensor_or_stranger, scenario, connections=5)


def test_many_small_requests_without_a_key_do_not_break_a_sensors_larger_one():

    async def scenario(connect):
        sensor, to_sensor = await connect()
        to_sensor.write(KEYED + b"Content-Length: 20001\r\n\r\n" + bytes(20_000))
        strangers = [await connect() for _ in range(20)]
        for _, writer in strangers:
            writer.write(REQUEST[:-2] + b"X: " + b"x" * 10_000)
        assert await strangers[0][0].read() == b""
        to_sensor.write(b"!")
        assert b" 200 " in await sensor.readuntil(b"\r\n\r\n")

    against(sensor_or_stranger, scenario, unanswered_bytes=100_000)


def test_all_who_wait_are_let_in_within_a_few_turns_of_the_loop():
    turns, answered_in = 0, []

    async def answer(request):
        answered_in.append(turns)
        return web.Response()

    async def scenario(connect):
        nonlocal turns
        _, writer = await connect()
        with ExitStack() as stack:
            for _ in range(200):  # The loop stands still meanwhile.
                caller = socket.create_connection(writer.get_extra_info("peername"))
                stack.enter_context(caller).sendall(REQUEST)
            while len(answered_in) < 200:
                turns += 1
                await asyncio.sleep(0)
        assert answered_in[-1] - answered_in[0] < 20

    against(answer, scenario)


def test_callers_that_never_finish_their_tls_handshake_count_too():

    async def answer(request):
        return web.Response()

    async def scenario(connect):
        stalled = [await connect() for _ in range(20)]
        assert [await reader.read() for reader, _ in stalled[:15]] == [b""] * 15
        assert not any(reader.at_eof() for reader, _ in stalled[15:])
        for _, writer in stalled:
            writer.close()

    against(answer, scenario, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), connections=5)


def test_unfinished_requests_share_one_budget_and_answered_ones_cost_nothing():
    head = REQUEST[:-2] + b"Wakemap-Token: "

    async def answer(request):
        return web.Response()

    async def scenario(connect):
        (big, to_big), (small, to_small) = await connect(), await connect()
        to_big.write(head + b"x" * 90_000)
        for size in [5000] * 30 + [20_000]:
            assert not big.at_eof()
            to_small.write(head + b"x" * size + b"\r\n\r\n")
            assert b" 200 " in await small.readuntil(b"\r\n\r\n")
        assert await big.read() == b""
        to_big.close()
        to_small.close()

    against(answer, scenario, unanswered_bytes=100_000)


def test_a_compressed_body_that_nobody_reads_is_not_unpacked():
    packed, seen = gzip.compress(b" " * 10_000_000), []

    async def refuse(request):
        seen.append(request.content)
        return web.Response(status=401)

    async def scenario(connect):
        reader, writer = await connect()
        head = b"Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n" % len(packed)
        writer.write(REQUEST[:-2] + head + packed + REQUEST)
        for _ in range(2):
            assert b" 401 " in await reader.readuntil(b"\r\n\r\n")
        assert seen[0].total_bytes == len(packed)
        writer.close()

    against(refuse, scenario)


@pytest.mark.parametrize(("asked", "answered"), [(100_000, 0), (0, 100_000)])
def test_only_a_few_connections_stay_open_after_a_large_call(asked, answered):

    async def answer(request):
        await request.read()
        return web.Response(body=bytes(answered))

    async def scenario(connect):
        connections, closed = [await connect() for _ in range(5)], []
        for reader, writer in [*connections, connections[0]]:
            writer.write(REQUEST[:-2] + b"Content-Length: %d\r\n\r\n" % asked + bytes(asked))
            closed.append(b"Connection: close" in await reader.readuntil(b"\r\n\r\n"))
            await reader.readexactly(answered)
        assert closed == [False, False, False, True, True, False]
        assert await connections[4][0].read() == b""
        for _, writer in connections:
            writer.close()

    against(answer, scenario, heavy_connections=3)


@pytest.mark.parametrize("caller", ["leaves", "stops reading"])
def test_a_call_ends_with_its_caller(caller):
    if caller == "stops reading" and not hasattr(socket, "TCP_USER_TIMEOUT"):
        pytest.skip("this system cannot time out a connection")
    began, ended = asyncio.Event(), asyncio.Event()

    async def endless(request):
        response = web.StreamResponse()
        await response.prepare(request)
        began.set()
        try:
            while caller == "stops reading":
                await response.write(bytes(1 << 16))
            await asyncio.Future()
        finally:
            ended.set()

    async def scenario(connect):
        _, writer = await connect()
        writer.write(REQUEST)
        await began.wait()
        if caller == "leaves":
            writer.close()
        assert await ended.wait()
        writer.close()

    against(endless, scenario, unread_s=0.5)


@pytest.mark.long
def test_a_slow_caller_that_asks_to_close_gets_the_whole_answer_over_tls(tmp_path):
    """It never says goodbye, and is dropped once it has all."""
    authority = Authority.create(tmp_path, 3, Area())
    tls, body = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), bytes(20_000_000)
    tls.load_cert_chain(authority.bundle_folder(0) / "api.pem")

    async def answer(request):
        return web.Response(body=body)

    def ask(address):
        trusting = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
        with trusting.wrap_socket(socket.create_connection(address)) as caller:
            caller.sendall(REQUEST[:-2] + b"Connection: close\r\n\r\n")
            time.sleep(33)
            got = caller.makefile("rb").read()
            caller.settimeout(60)
            assert socket.socket.recv(caller, 1) == b""
            return got

    async def main():
        app, listener = web.Application(), server.listen("127.0.0.1", 0)
        app.router.add_get("/", answer)
        async with server.serving(app, listener, tls, limits=server.Limits(spent_for_s=2.0)):
            return await asyncio.to_thread(ask, listener.getsockname())

    assert len(uvloop.run(main()).partition(b"\r\n\r\n")[2]) == len(body)


def test_a_fault_in_accepting_callers_ends_the_serving():
    def relayed(caller):
        caller.close()
        raise KeyError("a planted fault")

    async def scenario(connect):
        await connect()
        await asyncio.sleep(60)

    with pytest.raises(ExceptionGroup) as raised:
        against(sensor_or_stranger, scenario, relayed=relayed)
    assert raised.group_contains(KeyError)
