# cython: infer_types=True, boundscheck=False, wraparound=False, cdivision=True
# distutils: extra_compile_args = -fpeel-loops
"""Writes lists of candidates as JSON or MessagePack, straight from their columns."""

from cpython.bytes cimport PyBytes_FromStringAndSize
from libc.math cimport copysign
from libc.stdint cimport int64_t, uint64_t
from libc.stdlib cimport free, llabs, malloc
from libc.string cimport memcpy

cdef enum:
    NUMBERS = 11  # Of a candidate: weight, vx, vy, then the entries of cov and of mean_cov.
    UNITS = 10_000_000  # In one.
    NUMBER_BYTES = 20
    TEXT_BYTES = 16

cdef double LARGEST = 1e11

cdef struct Text:
    char characters[TEXT_BYTES]
    int length

cdef char[10_000][4] DIGITS


cdef void tabulate() noexcept:
    cdef int value, rest
    for value in range(10_000):
        rest = value
        for i in range(3, -1, -1):
            DIGITS[value][i], rest = ord("0") + rest % 10, rest // 10


tabulate()


cdef inline char* as_json(char* out, int64_t units) noexcept nogil:
    cdef uint64_t size = llabs(units), whole = size // UNITS, rest
    cdef unsigned int fraction = size - whole * UNITS
    cdef int length = 1
    out[0] = b"-"
    out += units < 0
    rest = whole
    while rest >= 10:
        rest, length = rest // 10, length + 1
    for i in range(length - 1, 0, -1):
        out[i], whole = DIGITS[whole % 10][3], whole // 10
    out[0] = DIGITS[whole][3]
    memcpy(out + length, DIGITS[fraction // 10_000], 4)
    memcpy(out + length + 4, DIGITS[fraction % 10_000], 4)
    out[length] = b"."
    return out + length + 8


cdef inline char* as_msgpack(char* out, int64_t units) noexcept nogil:
    cdef double value = units / <double>UNITS
    cdef uint64_t bits
    memcpy(&bits, &value, 8)
    out[0] = <char>0xCB
    for i in range(8):
        out[1 + i] = <char>(bits >> (56 - 8 * i))
    return out + 9


cdef inline int round_matrix(const double* matrix, int64_t* units) except -1:
    """The diagonal goes up and the rest towards zero, so a covariance stays positive definite."""
    for k in range(4):
        units[k] = <int64_t>(checked(matrix[k]) * UNITS) + (k == 0 or k == 3)
    return 0


cdef inline double checked(double value) except? -1:
    if not abs(value) < LARGEST:
        raise ValueError(f"{value} is beyond what a reply can hold")
    return value


def write(found, Py_ssize_t first, Py_ssize_t last, list heads, list texts, bint msgpack):
    """The lists of the points from `first` up to `last`, as a run of an array's items.

    A candidate is its pattern's head, the last being NULL's, and then each number and its text.
    """
    cdef const int64_t[::1] point = found.point, pattern = found.pattern
    cdef const double[::1] weight = found.weight
    cdef const double[:, ::1] mean = found.mean
    cdef const double[:, :, ::1] cov = found.cov, mean_cov = found.mean_cov
    cdef Py_ssize_t count = len(point), at = 0, end, i
    cdef int64_t[NUMBERS] units
    cdef int64_t heaviest
    cdef double value
    cdef Text[NUMBERS] after
    cdef bytes head, text
    if len(texts) != NUMBERS or max(map(len, texts)) > TEXT_BYTES:
        raise ValueError(f"a candidate needs {NUMBERS} texts of at most {TEXT_BYTES} bytes")
    if not count == len(pattern) == len(weight) == len(mean) == len(cov) == len(mean_cov):
        raise ValueError("the columns differ in length")
    for k in range(NUMBERS):
        text = texts[k]
        after[k].length = len(text)
        memcpy(after[k].characters, <char*>text, len(text))
    cdef Py_ssize_t each = max(map(len, heads)) + NUMBERS * (NUMBER_BYTES + TEXT_BYTES) + 1
    cdef char* start = <char*>malloc(count * each + 3 * max(last - first, 0) + 1)
    cdef char* out = start
    if not start:
        raise MemoryError
    try:
        for place in range(first, last):
            # Weights are rounded down, and the first takes what that loses: they still sum to 1.
            end, heaviest = at, UNITS
            while end < count and point[end] == place:
                heaviest -= <int64_t>(checked(weight[end]) * UNITS) if end > at else 0
                end += 1
            out = open_list(out, end - at, place == first, msgpack)
            for i in range(at, end):
                units[0] = heaviest if i == at else <int64_t>(weight[i] * UNITS)
                for k in range(2):
                    value = checked(mean[i, k]) * UNITS
                    units[1 + k] = <int64_t>(value + copysign(0.5, value))
                round_matrix(&cov[i, 0, 0], units + 3)
                round_matrix(&mean_cov[i, 0, 0], units + 7)
                if not -1 <= pattern[i] < len(heads) - 1:
                    raise ValueError(f"pattern {pattern[i]} has no head")
                head = heads[pattern[i] if pattern[i] >= 0 else len(heads) - 1]
                out[0] = b","
                out += i > at and not msgpack
                out = <char*>memcpy(out, <char*>head, len(head)) + len(head)
                for k in range(NUMBERS):
                    out = as_msgpack(out, units[k]) if msgpack else as_json(out, units[k])
                    out = <char*>memcpy(out, after[k].characters, TEXT_BYTES) + after[k].length
            if not msgpack:
                out[0] = b"]"
                out += 1
            at = end
        return PyBytes_FromStringAndSize(start, out - start)
    finally:
        free(start)


cdef inline char* open_list(char* out, Py_ssize_t length, bint is_first, bint msgpack) noexcept:
    """A point has at most 10,000 candidates, since each has a ten-thousandth of its traffic."""
    if msgpack:
        out[0], out[1], out[2] = <char>0xDC, <char>(length >> 8), <char>length
        return out + 3
    out[0] = b","
    out += not is_first
    out[0] = b"["
    return out + 1
