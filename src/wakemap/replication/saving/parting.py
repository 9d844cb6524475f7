"""Lets a fold rewrite the pieces of one boot, as a craft must to keep rows that a discard spares.

A rewritten piece holds the same calls under the same name. It replaces the old one on this disk
alone, so that a mend here makes of it what the fold did.
"""

from collections.abc import Callable
from functools import cache

from wakemap.replication.saving.guests import cover
from wakemap.replication.saving.ledger import Ledger, unpacked
from wakemap.replication.state import heads
from wakemap.replication.state.cold import Missing, own_name
from wakemap.replication.state.links import REPEAT, Call
from wakemap.replication.state.registers import Codec, Summary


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
    guests = (call for run in link.guests for call, rows in run.calls() if rows > REPEAT)
    names = [name for name, is_needed in cover({*filter(takes, guests)}, changed) if is_needed]
    if link.own and stream != writing:
        names.append(own_name(link))
    pieces = {name: piece for name in names if (piece := changed(name))}
    for name, piece in pieces.items():
        if name in ledger.cold.items:
            ledger.cold.drop(name)
        ledger.cold.put(name, codec.diff(b"", piece))
    return [*pieces.values()]
