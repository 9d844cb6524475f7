# Two tests of radios passed by their seeds

**Found by** the suite, once a change to the bundles had shifted the seeded secrets.

**Symptom.** A lossy crowd had not all met after ten beats. And a known wait passed its guard of 60 s, at 81.

**Cause.** Neither had changed. Over 40 seeds, every pair of the crowd meets in time in 7, both in 0.9.0 and now. At most 7 pairs of 650 are left. In 0.9.0 the wait passes 60 s in 2 draws of 18.

**Fix.** The crowd now runs six seeds. At most 8 pairs may be left, none after eight more beats without loss, and those beats count towards the same bytes. Its old assertion stays as an expected failure. The wait has seven draws for three, of which one may take up to 120 s. [An independent reader](../reports/reading-of-0.10.0s-tests.md) found both weaker for one draw, and the cause sound.

**Test.** `node/test_meetings.py` and `node/test_open_radio_waits.py`.
