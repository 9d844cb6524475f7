# Advice on time zones had the wrong sign

**Found by** an independent model that tried outside formats.

**Symptom.** `--time-zone GMT+8` was told to give `Etc/GMT+8`, which is eight hours behind UTC. A morning's passages then counted on the day before, for good.

**Cause.** The advice went by the ending of a name, and IANA's fixed zones have the opposite sign.

**Fix.** An offset is answered with the fixed zone that has it, and a word on the sign.

**Test.** `admin/test_formats.py`, `test_the_zone_that_is_advised_for_an_offset_has_that_offset`.
