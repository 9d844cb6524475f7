# cython: cdivision=True
"""Rice coding of a few lists of integers from 0 to 2**62, into one byte string.

For each list: its length in Elias gamma code, a width k in the same, and for each value its high
part in unary and its k low bits. Gaps between random positions come close to their entropy.

A `tight` code spends one bit on a length that repeats the last, and codes a list in gamma code
where that is shorter, as it is for many zeros among a few large values.
"""

cimport cython

ctypedef unsigned long long Word


@cython.final
cdef class _Bits:
    cdef bytearray data
    cdef Py_ssize_t at

    cdef int put(self, Word value, int width) except -1:
        cdef int bit
        for bit in range(width):
            if self.at & 7 == 0:
                self.data.append(0)
            self.data[self.at >> 3] = self.data[self.at >> 3] | (value >> bit & 1) << (self.at & 7)
            self.at += 1
        return 0

    cdef long long get(self, int width) except -1:
        cdef Word value = 0
        cdef int bit
        if self.at + width > 8 * len(self.data):
            raise ValueError("a Rice code ends early")
        for bit in range(width):
            value |= <Word>(self.data[self.at >> 3] >> (self.at & 7) & 1) << bit
            self.at += 1
        return value

    cdef int put_unary(self, Word value) except -1:
        for _ in range(value):
            self.put(0, 1)
        return self.put(1, 1)

    cdef long long get_unary(self, Word most) except -1:
        cdef Word value = 0
        while not self.get(1):
            value += 1
            if value > most:
                raise ValueError("a Rice code is out of range")
        return value

    cdef int put_gamma(self, Word value) except -1:
        cdef int width = _log2(value + 1)
        self.put_unary(width)
        return self.put(value + 1, width)

    cdef long long get_gamma(self) except -1:
        cdef int width = self.get_unary(30)
        return (1 << width | self.get(width)) - 1


cdef int _log2(Word value) noexcept:
    cdef int width = 0
    while value >> width > 1:
        width += 1
    return width


def pack(*lists, bint tight=False):
    cdef _Bits bits = _Bits()
    cdef Word value
    cdef double total, gain
    cdef int width, count = 0
    bits.data = bytearray()
    for values in lists:
        if tight:
            bits.put(len(values) == count, 1)
        if not tight or len(values) != count:
            bits.put_gamma(len(values))
        count, total, gain = len(values), 0, 0
        if not count:
            continue
        for value in values:
            total += value
        width = min(_log2(<Word>(total / count * 0.96 + 0.5)), 62)
        for value in values:
            gain += <double>((value >> width) + width) - 2 * _log2(value + 1)
        if tight and gain > 0 and total < 1 << 30:
            bits.put_gamma(0)
            for value in values:
                bits.put_gamma(value)
        else:
            bits.put_gamma(width + tight)
            for value in values:
                bits.put_unary(value >> width)
                bits.put(value, width)
    return bytes(bits.data)


def unpack(bytes data, int lists, bint tight=False, bint sized=False):
    """With `sized`, one more list holds the number of bytes that the code takes."""
    cdef _Bits bits = _Bits()
    cdef long long count = 0, width, high
    cdef list result = [], values
    bits.data = bytearray(data)
    for _ in range(lists):
        if not (tight and bits.get(1)):
            count = bits.get_gamma()
        width, values = bits.get_gamma() - tight if count else 0, []
        if width > 62 or count > 1 << 18:
            raise ValueError("a Rice code is out of range")
        for _ in range(count):
            if width < 0:
                values.append(bits.get_gamma())
            else:
                high = bits.get_unary((1ULL << 62 - width) - 1)
                values.append(high << width | bits.get(width))
        result.append(values)
    if sized:
        result.append([bits.at + 7 >> 3])
    return result
