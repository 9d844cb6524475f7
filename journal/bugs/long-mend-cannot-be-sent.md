# A mend with over 2.4 MB of pages could not be saved

We found this by listing the caps. A mend seals both histories' links anew, and one message carried all those pages. Two weeks on an old feed make more than a message takes, and a craft folds nothing while its save is unfinished.

The pages now go ahead in shares, each confirmed by the keeper's disk. The save then names only the first and the last, and a keeper that lacks one has them all sent again. An item of a bequest may have 64 MB.
A mend with over 256 kB of pages costs a few more round trips, for which no batch waits, and is then computed once more. Computing does hold batches up: an independent tester saw 8 s for 96 kB, twice while that limit was 16 kB. `test_a_mend_is_saved_although_its_pages_exceed_the_longest_message` shows it with a small limit; the full size was not run.
