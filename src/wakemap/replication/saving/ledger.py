"""What a craft must find on its disk after a crash, as records by key.

    state       the epoch of its last card, and whether it doubts its disk
    roster      the newest signed roster
    last        the stream that it last wrote to
    own/S       the newest summary of its own stream S
    floor/S     while a save of S is stalled: the published summary before it. It holds every
                batch of S that this craft has called saved, so a reboot need not await the tail
    kept/S      as a keeper of S: its promise, and the summary that it holds
    model/...   the learners' logs and checkpoints, which are opaque here

A ledger without `state` is a lost disk. Other craft's summaries are in the checkpoint instead.
"""

from collections.abc import Mapping
from functools import partial

from msgspec import Struct, msgpack

from wakemap.replication.effects import Effects
from wakemap.replication.state.registers import Codec, SignedRoster, Summary, Whole


class State(Struct, frozen=True):
    card_epoch: int = 0
    in_doubt: bool = False


def provisioned() -> dict[str, bytes]:
    """The records of a craft that has never run."""
    return {"state": msgpack.encode(State())}


class Ledger:
    """The attributes show each write at once; `Effects.when_durable` tells when it is safe."""

    def __init__(self, records: Mapping[str, bytes], io: Effects, codec: Codec) -> None:
        self._io = io
        self._codec = codec
        self.state = State(in_doubt=True)
        self.roster: SignedRoster | None = None
        self.last: int | None = None
        self.own: dict[int, Summary] = {}
        self.floors: dict[int, Summary] = {}
        self._lifting: set[int] = set()
        self._unsynced_foreign = 0
        self.kept: dict[int, tuple[int, Summary | None]] = {}
        for key, value in sorted(records.items()):
            match key.split("/"):
                case ["state"]:
                    self.state = msgpack.decode(value, type=State)
                case ["roster"]:
                    self.roster = codec.read_roster(value)
                case ["last"]:
                    self.last = msgpack.decode(value, type=int)
                case ["own", stream]:
                    self.own[int(stream)] = codec.read_summary(msgpack.decode(value, type=Whole))
                case ["floor", stream]:
                    if whole := msgpack.decode(value, type=Whole | None):
                        self.floors[int(stream)] = codec.read_summary(whole)
                case ["kept", stream]:
                    promised, whole = msgpack.decode(value, type=tuple[int, Whole | None])
                    self.kept[int(stream)] = promised, codec.read_summary(whole) if whole else None
                case ["model", *_]:
                    pass
                case _:
                    raise ValueError(f"an unknown record {key!r}")

    def put_state(self, state: State) -> None:
        self.state = state
        self._io.write("state", msgpack.encode(state))

    def put_roster(self, roster: SignedRoster) -> None:
        self.roster = roster
        self._io.write("roster", roster.signed)

    def put_last(self, stream: int) -> None:
        if stream != self.last:
            self.last = stream
            self._io.write("last", msgpack.encode(stream))

    def put_own(self, summary: Summary) -> None:
        self.own[summary.key] = summary
        self._io.write(f"own/{summary.key}", msgpack.encode(self._codec.whole(summary)))

    def put_foreign(self, summary: Summary) -> None:
        """An own stream's summary that was published without this disk."""
        self.put_own(summary)
        self._unsynced_foreign += 1
        self._io.when_durable(self._foreign_synced)

    def _foreign_synced(self) -> None:
        self._unsynced_foreign -= 1

    def put_floor(self, summary: Summary) -> None:
        if self.floors.get(summary.key) is not summary:
            self.floors[summary.key] = summary
            self._io.write(f"floor/{summary.key}", msgpack.encode(self._codec.whole(summary)))

    def may_say_saved(self, stream: int, n: int) -> bool:
        """Whether a boot from this disk would await batch `n`. If not, it will after a commit."""
        floor = self.floors.get(stream)
        if floor is None or n <= floor.n:
            return not self._unsynced_foreign
        self.lift_floor(stream)
        return False

    def lift_floor(self, stream: int) -> None:
        if stream not in self._lifting:
            self._lifting.add(stream)
            self._io.write(f"floor/{stream}", msgpack.encode(None))
            self._io.when_durable(partial(self._lifted, self.floors[stream]))

    def _lifted(self, floor: Summary) -> None:
        self._lifting.remove(floor.key)
        if self.floors[floor.key] is floor:
            del self.floors[floor.key]

    def put_kept(self, stream: int, promised: int, held: Summary | None) -> None:
        self.kept[stream] = promised, held
        self._io.write(
            f"kept/{stream}", msgpack.encode((promised, held and self._codec.whole(held)))
        )
