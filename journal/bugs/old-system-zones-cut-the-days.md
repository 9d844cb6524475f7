# Old zone files of the system cut the days

**Found by** an independent model that tried outside formats.

**Symptom.** Vancouver's days were cut an hour late, so two days read 15.7 and 7.7 passages, for 8 and 16.

**Cause.** `ZoneInfo` tries the system's files first, and a craft without the internet never renews those.

**Fix.** Zones come from the `tzdata` package alone, which is installed with each release.

**Test.** `history/test_zones.py`.
