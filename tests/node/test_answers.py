"""Lists of candidates, written from columns, against what the encodings' own decoders read."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from wakemap.model import Candidates
from wakemap.node.answers import CandidateLists

PATTERNS = [SimpleNamespace(id=f'"{index}"' * (1 + index % 9)) for index in range(300)]
COUNTS = [0, 1, 15, 16, 0, 300, 2, 0]


def candidates(scale):
    """Some of the covariances are all but singular."""
    rng, point = np.random.default_rng(0), np.repeat(np.arange(len(COUNTS)), COUNTS)
    weight = np.concatenate([np.sort(rng.dirichlet(np.ones(n)))[::-1] for n in COUNTS if n])
    roots = rng.normal(size=(2, len(point), 2, 2)) * [1, 1e-5]
    cov, mean_cov = scale * roots @ roots.swapaxes(2, 3)
    mean = rng.normal(0, scale, (len(point), 2))
    return Candidates(point, rng.integers(-1, 300, len(point)), weight, mean, cov, mean_cov)


def decoded(found, msgpack):
    solved = SimpleNamespace(candidates=lambda *_: found)
    items = CandidateLists(PATTERNS, msgpack).encode(solved, 0, len(COUNTS))
    if msgpack:
        return msgspec.msgpack.decode(bytes([0x90 + len(COUNTS)]) + items)
    return msgspec.json.decode(b"[%s]" % items)


@pytest.mark.parametrize("scale", [1e-9, 1e-3, 1, 1e4])
def test_both_encodings_hold_the_same_valid_candidates(scale):
    found = candidates(scale)
    lists = decoded(found, msgpack=False)
    assert lists == decoded(found, msgpack=True)
    assert list(map(len, lists)) == COUNTS
    for weights in ([row["weight"] for row in rows] for rows in lists if rows):
        assert sum(weights) == pytest.approx(1, abs=1e-12)
        assert weights == sorted(weights, reverse=True)
    rows = [row for rows in lists for row in rows]
    column = {name: [row[name] for row in rows] for name in rows[0]}
    assert column["pattern"] == [PATTERNS[at].id if at >= 0 else None for at in found.pattern]
    np.testing.assert_allclose(column["weight"], found.weight, atol=1e-7 * max(COUNTS))
    np.testing.assert_allclose(np.transpose([column["vx"], column["vy"]]), found.mean, atol=6e-8)
    for name in "cov", "mean_cov":
        np.testing.assert_allclose(column[name], getattr(found, name), atol=1.1e-7)
        assert np.linalg.eigvalsh(column[name]).min() > 0


@pytest.mark.parametrize("scale", [1e15, np.nan])
def test_a_number_that_cannot_be_written_raises(scale):
    with pytest.raises(ValueError, match="beyond"):
        decoded(candidates(scale), msgpack=False)
