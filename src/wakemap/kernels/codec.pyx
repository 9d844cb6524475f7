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
    int64_t extra[2][EXTRAS]  # The least and the most of each number.
    int64_t field[2][FIELDS]
    int64_t value[2][VALUES]
    int64_t shift[GRAINS][VALUES]  # The low bits that are zero in each grain.
    int64_t usual[VALUES]  # The guess for a new cell,
    int64_t inherited[VALUES]  # or whether that is its neighbour's value.
    int64_t level
    uint16_t priors[MODELS][SLOTS]

include "codec_counts.pxi"
include "codec_cells.pxi"

cdef enum:
    DELTA_BYTES = 1 << 18

cdef uint8_t wire[DELTA_BYTES]
cdef uint16_t chances[MODELS * SLOTS]

PRIORS_SHAPE = MODELS, SLOTS


cdef inline Coder coder(bint writing, uint8_t* data, Py_ssize_t size) noexcept:
    return Coder(writing, False, data, size, 0, 0, 0xFFFFFFFFu, &chances[0], NULL)


cdef class Codec:
    cdef Rules rules

    def __cinit__(self, bytes rules not None):
        if len(rules) != sizeof(Rules):
            raise ValueError("the rules do not fit the codec")
        memcpy(&self.rules, <char*>rules, sizeof(Rules))

    cdef bytes walk(self, Coder* c, Body old, Body goal):
        memcpy(chances, self.rules.priors, 2 * SLOTS * M_VALUE)
        walk_header(c, &self.rules, old.header, goal.header)
        walk_components(c, &self.rules, &old, &goal)
        cdef Cell* own = NULL if c.failed else walk_cells(c, &self.rules, &old, &goal)
        finish(c)
        if c.failed:
            raise ValueError("a malformed or oversized summary, or one of another format")
        return built(own) if header.step else b""

    def diff(self, bytes old not None, bytes new not None, int64_t[:, :, ::1] tally=None):
        """What `patch` needs to turn one body into another. A whole body is `diff(b"", body)`."""
        cdef Coder c = coder(True, wire, DELTA_BYTES)
        if not old and not new:
            return b""
        if tally is not None and tally.size == 2 * MODELS * SLOTS:
            c.tally = &tally[0, 0, 0]
        if self.walk(&c, view(old), view(new)) != new:
            raise ValueError("not a valid body")
        return wire[:c.at]

    def patch(self, bytes old not None, delta):
        """The body that a difference leads to. Raises ValueError if it is malformed."""
        cdef bytes data = delta if type(delta) is bytes else bytes(delta)
        cdef Coder c = coder(False, data, len(data))
        if not old and not data:
            return b""
        if len(data) > DELTA_BYTES:
            raise ValueError(f"a summary is at most {DELTA_BYTES} bytes long")
        for _ in range(4):
            shift_byte(&c)
        return self.walk(&c, view(old), Body(&NO_HEADER, NULL, NULL))


def guess(bytes old not None, int64_t measurements, int64_t step, int64_t last_t):
    """The body with this total, step and time that is the cheapest to reach from `old`."""
    global header
    cdef Body was = view(old)
    header = was.header[0]
    header.format, header.measurements, header.step = FORMAT, measurements, step
    header.last_t = last_t
    if step > was.header.step:
        next_pace(was.header, &header)
    for i in range(header.components):
        components[i] = was.components[i]
    advance(was.header)
    return built(was.cells)
