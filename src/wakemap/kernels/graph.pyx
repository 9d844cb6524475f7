# cython: boundscheck=False, wraparound=False, cdivision=True, initializedcheck=False
"""Four loops over a sparse graph. Node a's edges are `starts[a]` up to `starts[a + 1]`.

`other` has each edge's far end, and `values` (edges, 2) its score and its positive weight.
"""

import numpy as np

from libc.stdint cimport int64_t, uint64_t


def neighbours(const double[:, ::1] table, const int64_t[::1] stops, double alike, double unlike,
               const int64_t[::1] sparsity, int64_t[:, ::1] pairs):
    """Fills `pairs` (2, room) with the ellipses that are near. Returns how many, and the degrees.

    The table's rows are x, y, xx, xy, yy, u, v and a tolerance. Column a is compared with the later
    ones before `stops[a]`. The limit on their squared Mahalanobis distance is `alike` if the
    velocities' squared difference is under their tolerances, and else `unlike`.
    One pair in the lesser `sparsity` is kept.
    """
    cdef Py_ssize_t count = table.shape[1], found = 0, size, a, b, i
    cdef int64_t[::1] degree = np.zeros(count, np.int64), near = np.empty(count + 1, np.int64)
    cdef const double[::1] x, y, xx, xy, yy, u, v, tolerance
    x, y, xx, xy, yy, u, v, tolerance = table
    cdef double dx, dy, du, dv, p, q, r, limit
    cdef uint64_t lot
    with nogil:
        for a in range(count):
            size = 0
            for b in range(a + 1, stops[a]):  # Without branches: most fail, unpredictably.
                dy, near[size] = y[a] - y[b], b
                size += dy * dy < alike * (yy[a] + yy[b])
            for i in range(size):
                b = near[i]
                dx, dy, du, dv = x[a] - x[b], y[a] - y[b], u[a] - u[b], v[a] - v[b]
                p, q, r = xx[a] + xx[b], xy[a] + xy[b], yy[a] + yy[b]
                limit = alike if du * du + dv * dv < tolerance[a] + tolerance[b] else unlike
                if r * dx * dx - 2 * q * dx * dy + p * dy * dy < limit * (p * r - q * q):
                    degree[a] += 1
                    degree[b] += 1
                    lot = <uint64_t>(a << 24 | b) * 0x9E3779B97F4A7C15ULL >> 32
                    if found < pairs.shape[1] and lot * min(sparsity[a], sparsity[b]) >> 32 == 0:
                        pairs[0, found], pairs[1, found] = a, b
                        found += 1
    return found, degree.base


def by_source(Py_ssize_t count, const int64_t[:] source, const int64_t[:] target,
              const double[:] scores, const double[:] weights):
    """The graph of these edges, by a counting sort."""
    cdef Py_ssize_t size = source.shape[0], i, e
    cdef int64_t[::1] at = np.r_[0, 0, np.bincount(source, minlength=count).cumsum()]
    cdef int64_t[::1] other = np.empty(size, np.int64)
    cdef double[:, ::1] values = np.empty((size, 2))
    with nogil:
        for i in range(size):
            e = at[source[i] + 1]
            at[source[i] + 1] = e + 1
            other[e], values[e, 0], values[e, 1] = target[i], scores[i], weights[i]
    return at.base[: count + 1], other.base, values.base


def contract(const int64_t[::1] starts, const int64_t[::1] other, const double[:, ::1] values,
             const int64_t[::1] groups, const int64_t[::1] order):
    """The graph of the groups, with summed values. `order` sorts the nodes by group."""
    cdef Py_ssize_t count = groups[order[order.shape[0] - 1]] + 1, size = 0, i, e, own, far
    cdef int64_t[::1] bounds = np.zeros(count + 1, np.int64), at = np.full(count, -1, np.int64)
    cdef int64_t[::1] ends = np.empty(other.shape[0], np.int64)
    cdef double[:, ::1] sums = np.empty((other.shape[0], 2))
    with nogil:
        for i in range(order.shape[0]):
            own = groups[order[i]]
            for e in range(starts[order[i]], starts[order[i] + 1]):
                far = groups[other[e]]
                if far == own:
                    continue
                if at[far] < bounds[own]:
                    at[far], ends[size], sums[size, 0], sums[size, 1] = size, far, 0, 0
                    size += 1
                sums[at[far], 0] += values[e, 0]
                sums[at[far], 1] += values[e, 1]
            bounds[own + 1] = size
    return bounds.base, ends.base[:size], sums.base[:size]


def reseat(const int64_t[::1] starts, const int64_t[::1] other, const double[:, ::1] values,
           int64_t[::1] groups, const int64_t[::1] order, const double[::1] doubt, double floor):
    """Moves each node in turn to the group with the best score / (weight + doubt) above `floor`.
    Returns how many moved."""
    cdef double[:, ::1] sums = np.zeros((groups.shape[0], 2))
    cdef Py_ssize_t moved = 0, i, a, e, own, far
    cdef double best, mean
    with nogil:
        for i in range(order.shape[0]):
            a = order[i]
            own = groups[a]
            for e in range(starts[a], starts[a + 1]):
                sums[groups[other[e]], 0] += values[e, 0]
                sums[groups[other[e]], 1] += values[e, 1]
            best = max(sums[own, 0] / (sums[own, 1] + doubt[a]), floor)
            for e in range(starts[a], starts[a + 1]):
                far = groups[other[e]]
                if sums[far, 0] > 0:
                    mean = sums[far, 0] / (sums[far, 1] + doubt[a])
                    if mean > best:
                        best, groups[a] = mean, far
                sums[far, 0] = sums[far, 1] = 0
            moved += groups[a] != own
    return moved
