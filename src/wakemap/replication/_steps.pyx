"""What is done for each step that a craft relays: log it, apply it, find it and pack it.

A craft meets each stream about once a second, on cold caches, so the cost is the number of objects
touched. An entry is therefore flat, and a `Summary` is made only when somebody asks for it.
Indexing is checked, but for the walk over an entry's own log.
"""

cimport cython
from cpython cimport array
from cpython.bytes cimport PyBytes_FromStringAndSize
from libc.string cimport memcpy

from wakemap.replication import registers, rice, wire

LOGGED_STEPS = 64
cdef int LOGGED_HEARTBEATS = 16, SPARE_STEPS = 16
cdef int LANES = wire.LANES, MAX_REGISTERS = wire.MAX_REGISTERS
cdef long long COUNTS = registers.COUNTS
cdef bytes USUAL_STEP = registers.USUAL_STEP


@cython.final
@cython.no_gc
cdef class Entry:
    # A record of the log is the step; the epoch before it, if it changed that and not the count;
    # and four bytes: twice the step's size, plus one if the epoch is there.
    cdef readonly long long epoch, n
    cdef readonly int slot
    cdef readonly bint is_stream
    cdef bint usual
    cdef int craft, logged, most
    cdef double rose_at
    cdef readonly object key
    cdef bytes body
    cdef bytearray log
    cdef object made, keepers, feeds, packed

    def __init__(self, int slot, register):
        self.slot, self.key, self.craft = slot, register.key, registers.owner(register.key)
        self.is_stream = isinstance(register, registers.Summary)
        self.most = LOGGED_STEPS if self.is_stream else LOGGED_HEARTBEATS
        self.log, self.rose_at = bytearray(), float("nan")
        self.epoch, self.n, self.made = register.epoch, register.n, register

    def __sizeof__(self):
        return 128 + self.log.__sizeof__() + len(self.body or b"")

    @property
    def register(self):
        if self.made is None:
            self.made = registers.Summary(
                self.key, self.epoch, self.n, self.keepers, self.feeds, self.body
            )
        return self.made

    @property
    def advanced_at(self):
        return self.rose_at if self.rose_at == self.rose_at else None

    def whole(self, codec):
        if self.packed is None:
            self.packed = codec.whole(self.register)
        return self.packed

    cdef int append(self, bytes step, bint new_epoch) except -1:
        cdef unsigned int tail = len(step) << 1 | new_epoch
        cdef Py_ssize_t at
        self.log += step
        if new_epoch:
            self.log += PyBytes_FromStringAndSize(<char*>&self.epoch, 8)
        self.log += PyBytes_FromStringAndSize(<char*>&tail, 4)
        self.logged += 1
        if self.logged == self.most + SPARE_STEPS:
            at = len(self.log)
            for _ in range(self.most):
                memcpy(&tail, <char*>self.log + at - 4, 4)
                at -= 4 + 8 * (tail & 1) + (tail >> 1)
            self.log, self.logged = self.log[at:], self.most
        return 0

    cpdef list steps_from(self, long long epoch, long long n):
        cdef list steps = []
        cdef char* at = <char*>self.log + len(self.log)
        cdef long long from_epoch = self.epoch, from_n = self.n
        cdef unsigned int tail
        for _ in range(min(self.logged, self.most)):
            memcpy(&tail, at - 4, 4)
            at -= 4 + 8 * (tail & 1)
            if tail & 1:
                memcpy(&from_epoch, at, 8)
            else:
                from_n -= 1
            at -= tail >> 1
            steps.append(PyBytes_FromStringAndSize(at, tail >> 1))
            if from_n == n and from_epoch == epoch:
                steps.reverse()
                return steps
        return None


cdef class Table:
    cdef readonly dict entries
    cdef readonly set advanced
    cdef readonly array.array keys, epochs, counts, heard_at
    cdef list by_slot
    cdef int me
    cdef object io, patch

    def __init__(self, int me, io, patch):
        self.me, self.io, self.patch = me, io, patch
        self.entries, self.by_slot, self.advanced = {}, [None], set()
        self.keys, self.epochs, self.counts = [array.array("q", [x]) for x in (-1, -1, 0)]
        self.heard_at = array.array("d")

    def _add(self, register):
        cdef Entry entry = Entry(len(self.by_slot), register)
        if entry.slot >= MAX_REGISTERS:
            raise ValueError("too many streams")
        self.entries[entry.key] = entry
        self.by_slot.append(entry)
        self.keys.append(entry.key)
        self.epochs.append(entry.epoch)
        self.counts.append(entry.n)
        self.heard_at.extend([float("-inf")] * (entry.craft + 1 - len(self.heard_at)))
        return entry

    def _put(self, Entry entry not None, register, bytes step):
        if step is None:
            entry.log, entry.logged = bytearray(), 0
        else:
            entry.append(step, register.epoch != entry.epoch)
        if register.n > entry.n:
            entry.rose_at = self.io.now
        entry.epoch, entry.n, entry.made, entry.packed = register.epoch, register.n, register, None
        if entry.is_stream:
            entry.keepers, entry.feeds, entry.body = register.keepers, register.feeds, register.body
            live_feed = bool(entry.feeds) and entry.feeds[-1].epoch == entry.epoch
            entry.usual = live_feed and entry.craft != self.me
        self.changed(entry, self.io.now)

    cdef int changed(self, Entry entry, double now) except -1:
        self.epochs.data.as_longlongs[entry.slot] = entry.epoch
        self.counts.data.as_longlongs[entry.slot] = entry.n
        if entry.is_stream:
            self.heard_at.data.as_doubles[entry.craft] = now
            self.advanced.add(entry.key)
        return 0

    cdef int take_usual(self, Entry entry, bytes step, double now) except -1:
        """`Codec.after` for one more batch of the feed that wrote last, in another's stream."""
        entry.body = self.patch(entry.body, step[1:])
        entry.append(step, False)
        entry.n, entry.rose_at, entry.made, entry.packed = entry.n + 1, now, None, None
        return self.changed(entry, now)

    def take(
        self,
        list runs,
        const int[::1] ranked,
        const long long[::1] epochs,
        const long long[::1] counts,
    ):
        cdef Entry entry
        cdef list steps
        cdef bytes step
        cdef Py_ssize_t rank
        cdef int slot
        cdef double now = self.io.now
        misfit = None
        for rank, steps in runs:
            slot = ranked[rank] if rank < len(ranked) else 0
            if not slot:
                raise ValueError("a step for no register")
            entry = self.by_slot[slot]
            if entry.n != counts[slot] or entry.epoch != epochs[slot]:
                taken = entry.steps_from(epochs[slot], counts[slot])
                if taken is None or taken != steps[: len(taken)]:
                    continue
                steps = steps[len(taken) :]
            try:
                for step in steps:
                    if step[0] == 0 and entry.usual and entry.n + 1 < COUNTS:
                        self.take_usual(entry, step, now)
                    else:
                        self._apply(entry, step)
            except ValueError as error:  # It may come in every reply, and must not block the rest.
                misfit = error
        return misfit

    def match(self, const long long[::1] keys, const int[::1] earlier):
        cdef const long long[::1] own_keys = self.keys
        cdef array.array result = array.clone(array.array("i"), len(keys), True)
        cdef int[::1] slots = result
        cdef bytearray named = bytearray(len(own_keys))
        cdef Py_ssize_t at
        for at in range(len(keys)):
            if at < len(earlier) and own_keys[earlier[at]] == keys[at]:
                slots[at] = earlier[at]
            elif (entry := self.entries.get(keys[at])) is not None:
                slots[at] = (<Entry?>entry).slot
            named[slots[at]] = 1
        return result, [self.by_slot[at] for at in range(1, len(named)) if not named[at]]

    def ahead_of(
        self,
        const int[::1] ranked,
        const long long[::1] epochs,
        const long long[::1] counts,
        const int[::1] own_slots,
        int lanes,
        int short_gap,
    ):
        cdef const long long[::1] own_keys = self.keys
        cdef const long long[::1] own_epochs = self.epochs, own_counts = self.counts
        cdef list runs = [], rest = [], steps
        cdef Entry entry
        cdef Py_ssize_t size = 0
        cdef int rank, slot, own
        for rank in range(len(ranked)):
            slot = ranked[rank]
            own = own_slots[slot]
            if not own or own_epochs[own] < epochs[slot] or (
                own_epochs[own] == epochs[slot] and own_counts[own] <= counts[slot]
            ):
                continue
            if not lanes >> own_keys[own] % LANES & 1:
                continue
            entry = self.by_slot[own]
            steps = entry.steps_from(epochs[slot], counts[slot])
            if steps is None or len(steps) > short_gap:
                rest.append((rank, entry, steps))
                continue
            runs.append((rank, steps))
            for step in steps:
                size += len(<bytes>step)
        return runs, size, rest


def pack(list runs):
    cdef list gaps = [], sizes = [], parts = [], steps
    cdef bytes step, part
    cdef Py_ssize_t rank, previous = 0
    if not runs:
        return b"", b""
    for rank, steps in runs:
        for step in steps:
            part = step if step[0] else step[1:]
            gaps.append(rank - previous)
            sizes.append(len(part) << 1 | (step[0] > 0))
            parts.append(part)
            previous = rank
    return rice.pack(gaps, sizes), b"".join(parts)


def unpack(bytes index, bytes data):
    cdef list runs = [], steps = None
    cdef bytes step
    cdef Py_ssize_t gap, size, rank = 0, at = 0
    gaps, sizes = rice.unpack(index, 2) if index else ([], [])
    for gap, size in zip(gaps, sizes, strict=True):
        if gap >= MAX_REGISTERS or size == 1 or size >> 1 > len(data) - at:
            raise ValueError("a step that is empty, or out of range")
        step = data[at : at + (size >> 1)]
        at, rank = at + (size >> 1), rank + gap
        if gap or steps is None:
            steps = []
            runs.append((rank, steps))
        steps.append(step if size & 1 else USUAL_STEP + step)
    if at != len(data):
        raise ValueError("steps of the wrong length")
    return runs
