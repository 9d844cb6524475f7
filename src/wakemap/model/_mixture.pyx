# cython: boundscheck=False, wraparound=False, cdivision=True
"""The inner loops of a craft's Dirichlet-process mixture: evidence, and seating atoms."""

import numpy as np

from libc.math cimport INFINITY, M_PI, log, sqrt

from wakemap.model._piece cimport (
    Line, Normal, Piece, Prior, fit, predict, separation, spread_dof, wasserstein2,
)

cdef double SIZE_DOF = 3.0
cdef enum:
    FADED = 15  # After a table's moments: how many of its atoms no longer count as customers.


cdef inline double log_gamma(double x) noexcept nogil:
    """Stirling's series: within 0.003 from x = 1, and several times faster than lgamma."""
    return (x - 0.5) * log(x) - x + 0.918938533 + 1 / (12 * x)


cdef double velocity_evidence(const Piece* p) noexcept nogil:
    """Two regressions, each with an inverse-gamma prior on its variance and a vague mean."""
    cdef double before = spread_dof(), after = before + p.n - 1, pace = p.speed + 0.5
    cdef double scatter = after * after * p.ahead.variance * p.aside.variance
    cdef double expected = before * before * p.ahead.prior * p.aside.prior
    cdef double vague = 2 * M_PI * pace * (pace + 5) * p.n
    return (2 * (log_gamma(after / 2) - log_gamma(before / 2)) - (p.n - 1) * log(M_PI)
            - after / 2 * log(scatter) + before / 2 * log(expected)
            - log(vague * vague * p.ahead.stiffness * p.aside.stiffness) / 2)


cdef double place_evidence(const Piece* p, const Prior* prior) noexcept nogil:
    """A piece is either a Gaussian patch (normal-inverse-Wishart) or fills the whole sector."""
    cdef double ex = p.ex, ey = p.ey, more = p.n - 1, scale = prior.length_m * prior.width_m
    cdef double ahead = prior.length_m * prior.length_m, aside = prior.width_m * prior.width_m
    cdef double xx = p.xx + ahead * ex * ex + aside * ey * ey, xy = p.xy + (ahead - aside) * ex * ey
    cdef double yy = p.yy + ahead * ey * ey + aside * ex * ex
    cdef double det = max((xx * yy - xy * xy) / (scale * scale), 1.0)
    cdef double patch = (log_gamma(SIZE_DOF + more - 1) - log_gamma(SIZE_DOF - 1) - log(p.n)
                         - more * log(2 * M_PI * scale) - (SIZE_DOF + more) / 2 * log(det))
    cdef double own_area = 12 * scale * sqrt(det) / (p.n + SIZE_DOF)
    return max(patch, -more * log(max(own_area, prior.area_m2))) - log(prior.area_m2)


cdef double log_evidence(const double* m, const Prior* prior) noexcept nogil:
    """log of (n - 1)! times the marginal likelihood of the positions and the velocities."""
    if m[0] < 0.5:
        return 0
    cdef Piece p
    fit(&p, m, prior)
    return (prior.concentration + log_gamma(max(p.n - m[FADED], 1.0))
            + place_evidence(&p, prior) + velocity_evidence(&p))


def evidence(const double[:, ::1] moments, const double[::1] prior):
    cdef double[::1] out = np.empty(moments.shape[0])
    cdef Py_ssize_t k
    for k in range(moments.shape[0]):
        out[k] = log_evidence(&moments[k, 0], <const Prior*>&prior[0])
    return out.base


cdef inline void shift(double* out, const double* m, const double* atom, int sign) noexcept nogil:
    cdef int i
    for i in range(FADED + 1):
        out[i] = m[i] + sign * atom[i]


def seat(const double[:, ::1] atoms, const double[::1] loose, const unsigned char[::1] founder,
         long long[::1] seats, double[:, ::1] tables, const long long[::1] order,
         const double[::1] parameters, const double[::1] stay):
    cdef const Prior* prior = <const Prior*>&parameters[0]
    cdef double[::1] before = evidence(tables, parameters)
    cdef double joined[FADED + 1]
    cdef const double* atom
    cdef double* table
    cdef Piece own, piece
    cdef Normal mine
    cdef double best, score, distance
    cdef Py_ssize_t i, a, k, was, choice, empty, moved = 0
    for i in range(order.shape[0]):
        a = order[i]
        atom, was = &atoms[a, 0], seats[a]
        if was >= 0:
            shift(&tables[was, 0], &tables[was, 0], atom, -1)
            before[was] = log_evidence(&tables[was, 0], prior)
        fit(&own, atom, prior)
        mine = predict(&own, own.x, own.y, 0)
        best, choice, empty = -INFINITY, -1, -1
        for k in range(tables.shape[0]):
            table = &tables[k, 0]
            if table[0] < 0.5:
                empty = k if empty < 0 or k == was else empty
            elif table[3] * own.u + table[4] * own.v > 0:
                fit(&piece, table, prior)
                distance = separation(mine, predict(&piece, own.x, own.y, 1))
                if distance < 40:
                    shift(joined, table, atom, 1)
                    score = log_evidence(joined, prior) - before[k] - prior.wasserstein * distance
                    score += stay[a] if k == was else 0
                    if score > best:
                        best, choice = score, k
        if loose[a] > best:
            choice = empty if founder[a] else -1
        if choice >= 0:
            shift(&tables[choice, 0], &tables[choice, 0], atom, 1)
            before[choice] = log_evidence(&tables[choice, 0], prior)
        seats[a] = choice
        moved += choice != was
    return moved


def wasserstein(mean_a, cov_a, mean_b, cov_b):
    cdef Normal a = Normal(mean_a[0], mean_a[1], cov_a[0][0], cov_a[0][1], cov_a[1][1])
    cdef Normal b = Normal(mean_b[0], mean_b[1], cov_b[0][0], cov_b[0][1], cov_b[1][1])
    return max(wasserstein2(a, b, 1, 0, 1), 0.0) ** 0.5, max(separation(a, b), 0.0) ** 0.5
