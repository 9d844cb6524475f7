"""What is done for each step that a craft relays: log it, apply it, find it and pack it.

A craft meets each stream about once a second, on cold caches, so the cost is the number of objects
touched. An entry is therefore flat, and a `Summary` is made only when somebody asks for it.

In a log and on the wire a step is a *part*, and a size whose low bit says that the part is the
whole step. Otherwise the usual first byte is left out.
"""

cimport cython
from cpython cimport array
from cpython.bytearray cimport PyByteArray_Resize
from cpython.bytes cimport PyBytes_FromStringAndSize
from libc.string cimport memcpy, memmove

from wakemap.replication.state import registers
from wakemap.replication import rice
from wakemap.replication import wire

cdef enum:
    STEPS = 64
    LOGGED_HEARTBEATS = 16
    SPARE_STEPS = 16

LOGGED_STEPS = STEPS
cdef int LANES = wire.LANES, MAX_REGISTERS = wire.MAX_REGISTERS
cdef long long COUNTS = registers.COUNTS
cdef bytes USUAL_STEP = registers.USUAL_STEP


cdef struct Record:
    char* part
    unsigned int size
    long long epoch, n  # The version that it starts from.


cdef inline unsigned int size_of(bytes step) except? 0:
    return 2 * len(step) + 1 if step[0] else 2 * len(step) - 2


cdef inline bytes step_of(const char* part, Py_ssize_t size):
    return part[: size >> 1] if size & 1 else USUAL_STEP + part[: size >> 1]


cdef inline void step_back(Record* record) noexcept:
    cdef unsigned int tail
    memcpy(&tail, record.part - 4, 4)
    record.part -= 4 + 8 * (tail & 1)
    if tail & 1:
        memcpy(&record.epoch, record.part, 8)
    else:
        record.n -= 1
    record.size = tail >> 1
    record.part -= record.size >> 1


@cython.final
@cython.no_gc
cdef class Entry:
    # A record of the log is the part; the epoch before it, if it changed that and not the count;
    # and four bytes: twice the size, plus one if the epoch is there.
    cdef readonly long long epoch, n
    cdef readonly int slot
    cdef public int whole_bytes
    cdef readonly bint is_stream
    cdef bint usual
    cdef int craft, logged, most, used
    cdef double rose_at
    cdef readonly object key
    cdef bytes body
    cdef bytearray log
    cdef object made, keepers, feeds, presence, packed

    def __init__(self, int slot, register):
        self.slot, self.key, self.craft = slot, register.key, registers.owner(register.key)
        self.is_stream = isinstance(register, registers.Summary)
        self.most = STEPS if self.is_stream else LOGGED_HEARTBEATS
        self.log, self.rose_at = bytearray(), float("nan")
        self.epoch, self.n, self.made = register.epoch, register.n, register

    def __sizeof__(self):
        return 128 + self.log.__sizeof__() + len(self.body or b"")

    @property
    def register(self):
        if self.made is None and self.is_stream:
            self.made = registers.Summary(
                self.key, self.epoch, self.n, self.keepers, self.feeds, self.body
            )
        elif self.made is None:
            self.made = registers.Card(self.key, self.epoch, self.n, self.presence)
        return self.made

    @property
    def advanced_at(self):
        return self.rose_at if self.rose_at == self.rose_at else None

    def whole(self, codec):
        if self.packed is None:
            self.packed = codec.whole(self.register)
            self.whole_bytes = len(self.packed.data)
        return self.packed

    cdef int append(self, const char* part, unsigned int size, bint new_epoch) except -1:
        cdef unsigned int tail = size << 1 | new_epoch
        cdef int needed = self.used + (size >> 1) + 8 * new_epoch + 4
        if not needed <= len(self.log) <= 3 * needed + 64:
            PyByteArray_Resize(self.log, needed * 3 // 2 + 32)
        cdef char* start = self.log
        memcpy(start + self.used, part, size >> 1)
        if new_epoch:
            memcpy(start + needed - 12, &self.epoch, 8)
        memcpy(start + needed - 4, &tail, 4)
        self.used, self.logged = needed, self.logged + 1
        cdef Record oldest = self.end()
        if self.logged == self.most + SPARE_STEPS:
            for _ in range(self.most):
                step_back(&oldest)
            self.used, self.logged = start + needed - oldest.part, self.most
            memmove(start, oldest.part, self.used)
        return 0

    cdef inline Record end(self) noexcept:
        return Record(<char*>self.log + self.used, 0, self.epoch, self.n)

    cdef int since(self, long long epoch, long long n, Record* found, int most) noexcept:
        """Finds the records after a version, newest first. Returns their number, or 0."""
        cdef Record record = self.end()
        cdef int count
        for count in range(min(self.logged, self.most, most)):
            step_back(&record)
            found[count] = record
            if record.n == n and record.epoch == epoch:
                return count + 1
        return 0

    def steps_from(self, long long epoch, long long n):
        cdef Record found[STEPS]
        cdef int at, count = self.since(epoch, n, found, STEPS)
        return [step_of(found[at].part, found[at].size) for at in reversed(range(count))] or None


@cython.final
cdef class Packer:
    cdef list gaps, sizes
    cdef bytearray parts
    cdef int rank

    def __init__(self):
        self.gaps, self.sizes, self.parts = [], [], bytearray()

    cdef int add(self, int rank, const char* part, unsigned int size) except -1:
        self.gaps.append(rank - self.rank)
        self.sizes.append(size)
        self.parts += part[: size >> 1]
        self.rank = rank
        return 0

    cdef tuple packed(self):
        return rice.pack(self.gaps, self.sizes) if self.gaps else b"", bytes(self.parts)


def pack(runs):
    cdef Packer packer = Packer()
    cdef bytes step
    for rank, steps in runs:
        for step in steps:
            packer.add(rank, <char*>step + (step[0] == 0), size_of(step))
    return packer.packed()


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
            entry.log, entry.logged, entry.used = bytearray(), 0, 0
        else:
            new_epoch = register.epoch != entry.epoch
            entry.append(<char*>step + (step[0] == 0), size_of(step), new_epoch)
        if register.n > entry.n:
            entry.rose_at = self.io.now
        entry.epoch, entry.n, entry.made, entry.packed = register.epoch, register.n, register, None
        if entry.is_stream:
            entry.keepers, entry.feeds, entry.body = register.keepers, register.feeds, register.body
            live_feed = bool(entry.feeds) and entry.feeds[-1].epoch == entry.epoch
            entry.usual = live_feed and entry.craft != self.me
        elif isinstance(register, registers.Card):
            entry.presence, entry.usual = register.presence, entry.craft != self.me
        self.changed(entry, self.io.now)

    cdef int changed(self, Entry entry, double now) except -1:
        self.epochs.data.as_longlongs[entry.slot] = entry.epoch
        self.counts.data.as_longlongs[entry.slot] = entry.n
        if entry.is_stream:
            self.heard_at.data.as_doubles[entry.craft] = now
            self.advanced.add(entry.key)
        return 0

    cdef int take_usual(self, Entry entry, const char* part, int size, double now) except -1:
        """`Codec.after` for another craft's heartbeat, or a batch of its feed that wrote last."""
        if entry.is_stream:
            entry.body = self.patch(entry.body, part[: size >> 1])
        elif size:
            raise ValueError("a step that fits no register")
        else:
            self.heard_at.data.as_doubles[entry.craft] = now
        entry.append(part, size, False)
        entry.n, entry.rose_at, entry.made, entry.packed = entry.n + 1, now, None, None
        return self.changed(entry, now)

    def take(
        self,
        bytes index not None,
        bytes parts not None,
        const int[::1] ranked,
        const long long[::1] epochs,
        const long long[::1] counts,
    ):
        cdef list gaps, sizes, known = None
        cdef Entry entry = None
        cdef char* part = parts
        cdef Py_ssize_t at, gap, size = 0, rank = 0
        cdef double now = self.io.now
        cdef int slot
        cdef bint fits = False
        gaps, sizes = rice.unpack(index, 2) if index else ([], [])
        check_index(gaps, sizes, len(parts), ranked)
        misfit = None
        for at in range(len(gaps)):
            part += size >> 1
            gap, size = gaps[at], sizes[at]
            if gap or not at:
                rank += gap
                slot = ranked[rank]
                entry, known = self.by_slot[slot], None
                fits = entry.n == counts[slot] and entry.epoch == epochs[slot]
                if not fits:
                    known = entry.steps_from(epochs[slot], counts[slot])
                    fits = known is not None
            try:
                if not fits:
                    pass
                elif known:
                    fits = known.pop(0) == step_of(part, size)
                elif entry.usual and not size & 1 and entry.n + 1 < COUNTS:
                    self.take_usual(entry, part, size, now)
                else:
                    self._apply(entry, step_of(part, size))
            except ValueError as error:  # It may come in every reply, and must not block the rest.
                misfit, fits = error, False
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

    def ahead_of(self, vector, const int[::1] own_slots, int lanes, int short_gap, int room):
        cdef const int[::1] ranked = vector.ranked
        cdef const long long[::1] epochs = vector.epochs, counts = vector.counts, keys = self.keys
        cdef const long long[::1] own_epochs = self.epochs, own_counts = self.counts
        cdef Packer packer = Packer()
        cdef Record found[STEPS]
        cdef list rest = []
        cdef Entry entry
        cdef int rank, slot, own, count, at
        for rank in range(len(ranked)):
            slot = ranked[rank]
            own = own_slots[slot]
            if not own or own_epochs[own] < epochs[slot] or (
                own_epochs[own] == epochs[slot] and own_counts[own] <= counts[slot]
            ):
                continue
            if not lanes >> keys[own] % LANES & 1:
                continue
            entry = self.by_slot[own]
            count = entry.since(epochs[slot], counts[slot], found, STEPS)
            if 0 < count <= short_gap and len(packer.parts) < room:
                for at in reversed(range(count)):
                    packer.add(rank, found[at].part, found[at].size)
            else:
                rest.append((rank, entry, count))
        return *packer.packed(), rest


cdef int check_index(list gaps, list sizes, Py_ssize_t left, const int[::1] ranked) except -1:
    cdef Py_ssize_t gap, size, rank = 0
    for gap, size in zip(gaps, sizes, strict=True):
        rank, left = rank + gap, left - (size >> 1)
        if rank >= len(ranked) or not ranked[rank]:
            raise ValueError("a step for no register")
        if left < 0 or size == 1:
            raise ValueError("steps of the wrong length")
    if left:
        raise ValueError("steps of the wrong length")
    return 0
