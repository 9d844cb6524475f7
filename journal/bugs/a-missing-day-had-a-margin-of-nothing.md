# A day whose rows were all missing had the margin [0, 0]

A trial of past days found it, and release 0.9.0 kept it on purpose. Only `watched` and a note told that the day was not empty.

**Cause.** Figures cover the watched water, and missing rows take their watch with them.

**Fix.** Where rows may be missing, the high edge of unwatched water is the number of those rows: each could be a vessel, or a passage in an hour. That is far too high to be useful, and it is true. A null edge would have said the same, but programs multiply a margin by `hours`.

**Test.** `test_only_a_day_that_lacks_nothing_has_a_margin_of_nothing` in `tests/history/test_missing.py`.
