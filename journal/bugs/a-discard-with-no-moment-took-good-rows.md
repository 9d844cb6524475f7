# A discard of release 0.3.0 took good rows after a restore

An independent model that tested the operator's tools found it. A fleet was upgraded, and restored from before such a discard. The 1,200 rows that it saved before `keys` all went to `other`.

**Cause.** That release recorded no moment for a discard, and with none no restore counted as later.

**Fix.** It is read as one of 0.7.0, which has no date either, and so came before any restore that is noted.
That alone did not mend the script: a disk of 0.3.0 has no sign of having run, and passed for a first one. So such a discard also counts as confirmed.

**Cost.** None. It can only spare more.

**Test.** `tests/node/test_sparing.py`.
