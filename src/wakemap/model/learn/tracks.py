"""Follows vessels, and cuts their tracks into nearly straight stretches: *atoms*.

A track is a Kalman filter of constant velocity. In dt seconds its velocity v gains the variance

    q = MANOEUVRE^2 (|v|^2 + 1) dt (1 + dt / STEADY_S)

Without ids, a row z gains

    log N(z; forecast, P + R) - log T - dt / T - log clutter(z)

for a track whose rows come every T seconds: the log odds against a false return. It goes to the
track of the greatest gain and score, where a track's *score* is the sum of its gains (Sittler's).

A row with an id continues that id's track, unless it has jumped. But a radar uses its numbers
again, so after a silence of SLOW_S the row must fit the forecast better than an unrelated one
would, and gains only that. Where all reports are that far apart, as with AIS, the id is believed.
A batch that says it is AIS has no false returns, so one row confirms a vessel.

The noise R and the interval T are learned from successive rows. The loop is `kernels/tracks.pyx`.

Some tracks may come from a worse sensor. Noise undoes itself, which a turn does not: for successive
changes of velocity, E[d d'] is -2 times its variance. A track with k times its craft's has k R, and
its velocities are drawn towards the filter's until only the craft's noise is left of theirs.

One vessel is a few percent faster than the next, which hides the pattern's speed in any average.
Within a track that offset cancels. So speed is also regressed on distance over each *run*, one
vessel's stay in one block of the quadtree. A row's two RUN_SUMS are what it adds to
sum (s - mean s)^2 / noise and sum (s - mean s)(speed - mean speed) / noise, at distance s.
"""

import zlib
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.kernels.tracks import follow
from wakemap.model.learn import clutter, moments
from wakemap.model.learn.moments import Ints
from wakemap.model.learn.weights import LEAST_S, MOST_S
from wakemap.model.settings import learn as settings

ATOM = np.dtype(
    [
        # Its track, which the next atom takes over.
        *((name, "<i8") for name in ("track", "vessel", "hits", "live", "block", "run_rows")),
        *((name, "<f8") for name in ("last_t", "interval_s", "score")),
        ("last", "<f8", 4),  # The newest row's z = (x, y, vx, vy).
        ("state", "<f8", 4),  # The filter's mean, and then its covariance on each axis.
        *((name, "<f8") for name in ("pp", "pv", "vv", "along_m", "mean_along_m", "mean_speed")),
        ("source", "<f8"),  # Of rows without ids. Each sensor has its own tracks.
        ("noise", "<f8"),  # The variance of its velocities' errors.
        ("step", "<f8", 2),  # Their latest change.
        # Its own rows.
        ("rows", "<i8"),
        ("touched", "<i8"),  # The number of the last batch with one of them.
        ("component", "<i8"),  # Which holds their count and their sums; -1 before the first fold.
        *((name, "<f8") for name in ("first_t", "t", "tt")),  # Sums, with time from first_t.
        ("z", "<f8", 4),
        ("tz", "<f8", 4),
    ]
)
MAX_ATOMS = 400
"""Of vessels, and as many again of others."""
_NO_ID = -1
_ENDING = 2
"""`live` is 1 for the atom that a track continues, and this if it is to end at the next row."""
_IN_SIGHT_BATCHES = 30  # A track that has missed more has left, whatever the rows' times say.
_SLACK = 100  # Atoms are let go of so many at a time, since that renumbers all their paths.
_RUN_BLOCK_M = 8 * moments.LEAF_M  # A new cell's size.
_LATEST_T = 1e12  # Keeps the powers of a wait finite.
_FIRST_INTERVAL_S, _LOST_SHARE = 20.0, 0.02
"""The interval that is guessed at first, and again once so few rows continue a track."""
_SENSOR_ROWS = 100
"""How many rows the estimates of the sensor remember."""
_PRIOR_ROWS = np.array([10, 10, 0, 10])  # What the first guesses are worth. No interval is usual.
_CLIP = np.array([1, 1, 4, 9])
"""Samples count for at most so many times their estimate. Rows of two vessels that were taken for
one would widen the gates, which would then take more for one."""
_UNCLIP = np.array([1.58, 1.58, 1, 1])
"""1 / E min(x, 1), for the exponential x that a squared error in the plane is."""
_LESSON_ROWS, _MOST_LESSONS = 20, 8
_SPEED_STEPS = 400
_MEDIAN_STEP, _NOISE_SPREAD = 0.954, 7.5
"""Of the distance between two standard normal draws: its median, and a generous bound on its ninth
decile over its first quartile, which is 5.2."""
_CLUTTER_S = 60.0  # Enough false returns to count, before their patches have moved.
_SECTOR_M2 = 5e6  # A 300th of the estuary.
_LOG_UNRELATED = -np.log(_SECTOR_M2 * np.pi * 15**2)
"""The density of a row that lies anywhere in a sector, at up to 15 m/s."""


class Gates(NamedTuple):
    """What the kernel is told."""

    position_variance: float
    velocity_variance: float
    interval_s: float
    manoeuvre: float = settings.MANOEUVRE
    steady_s: float = settings.STEADY_S
    gap_s: float = settings.GAP_S
    patience: float = settings.PATIENCE
    least_gain: float = settings.LEAST_GAIN
    sure: float = settings.SURE
    jump_m: float = settings.JUMP_M
    jump_share: float = settings.JUMP_SHARE
    jump_m_s: float = settings.JUMP_M_S
    turn_share: float = settings.TURN_SHARE
    turn_noise: float = settings.TURN_NOISE
    block_m: float = _RUN_BLOCK_M
    log_unrelated: float = _LOG_UNRELATED
    id_gain: float = settings.ID_GAIN
    id_s: float = settings.SLOW_S
    noisier: float = settings.NOISIER
    noise_rows: float = settings.NOISE_ROWS
    noise_s: float = settings.NOISE_S
    source: float = 0


class Followed(NamedTuple):
    """For each row, in its batch's order."""

    atom: Ints
    z: Floats  # (n, 4)
    seconds: Floats
    """Since its vessel's last row, or else the usual interval."""
    runs: Floats  # (n, 2)


class Tracks(msgspec.Struct):
    atoms: NDArray[np.void] = msgspec.field(default_factory=lambda: np.zeros(0, ATOM))
    sensor: Floats = msgspec.field(
        default_factory=lambda: np.array([400, 0.1, _FIRST_INTERVAL_S, 0.1])
    )
    """The variances of position and velocity, the interval, and the variance of a step in speed."""
    sensor_rows: int = 0
    speed_steps: Floats = msgspec.field(default_factory=lambda: np.zeros(0))
    """The latest changes of speed from one row of a vessel under way to its next."""
    tracked_share: float = 0.0
    """The share of rows in confirmed tracks. It falls slowly: water may be empty for hours."""
    followed_share: float = 0.0
    """The share of recent rows that continued a likely track."""
    batches: int = 0
    vessels: int = 0

    def follow(self, batch: Batch) -> Followed:
        size, order = len(batch), batch.t.argsort(kind="stable")
        rows = np.array([batch.t, batch.x, batch.y, batch.vx, batch.vy, np.zeros(size)]).T[order]
        rows[:, 0] = rows[:, 0].clip(-_LATEST_T, _LATEST_T)
        if batch.track is None:
            ids, rows[:, 5] = None, self._log_clutter(rows)
        else:
            ids, rows[:, 5] = batch.track[order].astype(np.int64), settings.LOG_NEWCOMERS
        room = np.frombuffer(bytearray(self.atoms.data) + bytes(size * ATOM.itemsize), ATOM)
        atom, steps = np.zeros(size, np.int64), np.zeros((size, 9))
        sensor = Gates(*self.sensor[:3].tolist())
        if ids is None and batch.watch:
            sensor = sensor._replace(source=zlib.crc32(batch.watch.source.encode()))
        if lost := self.followed_share < _LOST_SHARE:  # A slower sensor may have taken over.
            sensor = sensor._replace(interval_s=max(sensor.interval_s, _FIRST_INTERVAL_S))
        gates = np.array(sensor._replace(id_s=np.inf) if self._slow else sensor)
        rows = np.ascontiguousarray(rows)
        used, self.vessels = follow(
            room, len(self.atoms), rows, ids, gates, self.vessels, atom, steps
        )
        self.atoms, self.batches = room[:used], self.batches + 1
        room["touched"][atom] = self.batches
        likely = room["score"][atom] >= settings.ID_GAIN
        self.followed_share += (int(likely.sum()) - size * self.followed_share) / (
            size + _SENSOR_ROWS
        )
        if found := lost and (likely & (steps[:, 0] != 0)).sum() >= settings.CONFIRMED_HITS:
            self.sensor[2], self.sensor_rows = sensor.interval_s, 0
        if found or self.batches < _SENSOR_ROWS or self.batches % 4 == 0:
            self._learn(rows[:, 1:5], steps, likely, ids is not None and not self.sensor_rows)
        if ids is not None and batch.watch and batch.watch.ais:
            room["hits"][atom] = room["hits"][atom].clip(settings.CONFIRMED_HITS)
            room["score"][atom] = room["score"][atom].clip(settings.SURE)
        rise = int(self._confirmed()[atom].sum()) / size - self.tracked_share
        self.tracked_share += rise * (0.1 if rise > 0 else 1 / settings.QUIET_BATCHES)
        seconds = np.where(steps[:, 0] != 0, np.abs(steps[:, 0]), self.interval_s)
        seconds, back = seconds.clip(LEAST_S, MOST_S), order.argsort()
        z, runs = np.c_[rows[:, 1:3], steps[:, 7:]], steps[:, 5:7] / self.sensor[3]
        return Followed(atom[back], z[back], seconds[back], runs[back])

    @property
    def interval_s(self) -> float:
        return float(self.sensor[2]) if self.sensor_rows else 1.0

    @property
    def noise_m_s(self) -> float:
        """Zero until tracks have shown it. Slow reports may also differ by manoeuvres. Those are
        rare and large, so their steps of speed spread more widely than noise would."""
        if self._slow and len(self.speed_steps) >= _SENSOR_ROWS // 2:
            least, middle, most = np.quantile(self.speed_steps, (0.25, 0.5, 0.9)).tolist()
            noise_m_s: float = middle / _MEDIAN_STEP
            plausible = most < _NOISE_SPREAD * least and noise_m_s < settings.WORST_NOISE[1]
            return noise_m_s if plausible else 0
        known = self.exposes_false and self.sensor_rows >= _SENSOR_ROWS
        return float(self.sensor[1]) ** 0.5 * known

    @property
    def tracking(self) -> bool:
        """Whether rows tend to form tracks."""
        return self.tracked_share > 0.3 or self.exposes_false

    @property
    def exposes_false(self) -> bool:
        """Whether every vessel is soon confirmed, so that the other rows are false returns."""
        return self.tracked_share > 0.1 and not self._slow

    def are_vessels(self) -> NDArray[np.bool_]:
        """The confirmed atoms, and those whose id comes too seldom to wait for that."""
        atoms = self.atoms
        seldom = (atoms["interval_s"] >= settings.SLOW_S) & (atoms["score"] >= settings.SURE)
        return self._confirmed() | (atoms["track"] != _NO_ID) & (self._slow | seldom)

    def are_traffic(self, vessels: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """The atoms that make a knot, by a margin that noise is unlikely to give, and are not known
        to be false returns."""
        rows, (vx, vy) = self.atoms["rows"], self.atoms["z"][:, 2:].T
        variance = min(self.sensor[1], settings.SLOW_NOISE**2 if self._slow else np.inf)
        moving = vx * vx + vy * vy >= rows * (rows * settings.MOVING_M_S**2 + 8 * variance)
        if self.exposes_false and len(doubtful := np.flatnonzero(moving & ~vessels)):
            moving[doubtful] = clutter.on_a_common_course(vx[doubtful], vy[doubtful])
        return moving

    def segments(self, which: Ints) -> Floats:
        """(n, 16) each atom as a table of one vessel, however often it was measured.

        It is a straight line in time through z, with mean m and slope b for each standard deviation
        of time. So its moments are (1, m, m m' + b b').
        """
        rows, t, tt, z, tz = (self.atoms[name][which] for name in ("rows", "t", "tt", "z", "tz"))
        rows, one = rows[:, None], np.ones((len(which), 1))
        mean_t, mean = t[:, None] / rows, z / rows
        deviation_s = np.sqrt(np.maximum(tt[:, None] / rows - mean_t * mean_t, 1e-6))
        slope = (tz / rows - mean_t * mean) / deviation_s
        return np.hstack([one, mean, moments.outer_sums(mean) + moments.outer_sums(slope), one])

    def overdue(self) -> NDArray[np.bool_]:
        """The atoms to let go of, longest unseen first, once there are too many."""
        old = np.zeros(len(self.atoms), bool)
        if len(old) > MAX_ATOMS:
            by_age = self.by_age()
            vessel = self.are_vessels()[by_age]
            for kind in (by_age[vessel], by_age[~vessel]):
                if len(kind) > MAX_ATOMS:
                    old[kind[: _SLACK - MAX_ATOMS]] = True
        return old

    def by_age(self) -> Ints:
        return np.argsort(
            self.atoms["touched"] + _IN_SIGHT_BATCHES * self._in_sight(), kind="stable"
        )

    def release(self, which: Ints) -> Ints:
        """Those of these atoms that can be let go of now. The others end at their next row, so
        that their vessels are not counted again."""
        in_sight = self._in_sight()[which]
        self.atoms["live"][which[in_sight]] = _ENDING
        return which[~in_sight]

    @property
    def _slow(self) -> bool:
        """A few false returns that fit by chance also have long intervals."""
        return self.interval_s >= settings.SLOW_S and self.followed_share > 0.1

    def _in_sight(self) -> NDArray[np.bool_]:
        atoms, age = self.atoms, self.batches - self.atoms["touched"]
        due = atoms["last_t"] > atoms["last_t"][age == 0].max() - 4 * self.interval_s - 1
        return due & (age < _IN_SIGHT_BATCHES) & (atoms["live"] > 0) & (atoms["hits"] > 1)

    def _confirmed(self) -> NDArray[np.bool_]:
        atoms = self.atoms
        return (atoms["hits"] >= settings.CONFIRMED_HITS) & (atoms["score"] >= settings.SURE)

    def _log_clutter(self, rows: Floats) -> Floats:
        """False returns a second at each row, going by the last minute's unconfirmed atoms."""
        ago_s = rows[-1, 0] - self.atoms["last_t"]
        false = ~self._confirmed() & (ago_s > 0) & (ago_s < _CLUTTER_S)
        intensity = clutter.log_intensity(rows[:, 1:5], self.atoms["last"][false], _SECTOR_M2)
        return intensity - np.log(ago_s[false].max(initial=1))

    def _learn(self, z: Floats, steps: Floats, trusted: NDArray[np.bool_], first: bool) -> None:
        """Moves `sensor` towards what successive rows of one vessel show. The `first` with
        ids count several times."""
        trusted &= steps[:, 0] != 0
        if not (count := np.count_nonzero(trusted)):
            return
        dt, now, then = steps[trusted, 0], z[trusted].view(complex).T, steps[trusted, 1:5]
        place, velocity = now - np.ascontiguousarray(then).view(complex).T
        # Rows that are a minute apart differ by manoeuvres more than by noise.
        share = 1 / (4 + dt * dt / 150)
        speed = np.abs(now[1])
        faster = speed - np.abs(now[1] - velocity)
        under_way = np.abs(faster[speed > settings.MOVING_M_S])
        self.speed_steps = np.append(self.speed_steps, under_way)[-_SPEED_STEPS:]
        samples = np.array(
            [
                np.abs(place - (now[1] - velocity / 2) * dt) ** 2 * share + 4,
                np.abs(velocity) ** 2 * share + 1e-4,
                np.abs(dt) + 0.01,
                faster * faster / 2 + 1e-4,
            ]
        )
        # One long batch must teach as much as its scans would have, one by one. Until the noise is
        # known, it cuts tracks into scraps, which would widen their pieces for good.
        for _ in range(1 + min(int(count) // _LESSON_ROWS, _MOST_LESSONS) * first):
            mean = np.minimum(samples, (self.sensor * _CLIP)[:, None]).sum(axis=1) / count * _UNCLIP
            self.sensor += (mean - self.sensor) * count / (count + self.sensor_rows + _PRIOR_ROWS)
        self.sensor[:2] = np.minimum(self.sensor[:2], np.square(settings.WORST_NOISE))
        self.sensor_rows = min(self.sensor_rows + int(count), _SENSOR_ROWS)
