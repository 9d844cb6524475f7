"""Read tokens and feed ids."""

from math import log2
from random import Random

import pytest
from msgspec import msgpack

from wakemap.node.reading.tokens import Tokens
from wakemap.replication import FeedId, migrate
from wakemap.replication.state.streams import LAST_KEY, joined, new_stream

YEAR_OF_BATCHES = 365 * 86_400
OLD_TOKEN = "AYZjAEAGAGDEA1mH07n7NzvULg"  # Made by release 0.2.0.


def read(token):
    return Tokens(b"secret").version(token)


def write(version):
    return Tokens(b"secret").token(version)


def test_a_token_of_300_craft_with_two_streams_and_ten_years_each_fits_8_kb():
    random = Random(0)
    streams = [new_stream(c, random.randrange(3000), random) for c in range(300) for _ in range(2)]
    version = {stream: random.randrange(10 * YEAR_OF_BATCHES * 2 // 3) for stream in streams}
    token = write(version)
    assert len(token) < 7200
    assert read(token) == version


def test_a_token_of_three_streams_a_craft_is_within_a_tenth_of_what_whole_names_need():
    random, most = Random(0), 10 * YEAR_OF_BATCHES * 2 // 3
    streams = [new_stream(c, r, random) for c in range(300) for r in range(3)]
    version = {stream: random.randrange(most) for stream in streams}
    token = write(version)
    assert len(token) < 1.1 * len(streams) * (24 + log2(most)) / 6
    assert read(token) == version


@pytest.mark.parametrize("bit", range(24))
def test_two_streams_of_one_round_never_share_a_token(bit):
    """With 16 bits a name, three streams a craft would fit in 7,200 characters."""
    one, twin, other = joined(3, 2, 0), joined(3, 2, 1 << bit), joined(4, 1, 5)
    assert read(write({one: 7, other: 1})) == {one: 7, other: 1}
    assert read(write({twin: 7, other: 1})) == {twin: 7, other: 1}


def test_a_token_holds_streams_of_any_round_or_none():
    version = {joined(3, 0, (1 << 40) - 1): 5, joined(3, 1, 0): 6, LAST_KEY: 7}
    assert read(write(version)) == version
    assert read(write({})) == {}
    assert read(write({LAST_KEY: 7})) == {LAST_KEY: 7}


def test_tokens_and_feeds_of_older_releases_are_read():
    tokens, (one, two) = Tokens(b"secret"), (5 << 16 | 1, 9 << 16 | 2)
    assert read(OLD_TOKEN) == {one: 7, two: 300}
    feed = tokens._seal(b"feed", msgpack.encode((one, (2, 3), 4, 6)))
    assert tokens.feed(feed) == migrate.feed(one, 4, 6)
    feed = tokens._seal(b"feed", msgpack.encode((one, (2, 3), 4, 6, 3, (2, 3, 5))))
    assert tokens.feed(feed) == migrate.feed(one, 4, 6)
    assert tokens.feed(tokens.feed_name(FeedId(two, 3))) == FeedId(two, 3)


def test_another_fleets_token_is_refused():
    with pytest.raises(ValueError, match="not from this fleet"):
        read(Tokens(b"other").token({5 << 16: 1, 6 << 16: 1}))
