# Craft that were laid up thinned the long run

An independent model that read the [books of time](../books-of-time.md) found it, and they had caused it: 8.3 vessels for 20. The overlap before the listed outages was taken from that since, which was nil once two of three craft had stopped. It is now measured only while all went on, and is taken to be whole if that time is no longer listed.

That guess has since been [replaced by a sample](turns-after-sharing-thin-long-run.md).

**Test.** `tests/model/test_watching.py`, `test_craft_that_shared_a_lane_and_are_laid_up_do_not_thin_its_long_run`.
