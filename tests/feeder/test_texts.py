"""A pipe's text is known by all its bytes, and is let go of only once they are saved."""

import os
import select
import subprocess
from contextlib import closing
from unittest.mock import create_autospec

import numpy as np
import pytest
from client.scripted import ScriptedCraft, serving
from feeder.feeding import HEADER, finish
from feeder.test_copies import Neighbour
from feeder.test_pipes import lines, seconds, table
from readers.eight_rows import until
from readers.sentences import T, framed

from wakemap.feeder.ages import stamp
from wakemap.feeder.backlog import Backlog, Entry, Label
from wakemap.feeder.leftovers import Leftovers
from wakemap.feeder.next_calls import Call
from wakemap.readers import FileOptions
from wakemap.readers.spool import Spool, State, note_decoded
from wakemap.readers.streams import Streams

QUIET = (framed("AITXT,01,01,25,AIS: no signal") + "\r\n").encode()


def spool_of(folder, text, apis=("a",), decoded=None):
    """With `decoded`, as a live run has left it."""
    spool = Spool.new(folder, State("", [*apis]))
    os.write(spool.fileno(), text)
    if decoded is not None:
        spool.note(is_live=True, fleet="ours", head=HEADER.encode() * text.startswith(b"Base"))
        note_decoded(spool.folder, decoded)
        spool.shorten()
        spool.close()
    return spool


def leftovers(folder):
    return Leftovers(folder, FileOptions(), lambda _: None, lambda fleet: fleet == "ours")


def to_decode(folder, text, cuts=(), apis=("a",)):
    """What a feeder would decode, if the text came in these parts. None if it takes it for new."""
    left, own = leftovers(folder), spool_of(folder, b"", apis)
    ends = [*cuts, len(text)]
    for start, end in zip([0, *cuts], ends, strict=True):
        os.write(own.fileno(), text[start:end])
        if (found := left.resume(own, is_all=end == len(text))) or not left.is_undecided:
            break
    if not found:
        return own.close()
    os.write(found.fileno(), text[end:])
    spools = [*left.undecoded(found), found]
    rest = b"".join(its.read(its.decoded, its.size) for its in spools)
    for spool in spools:
        note_decoded(spool.folder, spool.size)
        spool.shorten()
        spool.close()
    return rest


@pytest.mark.parametrize("seed", range(54))
def test_of_a_growing_log_each_byte_is_decoded_once_wherever_tail_begins(tmp_path, seed):
    rng, log, count = np.random.default_rng(seed), [], 0

    def grow():
        nonlocal count
        before, rows = len(log), int(rng.choice([1, 5, 300]))
        log.extend([QUIET] * rng.choice([0, 2, 300]))
        log.extend(lines(range(count, count := count + rows), T).splitlines(keepends=True))
        last_row = len(log) - 1
        log.extend([QUIET] * rng.choice([0, 2, 300]))
        return b"".join(log[before:]), last_row

    text, last_row = grow()
    decoded = len(b"".join(log[: rng.integers(len(log) + 1)]))
    spool_of(tmp_path, text, decoded=decoded)
    owed = text[decoded:]
    for run in range(4):
        first = rng.choice([0, last_row, rng.integers(last_row + 1)])
        more, last_row = grow()
        text = b"".join(log[first:])
        cuts = np.unique(rng.integers(1, 60_000, 0 if first else 3))
        assert to_decode(tmp_path, text, cuts[cuts < len(text)], [f"{run}"]) == owed + more
        owed = b""
    assert len([*tmp_path.glob("pipe-*")]) == 1


@pytest.mark.parametrize("rows", [3, 500])
@pytest.mark.parametrize("spell", [100, 600])
def test_a_quiet_spell_like_the_last_texts_proves_nothing(tmp_path, rows, spell):
    text = lines(range(600), T) + QUIET * spell
    spool_of(tmp_path, text, decoded=len(text))
    assert to_decode(tmp_path, lines(range(600, 600 + rows), T) + QUIET * spell) is None


def test_a_log_that_has_lost_its_end_goes_on_from_where_it_differs(tmp_path):
    spool_of(tmp_path, text := lines(range(600), T), decoded=len(text))
    log = lines(range(590), T) + lines([700], T)
    assert to_decode(tmp_path, log) == lines([700], T)
    assert to_decode(tmp_path, log + lines([701], T)) == lines([701], T)


def test_a_text_that_breaks_off_before_the_old_end_adds_nothing(tmp_path):
    spool_of(tmp_path, text := lines(range(900), T), decoded=len(text))
    assert to_decode(tmp_path, text[:20_000], [100]) == b""
    assert to_decode(tmp_path, text + lines([900], T), [100, 5000]) == lines([900], T)


def test_a_rotated_log_that_comes_slowly_is_known_from_its_first_blocks(tmp_path):
    spool_of(tmp_path, text := lines(range(2000), T), decoded=len(text))
    assert to_decode(tmp_path, lines(range(700, 2001), T), [9000, 50_000]) == lines([2000], T)


def test_a_feeder_says_once_that_it_waits_for_the_old_end(tmp_path):
    spool_of(tmp_path, text := lines(range(9), T), decoded=len(text))
    left = Leftovers(tmp_path, FileOptions(), (said := []).append, lambda _: True)
    with closing(spool_of(tmp_path, text[:300])) as own:
        assert not (left.resume(own, is_all=False) or left.resume(own, is_all=False))
    assert len(said) == 1


def test_a_record_outlasts_many_other_pipes(tmp_path):
    spool_of(tmp_path, text := lines(range(9), T), decoded=len(text))
    for number in range(20):
        spool_of(tmp_path, other := lines([100 + number], T), decoded=len(other))
    assert to_decode(tmp_path, other) == b""
    assert to_decode(tmp_path, text) == b""


def spool_of_0_9_0(tmp_path, text):
    (folder := tmp_path / "pipe-0").mkdir()
    (folder / f"{len(text) - 4096}.raw").write_bytes(text[-4096:])
    note_decoded(folder, len(text))
    Spool(folder, State("", ["a"], is_live=True, fleet="ours")).close()


@pytest.mark.parametrize("cut", [3, 40])
def test_a_last_line_that_gave_a_row_gives_none_when_it_is_finished(tmp_path, cut):
    text, is_row = table(range(5), T), cut == 3
    with closing(Spool(spool_of(tmp_path, text[:-cut], decoded=len(text) - cut).folder)) as old:
        old.note(given=old.size * is_row, has_ended=True)
    more = table([5], T, "")
    assert to_decode(tmp_path, text + more) == text[-cut:] * (not is_row) + more


def test_any_feeder_that_finds_the_folder_restored_marks_its_spools(tmp_path):
    spool_of(tmp_path, text := lines(range(9), T), decoded=len(text))
    (tmp_path / "restored").touch()
    Backlog.heed_restored(tmp_path)
    assert to_decode(tmp_path, text) is None


@pytest.mark.long
def test_a_named_pipe_keeps_its_header_when_its_craft_change(feed, pipe, craft, now):
    pipe.write(table([-20], now))
    process = feed(pipe.name, craft)
    until(lambda: craft.news)
    process.terminate()
    finish(process)
    pipe.write(table([-10], now, ""))
    with serving(ScriptedCraft()) as other:
        process = feed(pipe.name, other)
        until(lambda: other.news)
        pipe.close()
        finish(process)
    assert seconds(craft, now) + seconds(other, now) == [-20, -10]


@pytest.mark.long
def test_a_pipe_that_is_no_live_source_is_fed_on_and_its_rest_is_kept(feed, craft, tmp_path):
    def write(first):
        rows = (f"{T + n},{1000 + 5 * n},9000,5,0\n" for n in range(first, first + 10))
        os.write(into, ("t,x,y,vx,vy\n" * (not first) + "".join(rows)).encode())

    out, into = os.pipe()
    process = feed("-", craft, stdin=out)
    for first in 0, 10:
        write(first)
        until(lambda first=first: len(craft.rows()) == first + 10)
    craft.chance, craft.can_save = lambda: "refused", False
    write(20)
    until(lambda: not select.select([out], [], [], 0)[0])
    process.terminate()
    said = finish(process, code=1)["stderr"]
    [kept] = tmp_path.glob("wakemap/unsent-*")
    assert str(kept) in said and kept.read_text().count("\n") == 31


@pytest.mark.long
def test_a_pipe_exits_1_while_a_backlog_of_its_source_must_wait(feed, tmp_path, now):
    claims = {"gone": Call("http://127.0.0.1:1", "f0", 1 << 40)}
    label = Label("-", frozenset(), "scripted", claims=claims)
    with closing(Backlog.new(tmp_path / "wakemap", label)) as backlog:
        backlog.spool(Entry(stamp(), [(now - 9, -4, 53.8, 0, 0, 367000001, True)]))
    with serving(Neighbour()) as craft:
        process = feed("-", craft, stdin=subprocess.PIPE)
        print(lines([0], now).decode(), file=process.stdin, flush=True)
        until(craft.rows)
        assert finish(process, code=1)["waiting"] == 1


@pytest.mark.parametrize("first", [300, 1900, 1997])
@pytest.mark.parametrize("head", [HEADER, ""], ids=["with its header", "without"])
def test_a_table_may_begin_again_at_any_row(tmp_path, head, first):
    spool_of(tmp_path, text := table(range(2000), T), decoded=len(text))
    assert to_decode(tmp_path, table(range(first, 2001), T, head)) == table([2000], T, "")


def test_a_table_of_other_columns_is_not_searched_by_the_old_ones(tmp_path, monkeypatch):
    spool_of(tmp_path, text := table(range(9), T), decoded=len(text))
    monkeypatch.setattr(
        Streams, "rows", rows := create_autospec(Streams.rows, side_effect=Streams.rows)
    )
    other = b"".join(b"A,%d,5,0,-4,53.8\n" % (T + n) for n in range(20_000))
    assert to_decode(tmp_path, b"track,t,vx,vy,lon,lat\n" + other) is None
    assert to_decode(tmp_path, other) is None
    assert rows.call_count < 1000


@pytest.mark.parametrize("spell", [0, 200])
def test_what_0_9_0_has_let_go_of_stands_for_no_other_text(tmp_path, spell):
    text = lines(range(900), T) + QUIET * spell
    spool_of_0_9_0(tmp_path, text)
    for other in table(range(50), T), lines(range(1000, 1100), T) + QUIET * spell:
        assert to_decode(tmp_path, other, [500]) is None
        assert to_decode(tmp_path, other) is None
    assert to_decode(tmp_path, text + lines([900], T)) == lines([900], T)


def test_a_start_that_was_refused_is_not_passed_over_by_itself(tmp_path):
    start, text = lines(range(300), T), lines(range(900), T)
    with closing(Spool(spool_of(tmp_path, text, decoded=len(text)).folder)) as old:
        old.note(refused=len(start))
    assert to_decode(tmp_path, start, [500]) is None
    assert to_decode(tmp_path, text + lines([900], T), [500]) == lines([900], T)
