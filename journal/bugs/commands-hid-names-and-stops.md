# `forecast` and `match` hid names, stops and warnings

An independent model that tested the commands found it. They gave a hash of 15 digits for `ALICE`. Another model found that a moored vessel without a course was sailed on for 3 km, and that no warning about the file was shown.

**Cause.** The readers keep only a name's hash, and skip any row without a course.

**Fix.** These commands read the table once more for its names, take a report under 0.5 m/s without a course as at rest, and print what was skipped.

**Test.** `readers/test_asking_of_files.py`.
