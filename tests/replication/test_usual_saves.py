"""The short form of a save on a radio."""

from contextlib import suppress
from random import Random

import pytest

from wakemap.replication.spread import usual_saves
from wakemap.replication.spread.usual_saves import UsualSave
from wakemap.replication.wire import Advance

ADVANCES = [
    Advance((b"\0",), b"", None),
    Advance((b"\0\0", b"\7" * 300), b"\0\xff", True, settled=True),
    Advance((b"\1",), bytes(200), b""),
    Advance((b"\1",), b"\2", bytes(90)),
]


@pytest.mark.parametrize("advances", [*([its] for its in ADVANCES), ADVANCES])
@pytest.mark.parametrize("to", [[0], [3, 4, 9999]])
def test_a_save_comes_back_as_it_was(advances, to):
    data = usual_saves.pack(save := UsualSave(to, 127, bytes(6), advances, len(to) > 1))
    assert (usual_saves.unpack(data), usual_saves.readers(data)) == (save, to)


def test_a_save_among_300_craft_takes_fifteen_bytes_beside_its_differences():
    advance = Advance((b"\7\1\2",), b"\xff" * 40, b"\xff" * 120)
    data = usual_saves.pack(UsualSave([40, 130, 270], 77, b"\xff" * 6, [advance]))
    assert len(data) <= 3 + 40 + 120 + 15


def test_any_bytes_are_a_save_or_are_refused():
    random = Random(1)
    for _ in range(2000):
        with suppress(ValueError):
            save = usual_saves.unpack(random.randbytes(random.randrange(40)))
            assert usual_saves.unpack(usual_saves.pack(save)) == save
