# cython: infer_types=True, boundscheck=False, wraparound=False, cdivision=True
"""The entropy-coded difference between two bodies. `model/publish/body.py` describes the records.

One walk serves both directions. It builds the new body from the old one, taking each decision from
a goal when it writes and from the wire when it reads. So whatever a reader accepts, a writer could
have made, and both apply the same limits. The buffers are shared: nothing here releases the GIL.
"""

from cpython.bytes cimport PyBytes_FromStringAndSize
from libc.stdlib cimport llabs
from libc.string cimport memcmp, memcpy, memmove, memset

include "range_coder.pxi"
include "codec_records.pxi"

cdef struct Rules:
    int64_t format, mark, mark_bits
    int64_t extra[EXTRAS][2]  # The least and the most of each number.
    int64_t field[FIELDS][2]
    int64_t entry[COLUMNS][2]
    int64_t value[2][VALUES]
    int64_t shift[GRAINS][VALUES]  # The low bits that are zero in each grain.
    int64_t usual[VALUES]  # The guess for a new cell,
    int64_t inherited[VALUES]  # or whether that is its neighbour's value.
    int64_t level
    uint16_t priors[MODELS][SLOTS]

include "codec_counts.pxi"
include "codec_tables.pxi"
include "codec_cells.pxi"

cdef uint8_t wire[DELTA_BYTES]
cdef uint16_t chances[MODELS * SLOTS]

PRIORS_SHAPE = MODELS, SLOTS
SHAPE_AT = sizeof(Header) - 8 * (EXTRAS - SINCE)
NO_BODY = bytes(sizeof(Header))


cdef class Codec:
    cdef Rules rules

    def __cinit__(self, bytes rules not None):
        if len(rules) != sizeof(Rules):
            raise ValueError("the rules do not fit the codec")
        memcpy(&self.rules, <char*>rules, sizeof(Rules))

    cdef bytes walk(self, Coder* c, Body old, Body goal, int batches, bint reshaped):
        """The counts, and then the shape unless the step only counts."""
        cdef bint whole = not old.header.format
        cdef Cell* own = old.cells
        memcpy(chances, self.rules.priors, 2 * SLOTS * M_EXTRA)
        walk_counts(c, &self.rules, old.header, goal.header, batches)
        reshaped = reshaped or memcmp(header.extra, goal.header.extra, 8 * SINCE) != 0
        reshaped = header.format < REVIEWED or bit(c, M_FLAG + whole, F_SHAPE, reshaped)
        if reshaped:
            memcpy(c.chances + SLOTS * M_EXTRA, self.rules.priors[M_EXTRA], 2 * SLOTS * (M_VALUE - M_EXTRA))
            walk_extras(c, &self.rules, whole, goal.header)
            walk_components(c, &self.rules, &old, &goal)
            if not c.failed:
                walk_tables(c, &self.rules, &old, &goal)
                own = walk_cells(c, &self.rules, &old, &goal)
        elif header.measurements < old.header.measurements:
            c.failed = True
        finish(c)
        if c.failed:
            raise ValueError("a malformed or oversized summary, or one of another format")
        if not header.step:
            return b""
        return built(components, tables, own) if reshaped else built(old.components, old.tables, own)

    def diff(self, bytes old not None, bytes new not None, int batches=1, int64_t[:, :, ::1] tally=None):
        """What `patch` needs to turn one body into another. A whole body is `diff(b"", body)`."""
        cdef Coder c = Coder(True, False, &wire[0], DELTA_BYTES, 0, 0, 0xFFFFFFFFu, &chances[0], NULL)
        if not old and not new:
            return b""
        if tally is not None and tally.size == 2 * MODELS * SLOTS:
            c.tally = &tally[0, 0, 0]
        cdef Body was = view(old, self.rules.format), goal = view(new, self.rules.format)
        reshaped = goal.header.measurements < was.header.measurements
        reshaped |= (old or NO_BODY)[SHAPE_AT:] != (new or NO_BODY)[SHAPE_AT:]
        if self.walk(&c, was, goal, batches, reshaped) != new:
            raise ValueError("not a valid body")
        return wire[:c.at]

    def patch(self, bytes old not None, delta, int batches=1):
        """The body that a difference leads to. Raises ValueError if it is malformed."""
        cdef bytes data = delta if type(delta) is bytes else bytes(delta)
        cdef Coder c = Coder(False, False, data, len(data), 0, 0, 0xFFFFFFFFu, &chances[0], NULL)
        if not old and not data:
            return b""
        if len(data) > DELTA_BYTES:
            raise ValueError(f"a summary is at most {DELTA_BYTES} bytes long")
        for _ in range(4):
            shift_byte(&c)
        return self.walk(&c, view(old, self.rules.format), view(b"", 0), batches, False)


def counted(bytes old not None, int64_t measurements, int64_t step, int64_t last_t,
            int format=REVIEWED):
    """The body with this total, step and time, and the shape of `old`."""
    global header
    cdef Body was = view(old, format)
    header = was.header[0]
    header.format, header.measurements, header.step = format, measurements, step
    header.last_t = last_t
    if step > was.header.step:
        next_pace(was.header, &header)
    return built(was.components, was.tables, was.cells)


def reviewed(bytes old not None, int format=REVIEWED):
    """The body that a review is expected to make of `old`, which is the cheapest to send."""
    global header
    cdef Body was = view(old, format)
    header = was.header[0]
    header.extra[REVIEW] = header.last_t
    for i in range(header.components):
        components[i] = was.components[i]
    advance(was.header, header.measurements)
    guess_tables(&was)
    return built(components, tables, was.cells)
