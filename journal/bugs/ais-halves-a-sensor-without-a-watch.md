# AIS halved a lane that only a sensor without a watch saw

The search for [another bug](an-old-file-inflates-a-steady-lane.md) showed it. Beside a receiver that heard none of its 20 vessels, a lane read 10. After an hour's AIS file too, it read 0.6 for all time.

**Cause.** Only radar and AIS were weighed against each other, so the watch of a caller that says nothing always added to theirs.

**Fix.** AIS counts for less beside such a caller too, if it listened at the same time and heard fewer vessels by two standard deviations.

**What failed.** An independent model broke the first version three ways on real craft. It weighed that caller against any stated watch, both ways, and without regard to chance. So a visit of five minutes made a gate of 3.2 read 35.5,
and a relief by a radar made 8.9 vessels read 26.8. It also let AIS lend no watch, so a moving receiver that sends its watch apart from its rows read 4 for 20.

**Left.** A receiver that has heard nothing yet lends its watch to another sensor of its craft. If the two never watched together, the lane still thins. A stated radar's glimpse still discounts AIS by chance, as in 0.7.0.
That relief reads 5.4, and 6.7 in 0.7.0, probably since the first sensor's silence passes for watched.

**Tests.** `test_ais_does_not_thin_what_a_sensor_without_a_watch_sees` in `tests/model/test_kinds.py`, and the one after it.
