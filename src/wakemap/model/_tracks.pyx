# cython: boundscheck=False, wraparound=False, cdivision=True
"""Follows vessels row by row, and cuts their tracks into nearly straight atoms."""

import numpy as np

from libc.math cimport fabs, sqrt
from libc.string cimport memset

cdef packed struct Atom:    # The layout of atoms.ATOM.
    long long track, vessel, rows, hits, touched, live, seat, filed, counted
    double first_t, last_t, interval_s, trust
    double last[4]          # x, y, vx, vy of the newest row
    double t, tt            # Sums over the rows, with time counted from first_t.
    double z[4]
    double tz[4]

cdef struct Sensor:         # What is learned about the sensor, from successive rows of one vessel.
    double velocity_variance, position_variance, interval_s

cdef double GAP_S = 600     # A longer silence ends a track.
cdef double LONGEST_WAIT_S = 120, LATEST_T = 1e12
cdef double FAR_M = 100     # A vessel that has sailed this far since its last row is news.
cdef long long CONFIRMED = 4

CONFIRMED_HITS = CONFIRMED


cdef double mismatch(const Atom* atom, double t, const double* z, bint named,
                     const Sensor* sensor) noexcept nogil:
    """How far a row lies from where the atom's vessel should be. Below 1 it may be that vessel."""
    cdef double dt = t - atom.last_t, wait = fabs(dt)
    cdef double patience = 2 + 8 * (max(atom.interval_s, sensor.interval_s / 2)
                                    if atom.hits > 1 else sensor.interval_s)
    if wait > GAP_S or not named and not 0 < dt < patience:
        return 1
    cdef double u = (z[2] + atom.last[2]) / 2, v = (z[3] + atom.last[3]) / 2
    cdef double dx = z[0] - atom.last[0] - u * dt, dy = z[1] - atom.last[1] - v * dt
    cdef double speed = sqrt(u * u + v * v)
    cdef double drift = 300 + (0.7 * speed + 3) * wait if named else (0.2 * speed + 0.5) * wait
    cdef double off = (dx * dx + dy * dy) / (50 * sensor.position_variance + drift * drift)
    if named or off >= 1:
        return off
    cdef double du = z[2] - atom.last[2], dv = z[3] - atom.last[3]
    cdef double turn = speed * min(0.05 + 0.01 * wait, 0.5)
    return off + (du * du + dv * dv) / (50 * sensor.velocity_variance + turn * turn)


cdef inline double smoothed(double estimate, double sample) noexcept nogil:
    return estimate + 0.01 * (min(sample, 4 * estimate) - estimate)


cdef void learn(Sensor* sensor, const Atom* atom, double dt, const double* z) noexcept nogil:
    cdef double du = z[2] - atom.last[2], dv = z[3] - atom.last[3]
    cdef double dx = z[0] - atom.last[0] - z[2] * dt, dy = z[1] - atom.last[1] - z[3] * dt
    sensor.velocity_variance = smoothed(sensor.velocity_variance, (du * du + dv * dv) / 4 + 1e-4)
    sensor.position_variance = smoothed(sensor.position_variance, (dx * dx + dy * dy) / 4 + 4)
    sensor.interval_s = smoothed(sensor.interval_s, fabs(dt) + 0.01)


cdef bint has_turned(const Atom* atom, const double* z, double noise) noexcept nogil:
    # Rows that are a minute apart differ by manoeuvres more than by noise.
    noise /= 1 + atom.interval_s * atom.interval_s / 600
    cdef double u = atom.z[2] / atom.rows, v = atom.z[3] / atom.rows
    cdef double du = z[2] - u, dv = z[3] - v
    return du * du + dv * dv > 0.04 * (u * u + v * v) + 30 * noise * (1 + 1.0 / atom.rows)


cdef Py_ssize_t nearest(const Atom[::1] atoms, Py_ssize_t used, double t, const double* z,
                        const long long* track, int hits, const Sensor* sensor) noexcept nogil:
    """The live atom, of this track if given and with more than `hits`, that a row continues."""
    cdef Py_ssize_t a, found = -1
    cdef double off, best = 1
    for a in range(used):
        if (track == NULL or atoms[a].track == track[0]) and atoms[a].live and atoms[a].hits > hits:
            off = mismatch(&atoms[a], t, z, track != NULL, sensor)
            if off < best:
                best, found = off, a
    return found


cdef class Tracker:
    cdef Atom[::1] atoms
    cdef readonly Py_ssize_t used
    cdef readonly long long folds, vessels
    cdef readonly double tracked_share
    cdef readonly Sensor sensor
    cdef readonly double interval_s

    def __cinit__(self):
        self.sensor, self.interval_s = Sensor(0.09, 400, 20), 1

    def hold(self, Atom[::1] atoms not None, Py_ssize_t used):
        if not 0 <= used <= atoms.shape[0]:
            raise ValueError("more atoms are in use than there are")
        self.atoms, self.used = atoms, used

    cdef Atom* find(self, double t, const double* z, const long long* track, double* waited):
        """The atom that a row continues, or else a new one."""
        cdef Py_ssize_t found = nearest(self.atoms, self.used, t, z, track, 0, &self.sensor)
        cdef Atom* atom = &self.atoms[self.used]
        cdef Atom* old = &self.atoms[max(found, 0)]
        if found >= 0:
            waited[0] = old.interval_s = fabs(t - old.last_t)
            if track or old.hits >= 3:
                learn(&self.sensor, old, t - old.last_t, z)
            if not has_turned(old, z, self.sensor.velocity_variance):
                return old
        memset(atom, 0, sizeof(Atom))
        if found >= 0:
            old.live = 0
            atom.vessel, atom.hits, atom.interval_s = old.vessel, old.hits, old.interval_s
        else:
            # A tracker that loses a vessel finds it again under a new id.
            found = nearest(self.atoms, self.used, t, z, NULL, 8, &self.sensor) if track else -1
            self.vessels += found < 0
            atom.vessel = self.vessels if found < 0 else self.atoms[found].vessel
        self.used += 1
        atom.track = track[0] if track else 0
        atom.live, atom.seat, atom.filed, atom.first_t = 1, -1, -1, t
        return atom

    def follow(self, const double[:, ::1] columns, const long long[::1] track,
               const long long[::1] order):
        cdef Py_ssize_t size = order.shape[0], row, i, known = 0, tracked = 0
        if self.used + size > self.atoms.shape[0] or columns.shape[1] != size or (
                track is not None and track.shape[0] != size):
            raise ValueError("each row needs its columns, and room for an atom")
        cdef long long[:, ::1] owners = np.empty((size, 2), np.int64)
        cdef double[:, ::1] rows = np.zeros((size, 5))
        cdef double t, since, waited_s = 0
        cdef double* z
        cdef Atom* atom
        cdef bint news = False, named = track is not None
        self.folds += 1
        for row in range(size):
            t, z = max(-LATEST_T, min(columns[0, order[row]], LATEST_T)), &rows[row, 1]
            for i in range(4):
                z[i] = columns[1 + i, order[row]]
            atom = self.find(t, z, &track[order[row]] if named else NULL, &rows[row, 0])
            since = t - atom.first_t
            atom.rows += 1
            atom.hits += 1
            atom.touched, atom.last_t = self.folds, t
            atom.t += since
            atom.tt += since * since
            for i in range(4):
                atom.last[i] = z[i]
                atom.z[i] += z[i]
                atom.tz[i] += since * z[i]
            owners[row, 0], owners[row, 1] = atom - &self.atoms[0], atom.vessel
            known += rows[row, 0] > 0
            waited_s += rows[row, 0]
            news |= atom.rows == 1 or atom.hits == CONFIRMED
            news |= rows[row, 0] * max(fabs(z[2]), fabs(z[3])) >= FAR_M
        if 2 * known > size:
            self.interval_s = waited_s / known
        for row in range(size):
            rows[row, 0] = max(0.02, min(rows[row, 0] or self.interval_s, LONGEST_WAIT_S))
            tracked += self.atoms[owners[row, 0]].hits >= CONFIRMED
        self.tracked_share += 0.1 * (<double>tracked / size - self.tracked_share)
        return owners.base, rows.base, news

    def tally(self):
        cdef dict found = {}
        cdef Atom* atom
        cdef Py_ssize_t a
        cdef double first, last
        for a in range(self.used):
            atom = &self.atoms[a]
            if atom.counted != atom.rows:
                rows, first, last = found.get(atom.filed) or (0, atom.last_t, atom.last_t)
                first = min(first, atom.first_t, atom.last_t)
                last = max(last, atom.first_t, atom.last_t)
                found[atom.filed] = rows + (atom.rows - atom.counted), first, last
                atom.counted = atom.rows
        return found

    def segments(self):
        cdef double[:, ::1] out = np.zeros((self.used, 16))
        cdef double[4] slope
        cdef double* mean
        cdef double mean_t, spread_s
        cdef const Atom* atom
        cdef Py_ssize_t a, i, j
        for a in range(self.used):
            atom, mean, out[a, 0] = &self.atoms[a], &out[a, 1], 1
            mean_t = atom.t / atom.rows
            spread_s = sqrt(max(atom.tt / atom.rows - mean_t * mean_t, 1e-6))
            for i in range(4):
                mean[i] = atom.z[i] / atom.rows
                slope[i] = (atom.tz[i] / atom.rows - mean_t * mean[i]) / spread_s
                for j in range(i + 1):
                    out[a, 5 + i * (i + 1) // 2 + j] = mean[i] * mean[j] + slope[i] * slope[j]
        return out.base
