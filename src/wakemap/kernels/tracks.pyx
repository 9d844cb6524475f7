# cython: boundscheck=False, wraparound=False, cdivision=True
"""The loop over rows of `model/learn/tracks.py`, which has the equations and sets every threshold.

Each row sees what the one before did to its track, so numpy cannot take a batch at once.
"""

from libc.math cimport INFINITY, M_PI, fabs, floor, hypot, log, sqrt
from libc.stdint cimport int64_t
from libc.string cimport memcpy, memset

cdef enum:
    NO_ID = -1

cdef packed struct Atom:  # The layout of tracks.ATOM.
    int64_t track, vessel, hits, live, block, run_rows
    double last_t, interval_s, score
    double last[4]
    double state[4]
    double pp, pv, vv
    double along_m, mean_along_m, mean_speed, source, noise
    double step[2]
    int64_t rows, touched, component  # From here on it is the atom's own; the rest is its track's.
    double first_t, t, tt
    double z[4]
    double tz[4]

cdef struct Gates:  # The layout of tracks.Gates.
    double position_variance, velocity_variance, interval_s, manoeuvre, steady_s
    double gap_s, patience, least_gain, sure, jump_m, jump_share, jump_m_s
    double turn_share, turn_noise, block_m, log_unrelated, id_gain, id_s, noisier, noise_rows, noise_s, source

cdef struct Forecast:  # Of a track's next row.
    double error[4]
    double pp, pv, vv


cdef inline void forecast(Forecast* f, const Atom* a, const double* row,
                          const Gates* g) noexcept nogil:
    cdef double dt = row[0] - a.last_t, wait = fabs(dt)
    cdef double q = (g.manoeuvre * g.manoeuvre * (a.state[2] ** 2 + a.state[3] ** 2 + 1)
                     * wait * (1 + wait / g.steady_s))
    cdef int i
    for i in range(2):
        f.error[i] = row[1 + i] - a.state[i] - a.state[2 + i] * dt
        f.error[2 + i] = row[3 + i] - a.state[2 + i]
    f.pp = a.pp + (2 * a.pv + (a.vv + q / 3) * dt) * dt
    f.pv, f.vv = a.pv + (a.vv + q / 2) * dt, a.vv + q


cdef inline double worse(const Atom* a, const Gates* g) noexcept nogil:
    """The variance of a track's noise, over its sensor's."""
    return a.noise / g.velocity_variance if a.noise > g.noisier * g.velocity_variance else 1


cdef inline double fit(const Atom* a, const double* row, const Gates* g) noexcept nogil:
    """The log of the forecast's density at a row."""
    cdef Forecast f
    forecast(&f, a, row, g)
    cdef double* e = f.error
    cdef double pp = f.pp + worse(a, g) * g.position_variance
    cdef double vv = f.vv + worse(a, g) * g.velocity_variance
    cdef double det = pp * vv - f.pv * f.pv
    cdef double misfit = (vv * (e[0] * e[0] + e[1] * e[1]) + pp * (e[2] * e[2] + e[3] * e[3])
                          - 2 * f.pv * (e[0] * e[2] + e[1] * e[3]))
    if misfit > 100 * det:  # No odds make up for that, so spare the logarithm.
        return -INFINITY
    return -misfit / det / 2 - log(4 * M_PI * M_PI * det)


cdef inline double gain(const Atom* a, const double* row, const Gates* g) noexcept nogil:
    """The log odds that a row continues this track, against its being a false return. Scans may
    come a little out of order."""
    cdef double dt = fabs(row[0] - a.last_t)
    if not 0 < dt < min(g.patience * g.interval_s, g.gap_s):
        return g.least_gain
    return fit(a, row, g) - log(g.interval_s) - dt / g.interval_s - row[5]


cdef inline double named_gain(const Atom* a, const double* row, const Gates* g) noexcept nogil:
    """The same for a row with the track's id, against the id's having been used again."""
    cdef double least = g.id_gain if fabs(row[0] - a.last_t) < g.id_s else -INFINITY
    return max(fit(a, row, g) - g.log_unrelated, least)


cdef Atom* likeliest(Atom* atoms, Py_ssize_t used, const double* row,
                     const Gates* g) noexcept nogil:
    cdef Atom* found = NULL
    cdef double odds, best = 0
    cdef Py_ssize_t i
    for i in range(used):
        if atoms[i].live and atoms[i].source == g.source:
            odds = gain(atoms + i, row, g)
            if odds > g.least_gain:
                odds += min(atoms[i].score, g.sure)
                if found == NULL or odds > best:
                    best, found = odds, atoms + i
    return found


cdef Atom* named(Atom* atoms, Py_ssize_t used, const double* row, int64_t track,
                 const Gates* g) noexcept nogil:
    """The live atom of this id that lies nearest, within what a vessel could and would sail."""
    cdef Atom* found = NULL
    cdef Atom* a
    cdef double dt, u, v, off, best = 1
    cdef Py_ssize_t i
    for i in range(used):
        a = atoms + i
        if a.track == track and a.live and fabs(row[0] - a.last_t) <= g.gap_s:
            dt, u, v = row[0] - a.last_t, (row[3] + a.last[2]) / 2, (row[4] + a.last[3]) / 2
            off = (hypot(row[1] - a.last[0] - u * dt, row[2] - a.last[1] - v * dt)
                   / (g.jump_m + (g.jump_share * hypot(u, v) + g.jump_m_s) * fabs(dt)))
            if off < best and named_gain(a, row, g) > 0:
                best, found = off, a
    return found


cdef Atom* renamed(Atom* atoms, Py_ssize_t used, const double* row, int64_t track,
                   const Gates* g) noexcept nogil:
    """A sensor that loses a vessel finds it again under a new id, which its atom then takes. So
    does one that had none."""
    cdef Atom* a = likeliest(atoms, used, row, g)
    if a == NULL or a.track != NO_ID and (a.score < 2 * g.sure or not 0 < row[0] - a.last_t < g.id_s):
        return NULL
    a.track = track
    return a


cdef void learn_noise(Atom* a, const double* row, const Gates* g) noexcept nogil:
    """A filter that turns out to have trusted its rows too much starts afresh."""
    cdef double u = row[3] - a.last[2], v = row[4] - a.last[3], was = worse(a, g)
    cdef double undone = -(u * a.step[0] + v * a.step[1]) / 2
    if a.hits > 1 and fabs(row[0] - a.last_t) < g.noise_s:
        a.noise += (undone - a.noise) / min(a.hits, g.noise_rows)
    a.step[0], a.step[1] = u, v
    if was == 1 < worse(a, g):
        a.pp, a.pv, a.vv = worse(a, g) * g.position_variance, 0, a.noise


cdef void update(Atom* a, const double* row, const Gates* g) noexcept nogil:
    """Kalman's update, with one covariance for both axes."""
    cdef Forecast f
    forecast(&f, a, row, g)
    cdef double rp = worse(a, g) * g.position_variance, rv = worse(a, g) * g.velocity_variance
    cdef double det = (f.pp + rp) * (f.vv + rv) - f.pv * f.pv
    cdef double pp = (f.vv + rv) / det, pv = -f.pv / det, vv = (f.pp + rp) / det
    cdef int i
    for i in range(2):
        a.state[i] = row[1 + i] - rp * (pp * f.error[i] + pv * f.error[2 + i])
        a.state[2 + i] = row[3 + i] - rv * (pv * f.error[i] + vv * f.error[2 + i])
    a.pp, a.pv, a.vv = rp - rp * pp * rp, -rp * pv * rv, rv - rv * vv * rv


cdef inline bint has_turned(const Atom* a, const double* velocity, double variance,
                            const Gates* g) noexcept nogil:
    cdef double u = a.z[2] / a.rows, v = a.z[3] / a.rows
    return ((velocity[0] - u) ** 2 + (velocity[1] - v) ** 2 > g.turn_share ** 2 * (u * u + v * v)
            + g.turn_noise * (variance + worse(a, g) * g.velocity_variance / a.rows))


cdef void extend_run(Atom* a, const double* row, double* out, const Gates* g) noexcept nogil:
    """Welford's recursion for speed against distance. Its two increments go to `out`."""
    cdef double speed = hypot(row[3], row[4]), ahead_m
    cdef int64_t block = (<int64_t>floor(row[1] / g.block_m) * 65536
                          + <int64_t>floor(row[2] / g.block_m))
    if a.block != block or not a.run_rows or not speed > 0:
        a.block, a.run_rows, a.along_m, a.mean_along_m, a.mean_speed = block, 1, 0, 0, speed
        return
    a.along_m += ((row[1] - a.last[0]) * row[3] + (row[2] - a.last[1]) * row[4]) / speed
    a.run_rows += 1
    ahead_m = a.along_m - a.mean_along_m
    a.mean_along_m += ahead_m / a.run_rows
    a.mean_speed += (speed - a.mean_speed) / a.run_rows
    out[0], out[1] = ahead_m * (a.along_m - a.mean_along_m), ahead_m * (speed - a.mean_speed)


def follow(Atom[::1] table, Py_ssize_t used, const double[:, ::1] rows, const int64_t[::1] ids,
           const double[::1] gates, int64_t vessels, int64_t[::1] owners, double[:, ::1] steps):
    cdef Py_ssize_t size = rows.shape[0], r, i
    if not (0 <= used <= table.shape[0] - size and owners.shape[0] == steps.shape[0] == size > 0
            and (ids is None or ids.shape[0] == size) and rows.shape[1] == 6
            and steps.shape[1] == 9 and gates.nbytes == sizeof(Gates)):
        raise ValueError("each row needs its columns, its results, and room for an atom")
    cdef const Gates* g = <const Gates*>&gates[0]
    cdef Atom* atoms = &table[0]
    cdef Atom* a
    cdef Atom* fresh
    cdef const double* row
    cdef int64_t track
    cdef double since
    cdef double kept[5]
    for r in range(size):
        row, fresh, track = &rows[r, 0], atoms + used, NO_ID if ids is None else ids[r]
        a = likeliest(atoms, used, row, g) if track == NO_ID else named(atoms, used, row, track, g)
        if a == NULL and track != NO_ID:
            a = renamed(atoms, used, row, track, g)
        if a == NULL:
            memset(fresh, 0, sizeof(Atom))
            fresh.vessel = vessels = vessels + 1
            a, fresh.live, fresh.track = fresh, 1, track
            memcpy(a.state, row + 1, sizeof(a.state))
            a.pp, a.vv, a.source = g.position_variance, g.velocity_variance, g.source
        else:
            a.score += gain(a, row, g) if track == NO_ID else named_gain(a, row, g)
            learn_noise(a, row, g)
            update(a, row, g)
            steps[r, 0], a.interval_s = row[0] - a.last_t, fabs(row[0] - a.last_t)
            memcpy(&steps[r, 1], a.last, sizeof(a.last))
            if (a.live > 1 or has_turned(a, row + 3, worse(a, g) * g.velocity_variance, g)
                    or has_turned(a, a.state + 2, a.vv, g)):
                memset(fresh, 0, sizeof(Atom))
                memcpy(fresh, a, <char*>&a.rows - <char*>a)
                a.live, fresh.live, a = 0, 1, fresh
        if a == fresh:
            a.first_t, a.component = row[0], -1
            used += 1
        memcpy(kept, row, sizeof(kept))
        for i in range(2):
            kept[3 + i] += (a.state[2 + i] - row[3 + i]) * (1 - 1 / sqrt(worse(a, g)))
            steps[r, 7 + i] = kept[3 + i]
        extend_run(a, kept, &steps[r, 5], g)
        since = row[0] - a.first_t
        a.rows, a.hits, a.last_t = a.rows + 1, a.hits + 1, row[0]
        a.t, a.tt = a.t + since, a.tt + since * since
        for i in range(4):
            a.last[i] = row[1 + i]
            a.z[i] += kept[1 + i]
            a.tz[i] += since * kept[1 + i]
        owners[r] = a - atoms
    return used, vessels
