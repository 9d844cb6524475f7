"""Serial ports and pipes."""

import asyncio
import os
import termios
from threading import Thread

import pytest
from readers.sentences import T, tagged, vdm

from wakemap.readers import FileOptions, SourceError, ports, read_file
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
    assert not is_live(str(pipe))
    keys = read_file(pipe).keys.tolist()
    assert len(keys) == count and keys == read_file(file).keys.tolist()


@pytest.mark.parametrize(
    ("lines", "times"),
    [
        (LINES, [0, 1, 2, 3]),
        (TABLE, [20, 40, 60, 80]),
        ([b"Starting\n", *TABLE], [20, 40, 60, 80]),
        ([TABLE[0], b"%d,,5,54\n" % T, *TABLE[1:]], [20, 40, 60, 80]),
    ],
)
def test_a_pipe_that_stays_open_is_live_until_it_ends(tmp_path, lines, times):
    os.mkfifo(pipe := tmp_path / "pipe")
    writer = os.open(pipe, os.O_RDWR)
    os.write(writer, lines[0] + lines[1][:9])
    assert is_live(str(pipe))

    async def scenario():
        source, ended = LiveSource(str(pipe), FileOptions(), (), False), asyncio.Event()
        source.on_end = ended.set
        async with source.receiving([]):
            os.write(writer, b"".join(lines[1:])[9:].strip())
            os.close(writer)
            await until(ended.is_set)
        return source.take()

    assert [row[0] - T for row in asyncio.run(scenario())][-4:] == times
