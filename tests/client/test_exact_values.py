import numpy as np
from msgspec import msgpack

from wakemap.client._arrays import Table
from wakemap.client._http import encode


def test_a_list_of_64_bit_ids_keeps_every_digit():
    ids = [2**64 - 1, 2**63 + 1, 2**62 + 1, 7]
    rows = dict.fromkeys(["t", "x", "y", "vx", "vy"], (1, 1, 1, 1)) | {"track": ids}
    assert Table.of(rows).columns["track"].tolist() == ids


def test_a_masked_value_is_not_sent_as_what_lies_under_its_mask():
    body = encode({"x": np.ma.array([1.0, 2.0], mask=[False, True])})
    assert msgpack.decode(body) == {"x": [1.0, None]}
