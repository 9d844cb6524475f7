# cython: boundscheck=False, wraparound=False, cdivision=True, show_performance_hints=False
"""Which stays had which points in sight. `model.publish.stays` explains the table."""

cimport cython
from libc.math cimport fabs, sqrt

cdef enum:
    SHAPE = 1, X = 6, Y, RX, RY, XX, XY, YY, RINGS = 5, DISC = 0, POLYGON

cdef struct Sweep:
    double cos, sin, half, scale
    double rings2[RINGS]


cdef void sweep(Sweep *disc, double r2, double xx, double xy, double yy) noexcept nogil:
    cdef double excess = sqrt((xx - yy) * (xx - yy) + 4 * xy * xy), ramp, inner, outer
    cdef double most = (xx + yy + excess) / 2, left = max(xx + yy - excess, 0.0) / 2
    cdef double east = most - yy if xx >= yy else xy, north = xy if xx >= yy else most - xx
    cdef int ring
    cdef double length = sqrt(east * east + north * north)
    disc.cos, disc.sin = east / length if length else 1, north / length if length else 0
    ramp, disc.half = sqrt(12 * left * r2), sqrt(3 * (most - left) + 1e-6)
    inner, outer = max(r2 - ramp, 0.0), r2 + ramp if ramp < r2 else 1.5 * r2 + 6 * left + 1e-6
    disc.scale = r2 / (inner + outer) / (disc.half * <double>RINGS)
    for ring in range(RINGS):
        disc.rings2[ring] = inner + (ring + 0.5) / <double>RINGS * (outer - inner)


cdef inline double swept(Sweep *disc, double east, double north) noexcept nogil:
    cdef double along = fabs(east * disc.cos + north * disc.sin), chord, total = 0
    cdef int ring
    cdef double aside = north * disc.cos - east * disc.sin, past = max(along - disc.half, 0.0)
    if past * past + aside * aside >= disc.rings2[RINGS - 1]:
        return 0
    for ring in range(RINGS):
        chord = sqrt(max(disc.rings2[ring] - aside * aside, 0.0))
        total += max(min(along + chord, disc.half) - max(along - chord, -disc.half), 0.0)
    return total * disc.scale


def pairs(
    const double[:, ::1] table, size_t stay, double outline, const double[:, ::1] xy, size_t run,
    const double[:, ::1] boxes, long long[:, ::1] found, double[::1] shares,
):
    cdef size_t box, at, count = 0, points = xy.shape[1], room = min(found.shape[1], len(shares))
    cdef double wide, high, east, north, share
    cdef const double *its
    cdef Sweep disc
    if table.shape[1] <= YY or (len(xy), boxes.shape[1], len(found)) != (2, 4, 2):
        raise ValueError("the arrays do not fit")
    with nogil:
        while stay < <size_t>table.shape[0] and count + points <= room:
            its, disc.half = &table[stay, 0], 0
            wide = its[RX] * (outline if its[SHAPE] == POLYGON else 1) + 3.2 * sqrt(its[XX] + its[YY])
            high = wide if its[SHAPE] <= POLYGON else its[RY]
            for box in range(<size_t>boxes.shape[0]):
                if (fabs(boxes[box, 0] - its[X]) > wide + boxes[box, 2]) | (
                    fabs(boxes[box, 1] - its[Y]) > high + boxes[box, 3]
                ):
                    continue
                if not disc.half:
                    sweep(&disc, its[RX] * its[RX], its[XX], its[XY], its[YY])
                for at in range(box * run, min(box * run + run, points)):
                    east, north = xy[0, at] - its[X], xy[1, at] - its[Y]
                    if its[SHAPE] != DISC:
                        share = -wide <= east < wide and -high <= north < high
                    elif its[XX] + its[YY]:
                        share = swept(&disc, east, north)
                    else:
                        share = east * east + north * north <= its[RX] * its[RX]
                    found[0, count], found[1, count], shares[count] = at, stay, share
                    count += share > 0
            stay += 1
    return stay, count


def add(
    double[:, ::1] sums, const long long[::1] points, const long long[::1] stays,
    const double[::1] shares, const double[:, ::1] values,
):
    cdef size_t at, column, width = min(sums.shape[1], values.shape[1])
    with nogil, cython.boundscheck(True):
        for at in range(<size_t>shares.shape[0]):
            for column in range(width):
                sums[points[at], column] += shares[at] * values[stays[at], column]
