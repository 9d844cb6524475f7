# A file's lane read a third too high where two craft's sectors met along it

An independent model that tested `feed` found it, with one table and three craft: a gate of 78 for 60. Release 0.7.0 did the same.

**Cause.** Sectors have equal traffic, so a cut may run down the middle of a busy lane. Noise puts a vessel's rows on either side. Each craft takes the other's rows for a gap, and lets its own stand for that time too.

**Fix.** Where over 5% of a sector's time would be counted twice so, the rows say how long they stand for, as thinned ones do. The gate reads 59, and the vessels 16.2 for 16, where they read 18.5.
To weigh every file was [tried before](../gates-and-zones.md), and moved a harbour's ids. No sector of nine simulated estuaries reaches 5%.

**Cost.** One more sort of a file's rows, which was not timed, and 8 bytes a row where it applies.

**Left.** A sector can still count up to 5% of its time twice.

**Test.** `test_a_lane_that_sectors_cut_lengthwise_stands_for_its_time_once`, in `tests/feeder/test_tracks_and_sectors.py`. It reads 12.2 for 6.1 without the fix.
