"""The noise and the interval of one source, as successive rows of its vessels show them."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.model.learn import turns
from wakemap.model.settings import learn as settings

_FIRST_INTERVAL_S, _LOST_SHARE = 20.0, 0.02
"""The interval that is guessed at first, and again once so few rows continue a track."""
_LEAST_INTERVAL_S = 0.5
"""Without ids. Two plots of one ship come within a moment, and its track must await the next."""
_SENSOR_ROWS = 100
"""How many rows the estimates of the sensor remember."""
_PRIOR_ROWS = np.array([10, 10, 0, 10])  # What the first guesses are worth. No interval is usual.
_CLIP = np.array([1, 1, 4, 9])
"""Samples count for at most so many times their estimate. Rows of two vessels that were taken for
one would widen the gates, which would then take more for one."""
_UNCLIP = np.array([1.58, 1.58, 1, 1])
"""1 / E min(x, 1), for the exponential x that a squared error in the plane is."""
_LESSON_ROWS, _MOST_LESSONS = 20, 8
_SPEED_STEPS, _RECENT_ROWS, _TURN_BATCHES = 400, 600, 16
_HURRIED = 0.9
"""Gaps under this share of a turn are those of a crowd, or of a radar that has sped up."""
_NEAREST = np.array([np.inf, 1, 1.9, 2.8, 3.7])
"""By k: a row's squared distance from one of its vessel's rows, over that from the nearest of k."""
_MEDIAN_STEP, _NOISE_SPREAD = 0.954, 7.5
"""Of the distance between two standard normal draws: its median, and a generous bound on its ninth
decile over its first quartile, which is 5.2."""


class Sensor(msgspec.Struct):
    estimates: Floats = msgspec.field(
        default_factory=lambda: np.array([400, 0.1, _FIRST_INTERVAL_S, 0.1])
    )
    """The variances of position and velocity, the interval, and the variance of a step in speed."""
    rows: int = 0
    speed_steps: Floats = msgspec.field(default_factory=lambda: np.zeros(0))
    """The latest changes of speed from one row of a vessel under way to its next."""
    side_steps: Floats = msgspec.field(default_factory=lambda: np.zeros(0))
    """The same of its velocity across its course."""
    followed_share: float = 0.0
    """The share of recent rows that continued a likely track."""
    share: float = 0.0
    """Of its stream's recent rows."""
    batches: int = 0
    recent: Floats = msgspec.field(default_factory=lambda: np.zeros((0, 7)))
    """Its latest rows without ids: t, x, y, vx, vy, the vessel that each was taken for, and t
    before it was spread."""
    turn_s: float = 0.0
    tick_s: float = 0.0
    """By those rows, as `turns.Pairs` gives them."""
    tick: tuple[float, int, int] = 0.0, 0, 0
    """Their latest time, how many have had it, and how many had the one before."""

    hurried: bool = False
    faulty_t: float = 0.0
    """Until then, an id that came once shows no false plot: it followed too few of its rows."""

    def scan_times(self, batch: Batch) -> Floats:
        """Of rows without ids, before they are followed. It also judges how they are scanned."""
        is_second = not self.tick[2] and batch.t.max() > self.tick[0]
        young = is_second or self.batches < _TURN_BATCHES
        if self.hurried or young or self.batches % _TURN_BATCHES == 0:
            rows = np.c_[batch.t, batch.x, batch.y, batch.vx, batch.vy][
                batch.t.argsort(kind="stable")
            ]
            rows = np.vstack([self.recent[-_RECENT_ROWS:, [6, 1, 2, 3, 4]], rows])
            pairs = turns.Pairs(rows)
            if tick_s := pairs.tick_s(self.tick_s):
                pairs = turns.Pairs(self.recent[:, :5])
            self.tick_s, self.turn_s = tick_s, pairs.turn_s(self.turn_s)
        return self._spread(batch.t)

    def _spread(self, t: Floats) -> Floats:
        """If a time holds several scans, its rows are taken to have come at an even pace, in the
        tick up to then."""
        times, at, counts = np.unique(t, return_inverse=True, return_counts=True)
        last_t, had, usual = self.tick
        earlier = had * (times == last_t)
        if times[-1] >= last_t:
            before = [usual, *[had] * bool(times[0] > last_t), *(earlier + counts)[:-1].tolist()]
            self.tick = float(times[-1]), int(earlier[-1] + counts[-1]), before[-1]
        if not self.tick_s:
            return t
        place = at.argsort(kind="stable").argsort() - (counts.cumsum() - counts)[at]
        number = earlier[at] + place + 1
        return np.asarray(
            t + self.tick_s * (number / np.maximum(earlier + counts, self.tick[2])[at] - 1)
        )

    def expected(self) -> tuple[float, float, float]:
        """Both variances, and the interval. If few rows follow, it may have slowed down."""
        position, velocity, interval_s = self.estimates[:3].tolist()
        lost = self.followed_share < _LOST_SHARE
        least_s = _FIRST_INTERVAL_S if lost else _LEAST_INTERVAL_S * bool(len(self.recent))
        return position, velocity, max(interval_s, least_s)

    def log_rivals(self, log_clutter: Floats) -> Floats:
        """The rows that belong to no track, a second, m^2 and (m/s)^2: false returns, or vessels
        that have none yet. Fewer such vessels are allowed for if a noisy track could not beat them.
        But false returns then count for more, or their chains would be confirmed as well."""
        position, velocity, interval_s = self.expected()
        best_fit = -np.log(4 * np.pi**2 * position * velocity * interval_s)
        beaten = np.maximum(best_fit - settings.SURE, log_clutter + settings.CLUTTER_DOUBT)
        return np.maximum(
            log_clutter, beaten.clip(max=settings.LOG_UNFOLLOWED - np.log(interval_s))
        )

    def note(self, rows: Floats, steps: Floats, likely: NDArray[np.bool_], has_ids: bool) -> None:
        """Of a batch that was followed as `expected`. Its rows are as in `recent`."""
        z = rows[:, 1:5]
        self.recent = self.recent[:0] if has_ids else np.vstack([self.recent[-_RECENT_ROWS:], rows])
        lost, interval_s = self.followed_share < _LOST_SHARE, self.expected()[2]
        self.batches += 1
        gaps_s = np.abs(steps[:, 0])
        self.hurried = bool(gaps_s.sum() < _HURRIED * self.turn_s * np.count_nonzero(gaps_s))
        excess = int(likely.sum()) - len(z) * self.followed_share
        self.followed_share += excess / (len(z) + _SENSOR_ROWS)
        if self.followed_share < settings.MOSTLY_FOLLOWED:
            self.faulty_t = max(self.faulty_t, float(rows[-1, 0]))
        if found := lost and (likely & (steps[:, 0] != 0)).sum() >= settings.CONFIRMED_HITS:
            self.estimates[2], self.rows = interval_s, 0
        if found or self.batches < _SENSOR_ROWS or self.batches % 4 == 0:
            self._learn(z, steps, likely, has_ids and not self.rows)

    @property
    def interval_s(self) -> float:
        return float(self.estimates[2]) if self.rows else 1.0

    def noise_m_s(self, exposes_false: bool) -> float:
        """Zero until tracks have shown it. Slow reports may also differ by manoeuvres. Those are
        rare and large, so their steps of speed spread more widely than noise would. And noise is as
        large across the course as along it, which a ferry's stopping and starting is not."""
        if self.is_slow and len(self.side_steps) >= _SENSOR_ROWS // 2:
            least, middle, most = np.quantile(self.speed_steps, (0.25, 0.5, 0.9)).tolist()
            least_aside, aside = np.quantile(self.side_steps, (0.25, 0.5)).tolist()
            plausible = most < _NOISE_SPREAD * min(least, least_aside)
            plausible &= max(middle, aside) < _MEDIAN_STEP * settings.WORST_NOISE[1]
            return float(middle / _MEDIAN_STEP) if plausible else 0
        known = exposes_false and self.rows >= _SENSOR_ROWS
        return float(self.estimates[1]) ** 0.5 * known

    @property
    def forms_no_tracks(self) -> bool:
        """Whether it is still sending rows without ids, of which hardly any follow another."""
        is_tried = len(self.recent) >= _LESSON_ROWS and self.batches > settings.CONFIRMED_HITS
        return is_tried and self.followed_share < _LOST_SHARE < self.share

    @property
    def is_slow(self) -> bool:
        """A few false returns that fit by chance also have long intervals."""
        return self.interval_s >= settings.SLOW_S and self.followed_share > 0.1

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
        under_way = np.abs(faster[moving := speed > settings.MOVING_M_S])
        self.speed_steps = np.append(self.speed_steps, under_way)[-_SPEED_STEPS:]
        aside = np.abs(velocity * np.sin(np.angle(velocity) - np.angle(now[1] - velocity / 2)))
        self.side_steps = np.append(self.side_steps, aside[moving])[-_SPEED_STEPS:]
        apart2 = np.abs(place - (now[1] - velocity / 2) * dt) ** 2
        if len(self.recent):
            nearest2 = _nearest2(self.recent)[-len(z) :][trusted]
            apart2 = np.where(np.isfinite(nearest2), nearest2, apart2)
        samples = np.array(
            [
                apart2 * share + 4,
                np.abs(velocity) ** 2 * share + 1e-4,
                np.abs(dt) + 0.01,
                faster * faster / 2 + 1e-4,
            ]
        )
        # One long batch must teach as much as its scans would have, one by one. Until the noise is
        # known, it cuts tracks into scraps, which would widen their pieces for good.
        for _ in range(1 + min(int(count) // _LESSON_ROWS, _MOST_LESSONS) * first):
            mean = (
                np.minimum(samples, (self.estimates * _CLIP)[:, None]).sum(axis=1) / count * _UNCLIP
            )
            self.estimates += (mean - self.estimates) * count / (count + self.rows + _PRIOR_ROWS)
        self.estimates[:2] = np.minimum(self.estimates[:2], np.square(settings.WORST_NOISE))
        self.rows = min(self.rows + int(count), _SENSOR_ROWS)


def _nearest2(rows: Floats) -> Floats:
    """Each row's squared error, by the nearest of its track's last few, or infinity if none is
    recent.

    A track that has taken two vessels for one goes to and fro between them. By successive rows,
    their distance would pass for noise, and widen the gates until they held the whole lane."""
    t, x, y, vx, vy, vessel, _ = rows[order := rows[:, 5].argsort(kind="stable")].T
    place, velocity = x + 1j * y, vx + 1j * vy
    before = np.arange(len(t)) - np.arange(1, len(_NEAREST))[:, None]
    at = before.clip(0)
    own = (before >= 0) & (vessel[at] == vessel) & (np.abs(t - t[at]) < settings.SLOW_S)
    apart2 = np.abs(place - place[at] - (velocity + velocity[at]) / 2 * (t - t[at])) ** 2
    nearest2 = apart2.min(axis=0, where=own, initial=np.inf) * _NEAREST[own.sum(axis=0)]
    return np.asarray(nearest2[order.argsort()])
