# A late scan paid for only a part of its watch

An independent model that read the changes to counting found it. With each two batches swapped, a lane read 8.5 for 12.8.

**Cause.** The next row had come while that second was not yet watched, and had skipped it. The late row then paid only up to its own time. Our own test had every row at the end of its watch.

**Fix.** A late row also pays the rest of its watch, if its track's next row begins there. The case now reads as it does in order.

**Test.** `tests/model/test_looks.py`, `test_a_late_scan_pays_for_all_of_its_watch_whenever_in_it_each_vessel_was_seen`.
