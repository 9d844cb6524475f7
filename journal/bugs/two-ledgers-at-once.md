# Two ledgers that feed one file at once both send it

The manual stated it as a limit. Each asked whether the water was watched before the other's watch showed, which takes a review.

**Fix.** A file's feeder first takes a turn for its hours and water at up to eight craft, which keep it in memory until 30 s after its end. Another waits, and is refused as soon as the watch shows.
Checking again in mid-run was rejected: both would stop, each with a part doubled.

**Cost.** Two more calls a file, and one every 5 s. Files of other ledgers whose hours and bounding boxes overlap wait for each other, though their waters may not.

**Left.** Feeders that are given different craft share none at which to take turns, for the seconds until a watch has spread. That could be mended by spreading turns.
A craft that restarts forgets its turns for up to 5 s.

**Across a partition** both sides save, as long as either may take a file. A feeder on one side sees the same whether the other side is off, or is being fed that file.
It must save in the first case, so it saves in both. A second model agreed with that much. It does not rule out mending the double later:
pieces that were named by a file's content could count a bounded number of identical files once. That was not tried. Demanding a majority would end it, and stop files whenever most craft are off.

**Test.** `test_a_file_that_three_ledgers_feed_at_once_counts_once`.
