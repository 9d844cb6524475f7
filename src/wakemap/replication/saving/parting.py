"""Lets a fold rewrite the pieces of one boot, as a craft must to keep rows that a discard spares.

A rewritten piece holds the same calls under the same name. It replaces the old one on this disk
alone, so that a mend here makes of it what the fold did.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import cache

from wakemap.replication.saving.guests import cover, put_block
from wakemap.replication.saving.ledger import Ledger, unpacked
from wakemap.replication.state import heads
from wakemap.replication.state.cold import LEVELS, Missing, guest_name, own_name
from wakemap.replication.state.links import REPEAT, Call, Link
from wakemap.replication.state.registers import Codec, Summary


def _guests(link: Link) -> Iterator[Call]:
    return (call for run in link.guests for call, rows in run.calls() if rows > REPEAT)


def lacking(ledger: Ledger, among: Iterable[Summary], stream: int) -> set[bytes]:
    """The names of that boot's pieces that another disk made, and of blocks that would serve."""
    names: dict[bytes, bool] = {}
    for head in among:
        with suppress(Missing):
            if link := heads.link_of(ledger.cold, head, stream):
                names |= cover({*_guests(link)}, ledger.piece)
                names |= {own_name(link): True} if link.own else {}
    absent = {name for name in names if ledger.piece(name) is None}
    return absent if any(names[name] for name in absent) else set()


def rewrite(
    ledger: Ledger,
    codec: Codec,
    head: Summary,
    writing: int,
    stream: int,
    takes: Callable[[Call], bool],
    change: Callable[[bytes], bytes | None],
) -> list[bytes] | None:
    """The new pieces, or None if the head lacks that boot.

    It leaves those that `change` declines, the guests that it does not take, and the piece of the
    boot that is `writing`, which the fold has itself.
    """

    @cache
    def changed(name: bytes) -> bytes | None:
        return change(piece) if (piece := unpacked(codec, ledger.piece(name))) else None

    try:
        link = heads.link_of(ledger.cold, head, stream)
    except Missing:
        return None
    if link is None:
        return None
    guests = {*filter(takes, _guests(link))}
    names = [name for name, is_needed in cover(guests, changed) if is_needed]
    if link.own and stream != writing:
        names.append(own_name(link))
    pieces = {name: piece for name in names if (piece := changed(name))}
    for name, piece in pieces.items():
        if name in ledger.cold.items:
            ledger.cold.drop(name)
        ledger.cold.put(name, codec.diff(b"", piece))
    renewed = {*pieces}
    for level in range(1, LEVELS + 1):  # A block may hold another boot's guests too.
        for call in sorted(guests):
            is_stale = guest_name(call, level - 1) in renewed
            if is_stale and (name := guest_name(call, level)) not in renewed:
                renewed.add(name)
                if name in ledger.cold.items:
                    put_block(ledger.cold, codec, call, level, is_anew=True)
    return [*pieces.values()]
