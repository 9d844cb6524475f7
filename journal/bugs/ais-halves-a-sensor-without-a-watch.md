# AIS halved a lane that only a sensor without a watch saw

The search for [another bug](an-old-file-inflates-a-steady-lane.md) showed it. Beside a receiver that heard none of its 20 vessels, a lane read 10. After an hour's AIS file too, it read 0.6 for all time.

**Causes.** Only radar and AIS were weighed against each other, so the watch of a caller that says nothing always added to theirs. And a receiver that had heard nothing yet lent its watch to that caller's rows.

**Fix.** Such a caller is weighed against the stated watches as radar is against AIS, if they have watched at the same time. AIS lends no watch.

**Left.** If they never watched together, the caller may have been the same receiver, so its lane still thins and closes.

**Tests.** `test_ais_does_not_thin_what_a_sensor_without_a_watch_sees` in `tests/model/test_kinds.py`, and the last of `test_repeats.py`.
