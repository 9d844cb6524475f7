# cython: infer_types=True, boundscheck=False, wraparound=False, cdivision=True, cpow=True
# distutils: language = c++
# distutils: extra_compile_args = -fpeel-loops --param=max-completely-peeled-insns=4000 -fno-math-errno -Wno-psabi
"""Each pattern's traffic density and velocity posterior at many points.

Speed has a trend over the whole pattern. Heading, and what the trend misses of speed, are fitted at
nodes from coarse to fine. A point's answer does not depend on which other points were asked for,
nor on the machine. docs/posterior.md has the equations.
"""

import numpy as np

from cpython.bytes cimport PyBytes_FromStringAndSize
from libc.math cimport INFINITY, M_PI, copysign, floor, sqrt
from libc.stdint cimport int64_t
from libc.stdlib cimport free, realloc
from libc.string cimport memset

include "gp/vectors.pxi"
include "gp/lanes.pxi"
include "gp/observation.pxi"
include "gp/piece.pxi"
include "gp/ridge.pxi"
include "gp/node.pxi"
include "gp/fit.pxi"
include "gp/spline.pxi"
include "gp/band.pxi"
include "gp/trend.pxi"
include "gp/answer.pxi"
include "gp/ranking.pxi"
include "gp/walk.pxi"
include "gp/solution.pxi"

cdef double MAX_NOVELTY = 0.06

CAN_RUN_AVX2 = HAS_AVX2


def observations(cells, lengths):
    """Some bodies in the form that `Field` reads, from their `Cells` end to end."""
    cdef const int64_t[::1] component = cells.component
    cdef const double[::1] size_m = cells.size_m, seconds = cells.seconds
    cdef const double[:, ::1] mean = cells.mean, runs = cells.runs
    cdef const double[:, :, ::1] root = cells.root
    cdef Py_ssize_t first = 0, length, pieces, i
    cdef bytes body
    cdef Piece* piece
    cdef Cell* cell
    if not sum(lengths) == len(component) == len(size_m) == len(seconds) == len(mean) == len(root):
        raise ValueError("the columns differ in length")
    bodies = []
    for length in lengths:
        pieces = 1
        for i in range(first, first + length):
            pieces += i == first or component[i] != component[i - 1]
        body = PyBytes_FromStringAndSize(NULL, pieces * sizeof(Piece) + length * sizeof(Cell))
        piece = <Piece*>memset(<char*>body, 0, pieces * sizeof(Piece))
        cell = <Cell*>(piece + pieces)
        for i in range(first, first + length):
            piece += i > first and component[i] != component[i - 1]
            if not piece.count:
                piece.component, piece.offset = component[i], <char*>cell - <char*>piece
            describe(cell, size_m[i], seconds[i], &mean[i, 0], &root[i, 0, 0], &runs[i, 0])
            add_cell(piece, cell, seconds[i])
            cell += 1
        bodies.append(body)
        first += length
    return bodies


cdef class Field:
    """The pieces of all bodies, by pattern. Group 0 is the traffic in no pattern."""

    cdef tuple bodies
    cdef const double[::1] ages_s
    cdef Py_ssize_t groups
    cdef Py_ssize_t[::1] bounds
    cdef const Piece** pieces
    cdef Piece* wholes

    def __cinit__(
        self, bodies, const int64_t[::1] starts, const int64_t[::1] ids,
        const int64_t[::1] labels, const double[::1] ages_s,
    ):
        """`bodies` are `observations`, or empty. `starts` has each one's first component."""
        cdef Py_ssize_t count = len(ids), at, end, group, found = 0
        cdef Py_ssize_t[:, ::1] seen = np.empty((count, 2), np.intp)
        cdef const Piece* piece
        cdef bytes body
        self.bodies, self.ages_s, self.groups = tuple(bodies), ages_s, len(ages_s) + 1
        if len(starts) < len(self.bodies) or len(labels) != count:
            raise ValueError("the columns differ in length")
        self.bounds = np.zeros(self.groups + 2, np.intp)
        self.pieces = <const Piece**>resized(NULL, count * sizeof(Piece*))
        self.wholes = <Piece*>resized(NULL, self.groups * sizeof(Piece))
        memset(self.wholes, 0, self.groups * sizeof(Piece))
        for i in range(len(self.bodies)):
            body = self.bodies[i]
            piece = <const Piece*><char*>body
            at = max(starts[i], found)
            end = min(starts[i + 1], count) if i + 1 < len(starts) else count
            while len(body) and piece.count:
                while at < end and ids[at] != piece.component:
                    at += 1
                if at >= end or not NO_PATTERN <= labels[at] < self.groups - 1:
                    raise ValueError(f"component {piece.component} of body {i} has no label")
                group = labels[at] + 1
                seen[found, 0], seen[found, 1] = <Py_ssize_t>piece, group
                add_piece(self.wholes + group, piece)
                self.bounds[group + 2] += 1
                piece, at, found = piece + 1, at + 1, found + 1
        for group in range(self.groups):
            self.bounds[group + 2] += self.bounds[group + 1]
        for at in range(found):
            self.pieces[self.bounds[seen[at, 1] + 1]] = <const Piece*>seen[at, 0]
            self.bounds[seen[at, 1] + 1] += 1

    def __dealloc__(self):
        free(self.pieces)
        free(self.wholes)

    def support(self, Py_ssize_t pattern):
        """The centroid, size and passes of each of a pattern's cells, as four rows."""
        cdef Py_ssize_t group = pattern + 1, at = 0
        cdef const Cell* cell
        if not 0 <= group < self.groups:
            return np.empty((4, 0))
        cdef double[:, ::1] table = np.empty((4, self.wholes[group].count))
        for i in range(self.bounds[group], self.bounds[group + 1]):
            for j in range(self.pieces[i].count):
                cell = cells_of(self.pieces[i]) + j
                table[0, at], table[1, at], table[2, at] = cell.x, cell.y, cell.size_m
                table[3, at] = cell.metres / cell.size_m
                at += 1
        return table.base

    def solve(self, const double[::1] x, const double[::1] y):
        cdef double seconds = 0
        for group in range(self.groups):
            seconds += self.wholes[group].seconds
        # The chance that a vessel is of a kind not yet seen where it is: the strays' share.
        cdef double novelty = min(self.wholes.seconds / seconds, MAX_NOVELTY) if seconds else 0
        cdef Solution solution = Solution(x, y, novelty)
        cdef Walk* walk = <Walk*>resized(NULL, sizeof(Walk))
        cdef Py_ssize_t first, count
        try:
            with nogil:
                for group in range(self.groups):
                    first, count = self.bounds[group], self.bounds[group + 1] - self.bounds[group]
                    walk.label, age_s = group - 1, self.ages_s[group - 1] if group else 0
                    solution.add(walk, self.wholes + group, self.pieces + first, count, age_s)
        finally:
            free(walk)
        return solution
