import asyncio
from contextlib import AsyncExitStack

import pytest
from client.scripted import ScriptedCraft

from wakemap.client import AsyncOperator, ClientError, Unavailable, session


def scenario(reads, play, key="key", **options):
    """Two craft, which answer with the given versions."""

    async def run():
        async with (
            asyncio.timeout(60),
            ScriptedCraft() as a,
            ScriptedCraft() as b,
            session() as http,
        ):
            a.reads.extend(reads[0])
            b.reads.extend(reads[1])
            await play(AsyncOperator(http, [a.api, b.api], key, **options), a, b)

    asyncio.run(run())


def test_concurrent_calls_each_carry_the_token_of_the_one_before():
    async def play(operator, a, _):
        await asyncio.gather(*(operator.status() for _ in range(4)))
        assert a.tokens_seen == ["", "s:1", "s:2", "s:3"]

    scenario([[1, 2, 3, 4], [0]], play)


def test_the_token_goes_along_to_the_next_craft_and_back():
    async def play(operator, a, b):
        await operator.status()
        assert (await operator.status())["version"] == {"s": 6}
        await b.stop()
        await operator.include("t:9")
        assert (a.tokens_seen, b.tokens_seen) == (["", "s:5", "s:6,t:9"], ["s:5"])

    scenario([[5, None, 7], [6]], play)


def test_giving_up_repeats_what_the_craft_waits_for():
    async def play(operator, _, b):
        await b.stop()
        with pytest.raises(Unavailable, match="catching up") as caught:
            await operator.status()
        assert caught.value.reply["waiting_for"] == ["craft-007"]

    scenario([[None], [0]], play, patience_s=0)


def test_a_session_warns_once_that_its_reads_leave_batches_out(caplog):
    async def play(operator, a, _):
        await operator.status()
        assert not caplog.text
        a.read_fields["left_out"] = ["craft-007"]
        await operator.status()
        await operator.status()
        assert caplog.text.count("Batches of craft-007 may be missing") == 1

    scenario([[1], [1]], play)


def test_a_wrong_key_fails_at_once():
    async def play(operator, *_):
        with pytest.raises(ClientError, match="wrong key") as caught:
            await operator.status()
        assert caught.value.status == 401

    scenario([[1], [1]], play, key="other")


def test_watch_survives_a_change_of_craft_and_reads_reflect_it():
    async def play(operator, a, b):
        a.events, b.events = [{"s": 3}], [{"s": 2}, {"s": 4}]
        events = operator.watch()
        assert [await anext(events), await anext(events)] == [{"s": 3}, {"s": 4}]
        await events.aclose()
        operator.move_to(0)
        assert (await operator.status())["version"] == {"s": 4}

    scenario([[3], [4]], play)


def among(count, play, **options):
    async def run():
        async with asyncio.timeout(60), AsyncExitStack() as stack, session() as http:
            craft = [await stack.enter_async_context(ScriptedCraft()) for _ in range(count)]
            for one in craft:
                one.reads.append(1)
            await play(AsyncOperator(http, [one.api for one in craft], "key", **options), craft)

    asyncio.run(run())


def test_a_craft_that_is_behind_on_keys_is_passed_over():
    async def play(operator, craft):
        craft[0].key, craft[1].events = "old", [{"s": 1}]
        assert await anext(operator.watch()) == {"s": 1}
        operator.move_to(0)
        assert (await operator.status())["version"] == {"s": 1}

    among(2, play)


@pytest.mark.long
def test_any_number_of_silent_craft_cost_one_timeout_and_all_of_them_two():
    async def play(operator, craft):
        for one in craft[:-1]:
            one.awake.clear()
        await operator.status()
        craft[-1].awake.clear()
        with pytest.raises(Unavailable, match="no reply"):
            await operator.status()
        assert [attempt.status for attempt in attempts] == [0, 200, 0]

    attempts = []
    among(9, play, timeout_s=4, patience_s=8, on_attempt=attempts.append)


@pytest.mark.long
def test_watch_leaves_a_craft_that_falls_silent_but_not_a_quiet_one():
    async def play(operator, craft):
        for n, one in enumerate(craft, 1):
            one.events, one.watch_stays_s, one.reads[0] = [{"s": n}], 60, n
        events = operator.watch()
        assert await anext(events) == {"s": 1}
        following = asyncio.ensure_future(anext(events))
        assert not (await asyncio.wait([following], timeout=12))[0]
        craft[0].awake.clear()
        assert await asyncio.wait_for(following, 40) == {"s": 2}

    among(2, play, timeout_s=4)


def test_watch_shows_nothing_older_than_was_read():
    async def play(operator, a, _):
        await operator.status()
        a.events = [{"s": 1}, {"s": 6}]
        assert await anext(operator.watch()) == {"s": 6}

    scenario([[5], [5]], play)


def test_a_read_without_a_version_is_answered_after_an_event():
    async def play(operator, a, _):
        a.events = [{"s": 3}]
        await anext(operator.watch())
        assert (await operator.read("/v1/area"))["fleet"] == "scripted"

    scenario([[3], [3]], play)


def test_a_reply_may_take_any_time_while_it_keeps_coming():
    async def drip(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 15\r\n\r\n")
        for byte in b'{"slow":  true}':
            await asyncio.sleep(0.4)
            writer.write(bytes([byte]))
        writer.close()

    async def run():
        async with await asyncio.start_server(drip, "127.0.0.1") as server, session() as http:
            api = "http://{}:{}".format(*server.sockets[0].getsockname())
            return await AsyncOperator(http, api, "key", timeout_s=4, patience_s=0).read("/")

    assert asyncio.run(run()) == {"slow": True}


def test_calls_that_wait_behind_one_that_finds_no_craft_give_up_with_it():
    async def play(operator, craft):
        craft[0].awake.clear()
        found = await asyncio.gather(*(operator.status() for _ in range(4)), return_exceptions=True)
        assert ({type(error) for error in found}, len(attempts)) == ({Unavailable}, 1)

    attempts = []
    among(1, play, timeout_s=1, patience_s=1, on_attempt=attempts.append)


def test_one_name_is_watched_whole(monkeypatch):
    async def echo(craft, request):
        craft.events = [{request.query["stream"]: 1}]
        return await watch(craft, request)

    async def play(operator, *_):
        events = operator.watch("name")
        assert await anext(events) == {"name": 1}
        await events.aclose()

    watch = ScriptedCraft._watch
    monkeypatch.setattr(ScriptedCraft, "_watch", echo)
    scenario([[1], [1]], play)
