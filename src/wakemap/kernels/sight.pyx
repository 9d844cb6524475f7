# cython: boundscheck=False, wraparound=False, cdivision=True, show_performance_hints=False
"""Which stays had which points in sight. `model.publish.stays` explains the table."""

cimport cython
from libc.math cimport fabs, sqrt

cdef enum:
    SHAPE = 1, X = 6, Y, RX, RY, XX, XY, YY, MARK, RINGS = 5, TURNS = 64, DISC = 0, POLYGON

cdef struct Water:
    double cos, sin, half, scale
    double rings2[RINGS]
    const double *corners
    long count


cdef inline double plus(double value) noexcept nogil:
    return (value + fabs(value)) / 2  # With no branch to foresee.


cdef void as_disc(Water *its, double r2, double xx, double xy, double yy) noexcept nogil:
    cdef double excess = sqrt((xx - yy) * (xx - yy) + 4 * xy * xy), most = (xx + yy + excess) / 2
    cdef double east = most - yy if xx >= yy else xy, north = xy if xx >= yy else most - xx
    cdef double length = sqrt(east * east + north * north), left = plus(xx + yy - excess) / 2
    cdef double ramp = sqrt(12 * left * r2), inner = plus(r2 - ramp)
    cdef double outer = r2 + ramp if ramp < r2 else 1.5 * r2 + 6 * left + 1e-6
    its.cos, its.sin = east / length if length else 1, north / length if length else 0
    its.half = sqrt(3 * (most - left) + 1e-6)
    its.scale = r2 / (inner + outer) / (its.half * <double>RINGS)
    cdef int ring
    for ring in range(RINGS):
        its.rings2[ring] = inner + (ring + 0.5) / <double>RINGS * (outer - inner)


cdef inline double swept(Water *its, double east, double north) noexcept nogil:
    cdef double along = fabs(east * its.cos + north * its.sin), past = plus(along - its.half)
    cdef double aside = north * its.cos - east * its.sin, chord, total = 0
    cdef int ring
    for ring in range(RINGS if past * past + aside * aside < its.rings2[RINGS - 1] else 0):
        chord = sqrt(plus(its.rings2[ring] - aside * aside))
        total += plus(min(along + chord, its.half) - max(along - chord, -its.half))
    return total * its.scale


cdef void as_outline(Water *its, const double[:, ::1] corners, long number) noexcept nogil:
    its.count = 0
    for at in range(corners.shape[0] - 1, -1, -1):
        if corners[at, 0] == number:
            its.corners, its.count = &corners[at, 0], its.count + 1


cdef bint within(Water *its, double east, double north) noexcept nogil:
    cdef double x = east * its.cos + north * its.sin, y = north * its.cos - east * its.sin
    cdef long at, inside = False
    for at in range(its.count):
        a, b = &its.corners[3 * at], &its.corners[3 * (at + 1 if at + 1 < its.count else 0)]
        if (y < a[2]) != (y < b[2]):
            inside ^= x < a[1] + (y - a[2]) * ((b[1] - a[1]) / (b[2] - a[2]))
    return inside


def pairs(
    const double[:, ::1] table, const double[:, ::1] corners, const double[::1] turns, long stay,
    const double[:, ::1] xy, long run, const double[:, ::1] boxes, long long[:, ::1] found,
    double[::1] shares,
):
    cdef long box, at, first = 0, count = 0, points = xy.shape[1], room = len(shares) - points
    cdef double wide, high, east, north, share, spread, r2
    cdef Water its
    with nogil:
        while stay < table.shape[0] and count <= room:
            row, its.scale, stay = &table[stay, 0], -1, stay + 1
            spread, r2 = sqrt(row[XX] + row[YY]), row[RX] * row[RX]
            wide = row[RX] if row[SHAPE] > POLYGON else 1.01 * row[RX] + 3.2 * spread
            high = row[RY] if row[SHAPE] > POLYGON else wide
            while first and boxes[first - 1, 4] >= row[X] - wide:
                first -= 1
            while first < boxes.shape[0] and boxes[first, 4] < row[X] - wide:
                first += 1
            for box in range(first, boxes.shape[0]):
                if boxes[box, 5] > row[X] + wide:
                    break
                east, north = fabs(boxes[box, 0] - row[X]), fabs(boxes[box, 1] - row[Y])
                if (east > wide + boxes[box, 2]) | (north > high + boxes[box, 3]):
                    continue
                if its.scale < 0 and row[SHAPE] == DISC:
                    as_disc(&its, r2, row[XX], row[XY], row[YY])
                elif its.scale < 0 and row[SHAPE] == POLYGON:
                    as_outline(&its, corners, <long>row[MARK] // TURNS)
                    at, its.scale = 2 * (<size_t>row[MARK] % TURNS), 1 / max(row[RX], 1.0)
                    its.cos, its.sin = turns[at], turns[at + 1]
                for at in range(box * run, min(box * run + run, points)):
                    east, north = xy[0, at] - row[X], xy[1, at] - row[Y]
                    if row[SHAPE] != DISC:
                        share = -wide <= east < wide and -high <= north < high
                    else:
                        share = swept(&its, east, north) if spread else east**2 + north**2 <= r2
                    if row[SHAPE] == POLYGON and share:
                        share = -1 if spread else within(&its, east * its.scale, north * its.scale)
                    found[0, count], found[1, count], shares[count] = at, stay - 1, share
                    count += share != 0
    return stay, count


@cython.boundscheck(True)
def add(double[:, ::1] sums, const long long[::1] to, const long long[::1] of,
        const double[::1] shares, const double[:, ::1] values):
    cdef long at, column, width = min(sums.shape[1], values.shape[1])
    with nogil:
        for at in range(shares.shape[0]):
            total, its, share = &sums[to[at], 0], &values[of[at], 0], shares[at]
            for column in range(width):
                total[column] += share * its[column]
