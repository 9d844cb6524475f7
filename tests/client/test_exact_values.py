import numpy as np
import pytest
from msgspec import msgpack

from wakemap.client._arrays import Table
from wakemap.client._http import ClientError, encode


def test_a_list_of_64_bit_ids_keeps_every_digit():
    ids = [2**64 - 1, 2**63 + 1, 2**62 + 1, 7]
    rows = dict.fromkeys(["t", "x", "y", "vx", "vy"], (1, 1, 1, 1)) | {"track": ids}
    assert Table.of(rows).columns["track"].tolist() == ids


@pytest.mark.parametrize(
    ("column", "cause"), [({"track": ["a", np.nan]}, "row 1"), ({"t": {0: 1, 1: 1}}, "numbers")]
)
def test_a_frames_dictionary_is_refused_with_its_cause(column, cause):
    with pytest.raises(ClientError, match=cause):
        Table.of(dict.fromkeys(["t", "x", "y", "vx", "vy"], (1, 1)) | column)


def test_a_masked_value_is_not_sent_as_what_lies_under_its_mask():
    body = encode({"x": np.ma.array([1.0, 2.0], mask=[False, True])})
    assert msgpack.decode(body) == {"x": [1.0, None]}
