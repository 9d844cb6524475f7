# Arithmetic on `Lanes`. Each lane gets the same exactly rounded operations, whatever the processor
# and the other lanes hold. The C library promises that of no function but the square root, so the
# others are series here.

cdef enum:
    LANES = 4


cdef inline int runs_of(int length, int count) noexcept nogil:
    """How many runs of this length cover `count` things."""
    return (count + length - 1) // length


cdef inline Lanes greater(Lanes a, Lanes b) noexcept nogil:
    return if_less(a, b, b, a)


cdef inline Lanes at_least(Lanes a, double limit) noexcept nogil:
    return if_less(a, limit, limit, a)


cdef inline Lanes at_most(Lanes a, double limit) noexcept nogil:
    return if_less(limit, a, limit, a)


cdef inline double sum_of(Lanes a) noexcept nogil:
    return lane(a, 0) + lane(a, 1) + (lane(a, 2) + lane(a, 3))


cdef inline Lanes square_root(Lanes a) noexcept nogil:
    return four(sqrt(lane(a, 0)), sqrt(lane(a, 1)), sqrt(lane(a, 2)), sqrt(lane(a, 3)))


cdef inline Lanes* lanes_at(const double* first) noexcept nogil:
    return <Lanes*>first


cdef inline Lanes wrap(Lanes angle) noexcept nogil:
    """To between -pi and pi. A sum with 1.5 * 2**52 has no room for a fraction."""
    cdef Lanes turns = angle * (0.5 / M_PI) + 6755399441055744.0
    return angle - 2 * M_PI * (turns - 6755399441055744.0)


cdef inline Lanes decay(Lanes x) noexcept nogil:
    """exp(x), for x <= 0."""
    cdef Lanes total = lanes(1), small = at_least(x, -64) / 128
    for k in range(10, 0, -1):
        total = 1 + total * (small * (1.0 / k))
    for _ in range(7):
        total = total * total
    return total


cdef inline void direction(Lanes angle, Lanes* cosine, Lanes* sine) noexcept nogil:
    cdef Lanes half = wrap(angle) / 2, c = lanes(1), s = lanes(1)
    for k in range(16, 0, -2):
        c = 1 - c * (half * half * (1.0 / (k * (k - 1))))
        s = 1 - s * (half * half * (1.0 / (k * (k + 1))))
    s = s * half
    cosine[0] = c * c - s * s
    sine[0] = 2 * s * c


cdef inline double angle_of(double cosine, double sine) noexcept nogil:
    cdef double tangent = sine / (1 + abs(cosine)), total = 0
    for _ in range(2):
        tangent /= 1 + sqrt(1 + tangent * tangent)
    for k in range(13, 0, -2):
        total = 1.0 / k - total * tangent * tangent
    total *= 8 * tangent
    return total if cosine >= 0 else copysign(M_PI, sine) - total


cdef inline Lanes picked(const double* values, const int* at, int step) noexcept nogil:
    return four(
        values[at[0] * step], values[at[1] * step], values[at[2] * step], values[at[3] * step]
    )
