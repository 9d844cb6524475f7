from wakemap.client._arrays import Table


def test_a_list_of_64_bit_ids_keeps_every_digit():
    ids = [2**64 - 1, 2**63 + 1, 2**62 + 1, 7]
    rows = dict.fromkeys(["t", "x", "y", "vx", "vy"], (1, 1, 1, 1)) | {"track": ids}
    assert Table.of(rows).columns["track"].tolist() == ids
