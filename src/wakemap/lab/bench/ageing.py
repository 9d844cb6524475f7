"""Gives a new fleet the disks of one that has been in service, with the real model's bodies.

A day of batches would take the fleet's cores a day. So until the last two minutes, each vessel is
measured every ten seconds, and a batch holds a minute. Rows weigh as much as their gaps, so the
cells get the same vessel time. journal/old-fleets.md compares that with a batch every second.

Time that two sides have spent apart is put on the disks too, from a true batch every second.
"""

import os
import pickle
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from hashlib import blake2b
from pathlib import Path
from random import Random
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace
from scipy.spatial.distance import cdist

from wakemap import model
from wakemap.admin.authority import Authority
from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.credentials import Bundle
from wakemap.lab.worker import SPAWN
from wakemap.lab.worlds import World
from wakemap.lab.worlds.flows import Ints
from wakemap.node.bodies import codec_of
from wakemap.node.storage.batch_log import BatchLog
from wakemap.node.storage.store import Store
from wakemap.replication import QUORUM, Codec, Effects, home, owner, provisioned
from wakemap.replication.limits import LIMITS
from wakemap.replication.saving.ledger import Held, Ledger
from wakemap.replication.state.cold import Cold
from wakemap.replication.state.landmarks import EVERY
from wakemap.replication.state.links import Chain, Link
from wakemap.replication.state.registers import Summary
from wakemap.replication.state.replica import Replica
from wakemap.replication.state.streams import epoch_of, new_stream

START_T = 1_767_600_000.0
"""When an old fleet began. Its traffic goes on from `START_T` plus its age."""
_GAP_S = 10
"""At 20, chance splits some cells."""
_BATCH_S = 60
_LAST_S = 120
PARTING_S = EVERY // 2
"""From the aged bodies, which are a landmark, to a parting. On average it lies midway."""
_FAR_M = 1e7
_T = TypeVar("_T")
_SOURCES = "model/learn/*.py", "model/publish/*.py", "model/learner.py", "model/settings/*.py"
_KERNELS = "kernels/*.pyx", "kernels/*.pxi"


class Aged(NamedTuple):
    """One sector's head."""

    batches: int
    coarse: bytes
    fine: bytes
    learner: bytes


def age(world: World, sectors: Sequence[int], age_s: int) -> dict[int, Aged]:
    """Each head is a landmark. Else a craft that begins at its dock could not catch up by leaps."""
    aged = _cached(world, sectors, partial(age_here, world, age_s), age_s)
    return {s: its._replace(batches=max(age_s // EVERY, 1) * EVERY) for s, its in aged.items()}


def apart(world: World, sectors: Sequence[int], age_s: int, apart_s: int) -> dict[int, list[Aged]]:
    """Each stream's last landmark before a parting, itself then, its later landmarks, and itself
    `apart_s` after the parting."""
    work = partial(_go_on, world, age(world, sectors, age_s), age_s, PARTING_S + apart_s)
    return _cached(world, sectors, work, age_s, apart_s)


def _cached(
    world: World,
    sectors: Sequence[int],
    work: Callable[[Sequence[int]], dict[int, _T]],
    *spans_s: int,
) -> dict[int, _T]:
    """On every core. The result is kept in the user's cache until the model's code changes."""
    package = Path(model.__file__).parents[1]
    paths = (path for pattern in _SOURCES + _KERNELS for path in sorted(package.glob(pattern)))
    code = [path.read_bytes() for path in paths]
    given = world.kind, world.seed, world.area, len(world.sectors), [*sectors], *spans_s, code
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "wakemap")
    path = cache / f"aged-{blake2b(repr(given).encode(), digest_size=8).hexdigest()}.pickle"
    if not path.exists():
        cores = min(len(os.sched_getaffinity(0)), len(sectors))
        with ProcessPoolExecutor(cores, SPAWN) as pool:
            shares = pool.map(work, (sectors[i::cores] for i in range(cores)))
            aged = {sector: its for share in shares for sector, its in share.items()}
        cache.mkdir(parents=True, exist_ok=True)
        (draft := path.with_suffix(f".{os.getpid()}")).write_bytes(pickle.dumps(aged))
        draft.replace(path)
    return pickle.loads(path.read_bytes())


def _go_on(
    world: World, aged: dict[int, Aged], age_s: int, span_s: int, sectors: Sequence[int]
) -> dict[int, list[Aged]]:
    now = {sector: aged[sector] for sector in sectors if sector in aged}
    learners = {sector: model.Learner.restore(its.learner) for sector, its in now.items()}
    pasts = {sector: [its._replace(fine=b"", learner=b"")] for sector, its in now.items()}
    for second, scans in enumerate(world.traffic(now, START_T, range(age_s, age_s + span_s)), 1):
        for sector, batch, _ in scans:
            its, fine = now[sector], learners[sector].fold(batch)
            now[sector] = its = Aged(its.batches + 1, model.publish(its.coarse, fine), fine, b"")
            if not its.batches % EVERY and PARTING_S < second < span_s:
                pasts[sector].append(its._replace(fine=b""))
        for sector, its in now.items() if second in (PARTING_S, span_s) else ():
            pasts[sector].append(its._replace(learner=learners[sector].state()))
    return pasts


def age_here(world: World, age_s: int, sectors: Sequence[int]) -> dict[int, Aged]:
    """In this process, and with no cache."""
    last_s = max(age_s - _LAST_S, 0)
    seconds = [*range(0, last_s, _GAP_S), *range(last_s, age_s)]
    learners = defaultdict[int, model.Learner](model.Learner)
    bodies = defaultdict[int, tuple[bytes, bytes]](lambda: (b"", b""))
    waiting = defaultdict[int, list[Batch]](list)
    for second, scans in zip(seconds, world.traffic(sectors, START_T, seconds), strict=True):
        for sector, batch, _ in scans:
            waiting[sector].append(batch)
        while waiting and (second >= last_s or second % _BATCH_S < _GAP_S):
            sector, batches = waiting.popitem()
            fine = learners[sector].fold(batches[0] if second > last_s else _thinned(batches))
            bodies[sector] = model.publish(bodies[sector][0], fine), fine
    return {sector: Aged(age_s, *both, learners[sector].state()) for sector, both in bodies.items()}


def _thinned(scans: list[Batch]) -> Batch:
    """One row of each track from each scan."""
    columns = defaultdict[str, list[Any]](list)
    for scan in scans:
        rows = slice(None) if scan.track is None else np.unique(scan.track, return_index=True)[1]
        for name in ("t", "x", "y", "vx", "vy", "track"):
            if (column := getattr(scan, name)) is not None:
                columns[name].append(column[rows])
    joined: dict[str, Any] = {name: np.concatenate(parts) for name, parts in columns.items()}
    if watches := [scan.watch for scan in scans if scan.watch]:
        seconds = sum(watch.seconds for watch in watches)
        joined["watch"] = msgspec.structs.replace(watches[-1], seconds=seconds)
    return Batch(**joined)


def heads(aged: dict[int, Aged], random: Random) -> dict[int, Summary]:
    """By craft. Each has had one boot, and one feed."""
    made = {}
    for craft, its in aged.items():
        stream = new_stream(craft, 0, random)
        chain = Chain(stream, (Link(stream, 1, feeds=((1, 1),)),), n=1, batches=1, before=1)
        made[craft] = Summary(
            home(craft), epoch_of(stream), its.batches, chain, its.coarse, its.fine
        )
    return made


def holders(places: Floats) -> list[list[int]]:
    """For each craft, itself and the nearest, which keep its head."""
    return [away_m.argsort()[: 1 + QUORUM].tolist() for away_m in cdist(places, places)]


def ledger(craft: int, held: Iterable[Summary], codec: Codec, learner: bytes) -> dict[str, bytes]:
    """The records of that craft, as the origin or a keeper of each of these."""
    io = Effects(0.0, Random(0))
    written = Ledger(provisioned(), io, codec)
    for head in held:
        written.hold(Held(head, head.fine))
        if craft == owner(head.key):
            written.put_published(head.public())
            if learner:
                BatchLog({}, io.write).checkpoint(model.Learner.restore(learner), head.exact or b"")
    return provisioned() | (io.take_commit() or {})


def install(folder: Path, aged: dict[int, Aged], places: Floats, seed: int) -> list[Summary]:
    """On the disks of a fleet that has never run. It then boots as after a power cut."""
    authority = Authority(folder)
    made, near = heads(aged, Random(seed)), holders(places)
    bundle = Bundle.load(authority.bundle_folder(0))
    codec = codec_of(bundle.open_roster)
    checkpoint = [codec.whole(head.public()) for head in made.values()]
    for craft in authority.serving():
        held = (head for origin, head in made.items() if craft in near[origin])
        with Store(authority.data_folder(craft), f"{bundle.fleet}/{craft}") as store:
            store.commit(ledger(craft, held, codec, aged[craft].learner if craft in aged else b""))
            store.write_checkpoint(checkpoint)
    return [*made.values()]


def install_apart(
    folder: Path, pasts: dict[int, list[Aged]], places: Floats, sides: Ints, running: int
) -> list[Summary]:
    """The same for two sides, of which the first `running` have gone on.

    Those save with keepers on their side. If the others are few, they have settled what they kept
    of them.
    """
    authority = Authority(folder)
    bundle = Bundle.load(authority.bundle_folder(0))
    codec = codec_of(bundle.open_roster)
    first = heads({craft: past[0] for craft, past in pasts.items()}, Random(0))
    together, parted = holders(places), holders(places + _FAR_M * sides[:, None])

    def version(craft: int, its: Aged) -> Summary:
        return replace(first[craft], n=its.batches, body=its.coarse, fine=its.fine)

    own = []
    for side in range(2):
        io = Effects(0.0, Random(0))
        replica = Replica(len(sides), io, codec, Cold({}, io, codec.window), on_air=True)
        known = {c: p if sides[c] == side < running else p[:2] for c, p in pasts.items()}
        last = {craft: version(craft, past[-1]) for craft, past in known.items()}
        near = {c: parted[c] if sides[c] == side < running else together[c] for c in pasts}
        are_few = sum(sides[craft] != side for craft in pasts) <= LIMITS.few_off
        for craft, past in known.items():
            for its in past:
                replica.offer(version(craft, its))
            if are_few and sides[craft] != side < running and side in sides[near[craft]]:
                replica.offer(last[craft].settle())
        checkpoint = replica.checkpoint()()
        for craft in np.flatnonzero(sides == side).tolist():
            held = (head for origin, head in last.items() if craft in near[origin])
            learner = known[craft][-1].learner if craft in known else b""
            with Store(authority.data_folder(craft), f"{bundle.fleet}/{craft}") as store:
                store.commit(ledger(craft, held, codec, learner))
                store.write_checkpoint(checkpoint)
        own += [head for craft, head in last.items() if sides[craft] == side]
    return own
