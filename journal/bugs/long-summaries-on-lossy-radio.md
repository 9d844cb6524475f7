# Long summaries took over 30 s on a lossy radio

An independent model that tested the radios timed 33 to 36 s, with bodies of 11 kB and 30% loss. Ten pieces all arrive once in 35 tries. Each new try went to another helper, whose pieces
did not add up with the last one's, and under traffic each try was of another version.

Now a piece names its register, and pieces add up whoever sends them. A craft asks for those that it lacks by number, and the sender keeps its last 32 long parts, so the version stands still.
A full channel used to stop every ask for a whole; now one goes every 5 s.

| Eight simulated craft, five seeds, s | 0.5.0 | Now |
|---|---|---|
| 15% loss, inputs stopped | 9 to 16 | 4 to 7 |
| 15% loss, under traffic | 26 to 52 | 8 to 11 |
| 30% loss, inputs stopped | 34 to 42 | 13 to 16 |
| 30% loss, under traffic | Over 90 | **34 to 80** |

In the last row, keepers that have just met are sent wholes as letters, which go first and are repeated in full. Then each helper sends one piece a beat.
The test is `test_long_summaries_cross_a_lossy_radio_also_while_they_change` in `tests/replication/test_tangles.py`, where that row is expected to fail.
