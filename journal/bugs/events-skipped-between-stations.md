# A follower skipped events, and a wrong clock kept alerts on

An independent model that tested the stations found both. `events --follow` missed one event and repeated another when it moved to a second station. A station whose clock had once been a year ahead kept its alerts on, and after a lost disk `since` gave 0 of 2 events.

**Cause.** An id is a time by one station's clock, raised to keep the order. The follower took it for an id at another station, and the metric took it for a time.

**Fix.** A station that does not have the id in `since` gives all its events. The follower tells those that it has printed by their place, day and kind, or by a craft's change of state. The metric goes by `t`. Two tasks can also no longer take one id while the disk is slow.
Ids that all stations share were rejected. Stations log in different orders, and `since` needs the order of logging.

**Tests.** `tests/places/test_events.py`.
