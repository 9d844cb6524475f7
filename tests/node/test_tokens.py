"""Read tokens and feed ids."""

from random import Random

import pytest
from msgspec import msgpack

from wakemap.node.api.tokens import Tokens
from wakemap.replication import FeedId, Term, owner
from wakemap.replication.state.registers import new_stream

YEAR_OF_BATCHES = 365 * 86_400
OLD_TOKEN = "AYZjAEAGAGDEA1mH07n7NzvULg"  # Made by release 0.2.0.


def read(token, known):
    return Tokens(b"secret").version(token, known)


def write(version):
    return Tokens(b"secret").token(version)


def test_a_token_of_300_craft_with_three_streams_and_ten_years_each_fits_8_kb():
    random = Random(0)
    streams = [new_stream(craft, random) for craft in range(300) for _ in range(3)]
    version = {stream: random.randrange(10 * YEAR_OF_BATCHES * 2 // 3) for stream in streams}
    token = write(version)
    assert len(token) < 7200
    assert read(token, streams) == version


def test_a_stream_that_the_reader_lacks_is_lacking_and_names_its_craft():
    known, other = (new_stream(craft, Random(craft)) for craft in (3, 7))
    lacking = read(write({known: 1, other: 0}), [known]).keys() - {known}
    assert [*map(owner, lacking)] == [7]


@pytest.mark.parametrize("covered", [(0,), (1,), (0, 1), (0, 2)])
def test_streams_with_one_short_name_are_told_apart(covered):
    alike, other = [(high << 16 | 5) << 16 | 3 for high in (1, 2, 3)], new_stream(4, Random(0))
    version = {alike[i]: 10 + i for i in covered} | {other: 1}
    assert read(write(version), [*alike, other]) == version
    without = [*alike[: covered[0]], *alike[covered[0] + 1 :], other]
    assert read(write(version), without).keys() - without


def test_tokens_and_feeds_of_older_releases_are_read():
    tokens, (one, two) = Tokens(b"secret"), (5 << 16 | 1, 9 << 16 | 2)
    assert read(OLD_TOKEN, []) == {one: 7, two: 300}
    feed = tokens._seal(b"feed", msgpack.encode((one, (2, 3), 4, 6)))
    assert tokens.feed(feed) == FeedId(one, 4, 6, Term(4, (2, 3), (2, 3)))


def test_another_fleets_token_is_refused():
    with pytest.raises(ValueError, match="not from this fleet"):
        read(Tokens(b"other").token({5 << 16: 1, 6 << 16: 1}), [])
