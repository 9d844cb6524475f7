# A file's lane read a third too high where two craft's sectors met along it

An independent model that tested `feed` found it, with one table and three craft: a gate of 78 for 60. Release 0.7.0 did the same.

**Cause.** Sectors have equal traffic, so a cut may run down the middle of a busy lane. Noise puts a vessel's rows on either side. Each craft takes the other's rows for a gap, and lets its own stand for that time too.

**Fix.** Where over 5% of a sector's time would be counted twice so, the rows say how long they stand for, as thinned ones do. The gate reads 59, and the vessels 16.2 for 16, where they read 18.5.
To weigh every file was [tried before](../gates-and-zones.md), and moved a harbour's ids. No sector of nine simulated estuaries reaches 5%.

**Cost.** One more sort of a file's rows, which was not timed, and 8 bytes a row where it applies.

**A file that grows.** The tester of this fix found that a lane a few metres wide on the cut still read high, and a test then gave 30 for 13.3, and 659 for the present. The cut moves by 0.1 m between steps, so a cell's own watch covered only some of them.
`Exposure._in_cracks` mended only shares under 5%. Raising that to 90% for every stream mended this, but spoiled the density of patrols that state no watch.
So it is 90% only where a stream has nothing but files' outlines, and the cell lies within 50 m of water that they watched throughout. Of 16 fresh places, five had been over a fifth too high, and all now read 13.4.
The cost is that traffic within 50 m of such water, which was really watched for less, reads low: [its tester](../reports/the-moving-edge-of-a-files-sector.md) saw 14.8 for 60. A file's margin of 300 m already did that.
The fix also lapses once the craft has watched other water for a ninth as long. Both have expected failures. Cuts that stay where a ledger first put them would end the cause.

**Left.** A sector can still count up to 5% of its time twice. An independent model that tested this fix found more, and each is an expected failure in the same file of tests:

- A lane a few metres wide on the cut reads 10.0 for 13.3 at some places, and 7.2 for the present at one. One craft's cells are divided by 7,200 s for 3,600. The likely cause is that `Exposure._sampled` takes their own watch exactly, and the other craft's at a pixel's centre across the cut.
- A short lane in a weighed file, with half of its reports missing, reads 0.86 for 1.00, and 0.96 unweighed. One craft alone reads 0.89, so only part of the loss comes from the weighing. The times from each first report to the last, plus one interval, come to 0.84: the ends of voyages are what is lost.

**Test.** `test_a_lane_that_sectors_cut_lengthwise_stands_for_its_time_once`, in `tests/feeder/test_tracks_and_sectors.py`. It reads 12.2 for 6.1 without the fix. `test_a_narrow_lane_on_a_cut_keeps_its_vessels_wherever_it_lies` has the file that grows.
