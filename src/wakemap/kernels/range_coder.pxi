# An adaptive binary range coder. The same calls write and read: each takes the value to write,
# which a reader ignores, and returns the value that is on the wire. A reader supplies zeros after
# the end, so a run of false decisions at the end of a message takes no bytes.

from libc.stdint cimport int16_t, int64_t, uint8_t, uint16_t, uint32_t, uint64_t

cdef enum:
    ONE = 32768  # Probabilities are in units of 1 / ONE.
    SLOTS = 16  # The probabilities of one model: bit lengths, and last the sign.
    MAX_LENGTH = 60
    ADAPT_SHIFT = 5

cdef struct Coder:
    bint writing
    bint failed
    uint8_t* data
    Py_ssize_t size
    Py_ssize_t at
    uint64_t low  # Writing: the interval's start. Reading: the offset into it.
    uint32_t range
    uint16_t* chances  # Of a false decision, by model and slot.
    int64_t* tally  # If set, counts the decisions by model, slot and value.


cdef inline void shift_byte(Coder* c) noexcept:
    for i in range(min(c.at, c.size) - 1 if c.writing and c.low >> 32 else -1, -1, -1):  # A carry.
        c.data[i] += 1
        if c.data[i]:
            break
    if c.writing and c.at < c.size:
        c.data[c.at] = <uint8_t>(c.low >> 24)
    c.low = (c.low & 0xFFFFFFu) << 8
    if not c.writing and c.at < c.size:
        c.low |= c.data[c.at]
    c.at += 1


cdef void finish(Coder* c) noexcept:
    """One more byte at most settles the interval."""
    cdef uint64_t whole = (c.low + 0xFFFFFFFFu) >> 32 << 32
    if not c.writing:
        c.failed |= c.size > c.at - 3 or c.size and not c.data[c.size - 1]
        return
    c.low = whole if whole - c.low < c.range else (c.low + 0xFFFFFFu) >> 24 << 24
    shift_byte(c)
    c.failed |= c.at > c.size
    while not c.failed and c.at and not c.data[c.at - 1]:
        c.at -= 1


cdef inline bint split(Coder* c, uint32_t bound, bint value) noexcept:
    if not c.writing:
        value = c.low >= bound
    if value:
        c.low = c.low + bound if c.writing else c.low - bound
        c.range -= bound
    else:
        c.range = bound
    while c.range >> 24 == 0:
        c.range <<= 8
        shift_byte(c)
    return value


cdef inline bint bit(Coder* c, int model, int slot, bint value) noexcept:
    """One decision, from which its chance learns."""
    cdef uint16_t* zero = c.chances + model * SLOTS + slot
    value = split(c, c.range // ONE * zero[0], value)
    zero[0] += -(zero[0] >> ADAPT_SHIFT) if value else (ONE - zero[0]) >> ADAPT_SHIFT
    if c.tally:
        c.tally[2 * (model * SLOTS + slot) + value] += 1
    return value


cdef inline int64_t raw(Coder* c, int bits, int64_t value) noexcept:
    cdef int64_t result = 0
    for i in range(bits - 1, -1, -1):
        result = result << 1 | split(c, c.range >> 1, value >> i & 1)
    return result


cdef inline int bit_length(int64_t value) noexcept:
    cdef int length = 0
    while value >> length > 0:
        length += 1
    return length


cdef inline int64_t natural(Coder* c, int model, int64_t value) noexcept:
    """The bit length in unary under `model`, then the bits below the first."""
    cdef int length = 0
    while length < MAX_LENGTH and bit(c, model, min(length, SLOTS - 2), value >> length != 0):
        length += 1
    return (<int64_t>1 << length - 1) | raw(c, length - 1, value) if length else 0


cdef inline int64_t near(Coder* c, int model, int64_t guess, int64_t value) noexcept:
    """A number, as its distance from a guess."""
    cdef int64_t far = natural(c, model, value - guess if value > guess else guess - value)
    return guess - far if far and bit(c, model, SLOTS - 1, value < guess) else guess + far


cdef inline int64_t within(Coder* c, int64_t value, int64_t least, int64_t most) noexcept:
    if least <= value <= most:
        return value
    c.failed = True
    return least


cdef inline int64_t limited(Coder* c, int model, int64_t guess, int64_t value, int64_t* limits) noexcept:
    """A number between two limits. If they leave no choice, it takes no room."""
    if limits[0] == limits[1]:
        return limits[0]
    return within(c, near(c, model, guess, value), limits[0], limits[1])
