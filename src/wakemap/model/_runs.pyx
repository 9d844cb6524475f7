# cython: boundscheck=False, wraparound=False, cdivision=True
"""Sums rows by leaf, with how speed changes along each vessel's own track.

One vessel is a few percent faster than the next, which hides the pattern's speed in any average.
Within a track that offset cancels. So speed is regressed on distance over each *run*, one vessel's
stay in one block of the quadtree, by Welford's recursion, whose increments add up over vessels.
"""

from libc.math cimport sqrt
from libc.stdint cimport int64_t
from libc.string cimport memset

from wakemap.model.learn import moments

cdef enum:
    SLOTS = 4096  # A vessel that loses its slot to a newer one merely starts another run.
    BLOCK_SHIFT = 6  # From a leaf's key to its 1,024 m block's.

cdef double ORIGIN_M = moments.ORIGIN_M, LEAF_M = moments.LEAF_M
cdef int DEPTH = moments.DEPTH, SUMS = moments.SUMS, CELL_SUMS = moments.CELL_SUMS

cdef struct Run:
    int64_t vessel, block, rows
    int64_t at  # Where its latest row was summed.
    double x, y, speed, along_m  # Of that row.
    double mean_along_m, mean_speed


cdef inline int64_t leaf_bits(double position_m) noexcept:
    """A leaf's column or row, with a zero before each bit."""
    cdef int64_t bits = <int64_t>max(0.0, min((position_m - ORIGIN_M) / LEAF_M, (1 << DEPTH) - 1))
    bits = (bits | bits << 8) & 0x00FF00FF
    bits = (bits | bits << 4) & 0x0F0F0F0F
    bits = (bits | bits << 2) & 0x33333333
    return (bits | bits << 1) & 0x55555555


cdef class Runs:
    cdef Run[SLOTS] runs
    cdef double noise  # The variance of a reading of speed, learned from successive rows.

    def __cinit__(self):
        self.noise = 0.1

    def add(self, const int64_t[:, ::1] owners, const double[:, ::1] rows, int64_t[::1] keys,
            double[:, ::1] sums, Py_ssize_t sealed, Py_ssize_t used):
        cdef Py_ssize_t size = rows.shape[0], row, i, j
        if not (owners.shape[0] == size and owners.shape[1] == 2 and rows.shape[1] == 5
                and 0 <= sealed <= used <= min(keys.shape[0], sums.shape[0]) - size
                and sums.shape[1] == CELL_SUMS):
            raise ValueError("each row needs an owner, a vessel and room for its sums")
        cdef const double* z
        cdef double* total
        cdef int64_t leaf, key
        cdef Run* run
        for row in range(size):
            z, run = &rows[row, 1], self.runs + (owners[row, 1] & SLOTS - 1)
            leaf = leaf_bits(z[0]) | leaf_bits(z[1]) << 1
            key = owners[row, 0] << 2 * DEPTH | leaf
            if not sealed <= run.at < used or keys[run.at] != key:
                run.at, keys[used] = used, key
                memset(&sums[used, 0], 0, CELL_SUMS * sizeof(double))
                used += 1
            total = &sums[run.at, 0]
            total[0] += rows[row, 0]
            for i in range(4):
                total[1 + i] += rows[row, 0] * z[i]
                for j in range(i + 1):
                    total[5 + i * (i + 1) // 2 + j] += rows[row, 0] * z[i] * z[j]
            self.extend(run, owners[row, 1], leaf >> BLOCK_SHIFT, z, total + SUMS)
        return used

    cdef void extend(self, Run* run, int64_t vessel, int64_t block, const double* z,
                     double* total) noexcept:
        """Adds a row's information on the slope, and that times the slope, to `total`."""
        cdef double speed = sqrt(z[2] * z[2] + z[3] * z[3]), step = speed - run.speed, ahead_m
        if not speed > 0:
            return
        if run.rows == 0 or run.vessel != vessel or run.block != block:
            run[0] = Run(vessel, block, 1, run.at, z[0], z[1], speed, 0, 0, speed)
            return
        self.noise += 0.01 * (min(step * step / 2 + 1e-4, 9 * self.noise) - self.noise)
        run.along_m += ((z[0] - run.x) * z[2] + (z[1] - run.y) * z[3]) / speed
        run.x, run.y, run.speed = z[0], z[1], speed
        run.rows += 1
        ahead_m = run.along_m - run.mean_along_m
        run.mean_along_m += ahead_m / run.rows
        run.mean_speed += (speed - run.mean_speed) / run.rows
        total[0] += ahead_m * (run.along_m - run.mean_along_m) / self.noise
        total[1] += ahead_m * (speed - run.mean_speed) / self.noise
