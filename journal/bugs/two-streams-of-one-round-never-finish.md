# Two streams of one round never finished

An independent model that tested the core found it, after a lost disk in a partition.

**Cause.** Only rounds below the heir's are finished. **Fix.** An heir that lists a stream of its own round makes a
stream of the next, 30 s after the last was made.

**Test.** `test_two_streams_of_one_round_are_finished`. The storms now demand one stream a craft, where one round did.
