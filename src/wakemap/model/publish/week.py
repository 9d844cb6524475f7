"""When in the week a stream watched, and when its components had their traffic.

The origin keeps a `Week`. What a body says of the same is its `Timetables`.
"""

from functools import cached_property

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies
from wakemap.model.publish import hours, seasons
from wakemap.model.publish.body import REST
from wakemap.model.publish.hours import DAY, HOUR_S, HOURS, IN_SLOTS, SLOTS
from wakemap.model.publish.merging import has_gaps
from wakemap.model.publish.spans import Span
from wakemap.model.publish.stays import Table
from wakemap.model.settings import present as settings

_LEAST_WATCH_S = 60
_ROUNDING, _RAKINGS = 0.1, 4


class Timetables:
    def __init__(self, body: bytes) -> None:
        self._rows, self._stays = bodies.tables(body).hours, bodies.watched(body).table
        self._ids, head = bodies.components(body)["id"], bodies.header(body)
        self._watched_s = max(int(head["review_t"] - head["since_t"]), 0) + 1

    @cached_property
    def week(self) -> Floats:
        return hours.week(self._rows)

    @cached_property
    def traffic(self) -> Floats:
        """(HOURS,): the shares of its vessel time. That of a watch whose hours it does not have, as
        from before format 4, lies evenly over its stays."""
        (watched_s, seconds), table = self.week.T, self._stays
        known, seconds = watched_s.sum() / self._watched_s, seconds + self._glimpsed
        if known > settings.UNBROKEN**2 and seconds.any():
            return hours.shares(seconds)
        evenly = table["seconds"] @ hours.shares(hours.spread(table["start"], table["end"]))
        lacking = (hours.shares(evenly) * self._watched_s - watched_s).clip(0)
        return hours.shares(known * hours.shares(seconds) + (1 - known) * hours.shares(lacking))

    @property
    def _glimpsed(self) -> Floats:
        """(HOURS,): vessel time for those that were watched too briefly to have a row. They are
        taken for as busy as the hours beside them."""
        table = self._stays
        table = table[table["seconds"] >= settings.UNBROKEN * (table["end"] - table["start"])]
        spans = np.unique(table[["start", "end"]])
        watched_s = hours.spread(spans["start"], spans["end"]).max(axis=0, initial=0)
        watched_s *= (self.week[:, 0] == 0) & (watched_s < 2 * _LEAST_WATCH_S)
        beside_s, seconds = (np.roll(self.week, 1, axis=0) + np.roll(self.week, -1, axis=0)).T
        return np.asarray(watched_s * seconds / beside_s.clip(1))

    @cached_property
    def components(self) -> Floats:
        """(c, SLOTS): the shares of each one's vessel time, or zeros if it has no timetable."""
        return hours.timetables(self._rows, hours.TRAFFIC + self._ids)

    @cached_property
    def lapsed(self) -> Floats:
        """(c,): the share of the stream's watch that lies in each one's `lapses`."""
        return hours.lapsed(self._rows, self._ids)

    def slots(self, seconds: Floats) -> Floats:
        """(c, SLOTS): the components' `seconds`. Those without a timetable share what is left."""
        own, whole = self.components * seconds[:, None], self.traffic @ IN_SLOTS
        lacks = ~own.any(axis=1)
        # Rounding leaves a little in any slot, which must not pass for a small component's hours.
        left = (whole * seconds.sum() - own.sum(axis=0)).clip(0) + whole * seconds.sum() / 20
        own[lacks] = np.outer(
            seconds[lacks], np.hstack(list(map(hours.shares, np.split(left, [DAY]))))
        )
        return own

    @cached_property
    def speeds(self) -> Floats:
        """(c, DAY): the logarithm of each component's speed, over its mean."""
        return hours.speeds(self._rows, self._ids)

    @cached_property
    def duty(self) -> Floats:
        """(HOURS,): the share of each in which it has watched, from its first stay to its last."""
        most_s = hours.spread(self._stays["start"].min(), self._stays["end"].max())
        return np.asarray((self.week[:, 0] + 1e-3) / (most_s + 1)).clip(max=1)

    def watched_s(self, at: Ints) -> Floats:
        """(n, HOURS) of some stays. One without a timetable has its gaps where its stream has."""
        table = self._stays[at]
        weeks = hours.spread(table["start"], table["end"])
        if (broken := table["seconds"] < settings.UNBROKEN * (table["end"] - table["start"])).any():
            weeks[broken] *= self.duty
            slots = hours.of_stays(self._rows, at)
            own = slots.any(axis=1)
            weeks[own] = hours.raked(hours.raked(weeks[own], slots[own]), slots[own])
        return np.asarray(hours.shares(weeks) * table["seconds"][:, None])

    def fitted_s(self) -> Floats:
        """(stays, HOURS). A stay's timetable has only the margins of its week. So where stays do
        not overlap, those with gaps are raked until all add up to the stream's own hours."""
        table, week_s = self._stays, self.week[:, 0]
        found = self.watched_s(np.arange(len(table)))
        broken = table["seconds"] < settings.UNBROKEN * (table["end"] - table["start"])
        if broken.any() and abs(found.sum() - week_s.sum()) < _ROUNDING * week_s.sum():
            week_s = hours.shares(week_s) * found.sum()
            left_s = np.maximum(week_s - found[~broken].sum(axis=0), _ROUNDING * week_s)
            own, seconds = found[broken], table["seconds"][broken, None]
            for _ in range(_RAKINGS):
                own = hours.shares(own * (left_s + 1) / (own.sum(axis=0) + 1)) * seconds
            found[broken] = own
        return found

    @property
    def of_stays(self) -> Floats:
        """(stays, SLOTS): the shares of those that need a timetable, and else zeros."""
        shares, at = np.zeros((len(self._stays), SLOTS)), np.flatnonzero(has_gaps(self._stays))
        shares[at] = hours.shares(self.watched_s(at)) @ IN_SLOTS
        return shares

    @cached_property
    def daily_s(self) -> Floats:
        """(stays, DAY): the same of all, by the hour of the day."""
        return self.fitted_s() @ IN_SLOTS[:, :DAY]


class Week(msgspec.Struct):
    sums: Floats = msgspec.field(default_factory=lambda: np.zeros((HOURS, 2)))
    """The seconds watched, and the vessel time under way."""
    components: dict[int, Floats] = {}
    """(2, SLOTS) each: its vessel time, and the metres sailed."""
    keys: Ints = msgspec.field(default_factory=lambda: np.zeros(0, np.int64))
    """Of the last body's rows. A row that keeps its place costs no bytes."""
    earlier: "Week | None" = None
    """The part of it that may be from before a change of the clocks."""
    judged_t: float = 0.0

    def follow_the_clocks(self, now: float, watched: Table) -> None:
        """Moves the earlier traffic by an hour, once two days since show that it has moved. Later
        days may move it back.

        Only a watch around the clock can tell. Else it may be the sensor's own hours that moved."""
        if now // HOUR_S <= self.judged_t // HOUR_S:
            self.judged_t = now
            return
        changed_t, was_t, self.judged_t = seasons.last_change_t(now), self.judged_t, now
        if 0 < was_t <= changed_t:
            self._set_aside()
        if max(watched["start"].min(initial=now), now - 2 * settings.HABIT_S) > changed_t:
            self.earlier = None
        if not self.earlier:
            return
        daily = IN_SLOTS[:, :DAY].T @ [self.earlier.sums, self.sums - self.earlier.sums]
        span_s = (watched["end"] - watched["start"]).clip(DAY * HOUR_S)
        steady = hours.shares(watched["seconds"]) @ (
            watched["seconds"] > settings.UNBROKEN * span_s
        )
        if min(steady, *(daily[..., 0] > 1.5 * HOUR_S).mean(axis=1)) < settings.UNBROKEN:
            return
        if by := seasons.moved_hours(*daily[..., 1] / daily[..., 0].clip(1)):
            self._move_hours(self.earlier, by)

    def _move_hours(self, earlier: "Week", by: int) -> None:
        """Of all components but those that have kept their hours."""
        every, kept = np.full(DAY, 1e-9), np.zeros(DAY)
        for key, own in earlier.components.items():
            whole, part = self.components[key][:, :DAY], own[:, :DAY]
            every, since = every + part[0].clip(0), whole[0] - part[0]
            if seasons.misfit(part[0], since, 0) < seasons.misfit(part[0], since, by):
                kept += part[0].clip(0)
            else:
                whole += (moved := np.roll(part, by, axis=1)) - part
                part[:] = moved
        going = earlier.sums[:, 1] * np.tile(1 - kept / every, 7)
        for week in self, earlier:
            week.sums[:, 1] += np.roll(going, by) - going

    def _set_aside(self) -> None:
        self.earlier = Week(self.sums.copy(), {k: own.copy() for k, own in self.components.items()})

    def watch(self, watched: list[Span]) -> None:
        for span in watched:
            self.sums[:, 0] += hours.spread(*span)

    def observe(self, ids: Ints, t: Floats, seconds: Floats, speeds: Floats) -> None:
        self._file(ids, t, np.array([seconds, seconds * speeds]))

    def move(self, ends: Ints, times: Floats, sums: Floats) -> None:
        """Stretches of track. All are (2, n): from where to where, their first and last times, and
        their vessel time and metres."""
        t = np.linspace(times[0], times[1], 7)[1::2].ravel()
        for ids, sign in zip(ends, (-1, 1), strict=True):
            self._file(np.tile(ids, 3), t, np.tile(sums, 3) * sign / 3)

    def merge(self, source: int, target: int) -> None:
        if source in self.components:
            self._add(target, self.components.pop(source))
        if self.earlier:
            self.earlier.merge(source, target)

    def absorb(self, body: bytes, homes: Ints, seconds: Floats, metres: Floats) -> None:
        """The arrays have a row for each of its components."""
        self.sums += hours.week(bodies.tables(body).hours)
        slots = (its := Timetables(body)).slots(seconds)
        speeds = (
            np.exp(np.pad(its.speeds, ((0, 0), (0, 7)))) * (metres / seconds.clip(1e-9))[:, None]
        )
        for home, own in zip(
            homes.tolist(), np.stack([slots, slots * speeds], axis=1), strict=True
        ):
            self._add(home, own)
        self._set_aside()

    def rounded(self, lapsed: Floats, *more: Ints) -> Ints:
        """A body's table, with these rows too. `lapsed` is by id."""
        held = np.flatnonzero((watched_s := self.sums[:, 0]) >= _LEAST_WATCH_S)
        parts = [hours.rows_of_week(held, self.sums[held]), *more]
        if self.components and (watched_s.sum() > 1.5 * HOUR_S or np.count_nonzero(watched_s) > 3):
            parts += self._timetables(lapsed)
        rows = np.concatenate(parts)
        if not np.array_equal(np.sort(self.keys), wanted := np.sort(rows[:, 0])):
            keys = np.append(self.keys, np.full(len(wanted), -1))[: len(wanted)]
            free = ~np.isin(keys, wanted)
            keys[free], self.keys = np.setdiff1d(wanted, keys), keys
        return rows[rows[:, 0].argsort()[wanted.searchsorted(self.keys)]]

    def _timetables(self, lapsed: Floats) -> list[Ints]:
        """Of the largest components. One that has its own keeps it until it is well outgrown."""
        ids, sums = np.array(list(self.components)), np.array(list(self.components.values()))
        size_s = sums[:, 0, :DAY].sum(axis=1) * (
            1 + (HOURS + 2 * ids[:, None] == self.keys).any(axis=1)
        )
        at = np.lexsort((ids, -size_s))[: settings.TIMED_PIECES]
        at = at[size_s[at] >= settings.TIMED_S]
        busy = at[sums[at, 0, :DAY].sum(axis=1) >= settings.TIMED_SPEED_S]
        seconds, metres = sums[busy, :, :DAY].clip(1e-9).swapaxes(0, 1)
        usual, guessed_s = (metres.sum(axis=1) / seconds.sum(axis=1))[:, None], settings.EPISODE_S
        faster = (metres / usual + guessed_s) / (seconds + guessed_s)
        return [
            hours.rows_of_shares(hours.TRAFFIC + ids[at], sums[at, 0], lapsed[ids[at]]),
            hours.rows_of_speeds(ids[busy], np.log(faster)),
        ]

    def _file(self, ids: Ints, t: Floats, sums: Floats) -> None:
        keys, at = np.unique(ids * HOURS + hours.of(t), return_inverse=True)
        totals = np.transpose([np.bincount(at, each) for each in sums])
        for key, own in zip(keys.tolist(), totals, strict=True):
            if key // HOURS != REST:
                self.sums[key % HOURS, 1] += own[0]
                self._add(key // HOURS, own[:, None] * IN_SLOTS[key % HOURS])

    def _add(self, key: int, sums: Floats) -> None:
        if key != REST:
            self.components[key] = sums + self.components.get(key, 0)
