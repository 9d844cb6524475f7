# Calls that were repeated at a replacement were misweighed

An independent model that tested saving and replacements found it. A sensor repeated its 32 calls in doubt at the new craft. A gate of 360 vessels an hour then read 969, and one of 1,440 read 424.

**Cause.** A retired craft's calls may go to several craft, so their tracks' gaps are not believed. Every row got the mean weight of the whole stream, whatever its sensor and vessel, or a second if there was no history.

**Fix.** The learner is told each call's number. A row weighs its own gap if no call of its feed has been left out since its vessel's last row.

**Left.** Calls that really are scattered, or come out of order, still get the stream's mean for each vessel's first row in a run. A mean for each piece would be nearer, but rows are seated only after they are weighed.

**Test.** `model/test_retried_scans.py`, `test_calls_that_one_craft_gets_in_order_keep_their_own_pace`.
