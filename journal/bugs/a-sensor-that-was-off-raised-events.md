# A radar that was off closed a lane, and a recharge raised `silent`

An independent model that tested the stations found both. A lane of boats without transponders was logged as `stopped` and `closed` while its radar was off or cut off, beside a working AIS receiver. A craft that came back from five minutes of recharging raised `silent`.

**Cause.** Days were compared by their sensors' time only if `missing` had an entry, and neither fault made one. A sensor's silence counted from its last batch, whether or not its craft was on.

**Fix.** Days are alike only if all sensors' time, added up, matches within a tenth. A silence counts from when its craft was last out of reach.

**Cost.** A place that gains or loses a sensor raises nothing for a week, and its report calls the two periods not comparable. One radar among more than ten receivers of the same water could still go unnoticed, since a table does not keep the time of each kind.

**Tests.** `test_a_day_that_was_watched_less_raises_none_and_is_no_measure` in `tests/places/test_changes.py`, and `tests/places/test_events.py`.
