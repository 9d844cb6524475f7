# A backlog on radios never settled

An independent model that tested radios found it. Eight boats each saved six hours. 90 s later their patterns had 20,000 rows, where `settle` gave 190,733, and nothing would have changed that but a new batch.

**Cause.** A fleet counted as small if a stream's settling, times the number of streams, was under 30 kB. So the more the map lacked, the less the fleet counted as small.

**Fix.** A settling counts as at most 2 kB in that product, so up to 15 streams are always small. In any fleet, a stream also settles after the last batch if its coarse body lacks over 20 s of watch for each stream.
The budget of detail holds back about 0.75 s for each on 300 kbit/s, by the 229 s that were measured among 300 patrols. By proportion that is 3.5 s on 64 kbit/s. So patrols do not reach the limit, and their load is as it was. We did not run 300 to confirm that.

**Not built.** Settling every quiet stream at the budget's pace would change a large fleet's digest for minutes after its inputs stop. Counting only streams would have 36 boats on 64 kbit/s send 72 kB at every pause.

**Cost.** After a backlog, agreement waits for the settling. Under a duty cycle that may take minutes.

**Tests.** `replication/test_settling_backlogs.py`.
