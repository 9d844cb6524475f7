"""Serial ports and pipes."""

import asyncio
import errno
import os
import socket
import subprocess
import termios
from threading import Thread
from types import SimpleNamespace

import pytest
from readers.sentences import T, tagged, vdm

from wakemap.readers import FileOptions, SourceError, live, ports, read_file
from wakemap.readers.live import LiveSource, is_live

LINES = [f"{tagged(vdm(mmsi=367000000 + n), T + n)}\r\n".encode() for n in range(4)]
TABLE = [b"time,track,lon,lat\n", *(b"%d,7,5,54.00%d\n" % (T + 20 * n, n) for n in range(5))]


async def until(ready):
    async with asyncio.timeout(30):
        while not ready():
            await asyncio.sleep(0.01)


def test_a_serial_port_is_read_by_one_feed_and_again_after_it_was_unplugged(tmp_path):
    port, rows = tmp_path / "by-id", []

    def plug():
        device, end = os.openpty()
        port.unlink(missing_ok=True)
        port.symlink_to(os.ttyname(end))
        os.close(end)
        return device

    async def scenario():
        device = plug()
        assert is_live(str(port)) and is_live("/dev/ttyUSB77")
        source = LiveSource(str(port), FileOptions(baud=4800), (), False)
        source.on_rows = rows.extend
        async with source.receiving([]):
            await until(lambda: termios.tcgetattr(device)[4] == termios.B4800)
            with pytest.raises(SourceError, match="another program"), ports.serial(str(port), 4800):
                pass
            os.write(device, b"".join(LINES[:2]))
            await until(lambda: len(rows) == 2)
            os.close(device)
            await until(lambda: "opening it again" in source.trouble)
            device = plug()
            await until(lambda: not source.trouble)
            os.write(device, b"".join(LINES[2:]))
            await until(lambda: len(rows) == 4)
        os.close(device)

    asyncio.run(scenario())
    assert [row[0] - T for row in rows] == [0, 1, 2, 3]


@pytest.mark.parametrize(("lines", "count"), [(LINES, 4), (TABLE, 5)])
def test_a_pipe_that_ends_at_once_is_the_file_that_it_holds(tmp_path, lines, count):
    os.mkfifo(pipe := tmp_path / "pipe")
    (file := tmp_path / "file").write_bytes(b"".join(lines))
    Thread(target=pipe.write_bytes, args=[file.read_bytes()]).start()
    keys = read_file(pipe).keys.tolist()
    assert len(keys) == count and keys == read_file(file).keys.tolist()


def test_a_serial_port_is_left_to_a_program_that_takes_no_lock_and_is_left_as_it_was():
    device, end = os.openpty()
    mode = termios.tcgetattr(end)
    with subprocess.Popen(["sleep", "60"], stdin=end) as other:
        try:
            with pytest.raises(SourceError, match="sleep"), ports.serial(os.ttyname(end), 4800):
                pass
        finally:
            other.kill()
    with ports.serial(os.ttyname(end), 4800):
        assert termios.tcgetattr(end) != mode
    assert termios.tcgetattr(end) == mode
    os.close(device)
    os.close(end)


def test_a_udp_port_is_left_to_the_program_that_listens_there():
    async def listen(url):
        async with LiveSource(url, FileOptions(), (), False).receiving([]):
            pass

    with socket.socket(type=socket.SOCK_DGRAM) as station:
        station.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        station.bind(("127.0.0.1", 0))
        for host in "", "127.0.0.1":
            with pytest.raises(SourceError, match="another program listens"):
                asyncio.run(listen(f"udp://{host}:{station.getsockname()[1]}"))


def test_an_ipv6_sender_is_not_awaited_on_ipv4():
    async def listen():
        async with LiveSource("udp://:10178", FileOptions(), ["fd07::1"], False).receiving([]):
            pass

    with pytest.raises(SourceError, match="is IPv4"):
        asyncio.run(listen())


def test_a_named_sender_is_followed_to_its_new_address(monkeypatch):
    hosts, networks = {"mast": "10.7.0.1"}, live._networks
    monkeypatch.setattr(live, "_networks", lambda name: networks(hosts[name]))
    source = LiveSource("udp://127.0.0.1:10177", FileOptions(), ["mast"], False, look_up_s=0.01)

    def is_taken(host, line):
        source.datagram_received(line, (host, 1))
        return bool(source.take())

    async def scenario():
        async with source.receiving([]):
            hosts["mast"] = "10.7.0.2"
            await until(lambda: is_taken("10.7.0.2", LINES[0]))
            assert not is_taken("10.7.0.1", LINES[1])

    asyncio.run(scenario())


def test_a_group_is_joined_again_after_descriptors_ran_out(monkeypatch):
    source, tries = LiveSource("udp://239.192.0.2:10178", FileOptions(), (), False), []

    def exhausted(*_):
        tries.append(1)
        raise OSError(errno.EMFILE, "Too many open files")

    async def scenario():
        async with source.receiving([]):
            monkeypatch.setattr(
                live, "socket", SimpleNamespace(**vars(socket) | {"socket": exhausted})
            )
            await until(lambda: len(tries) > 1)
            assert "open files" in source.trouble

    asyncio.run(scenario())


def test_a_serial_port_is_read_once_another_program_lets_go_of_it():
    async def scenario():
        source = LiveSource(os.ttyname(end), FileOptions(), (), False)
        source.on_rows = rows.extend
        with subprocess.Popen(["sleep", "60"], stdin=end) as other:
            async with source.receiving([]):
                try:
                    await until(lambda: "another program" in source.trouble)
                finally:
                    other.kill()
                await until(lambda: not source.trouble)
                os.write(device, b"".join(LINES[:2]))
                await until(lambda: len(rows) == 2)

    (device, end), rows = os.openpty(), []
    asyncio.run(scenario())
    os.close(device)
    os.close(end)


def test_noise_does_not_show_that_a_sensor_runs():
    source = LiveSource("udp://:1", FileOptions(), (), False)
    source.datagram_received(b"\x80\xf8x\x00\r\x98\xe6\n", ("127.0.0.1", 1))
    assert not source.has_heard
    source.datagram_received(LINES[0], ("127.0.0.1", 1))
    assert source.has_heard
