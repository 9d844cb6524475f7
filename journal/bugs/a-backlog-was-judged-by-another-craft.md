# A backlog was judged by the discards of whichever craft took it

An independent model that tested the operator's tools found it. A feeder knew two craft, held a backlog, and reached the second first.
If the second had been discarded, 780 of 1,100 good rows went to `other`. If the first had, 760 to 780 bad ones became a pattern. A retirement or a replacement did the same.

**Cause.** A batch said when its rows were measured, but not for whom. They became the rows of the craft whose feed carried them.

**Fix.** A batch states `measured_for`: a craft's number, and the last generation that this craft has given. The rows go into the sums of the craft that takes them, and only the named craft's discards judge them.
The generation is put in as the call goes out, so a stand-in that the command has not reached learns of the discard from the backlog itself.

| Option | Verdict |
|---|---|
| Read the craft that `generation` already seals | No. It is absent until the first discard. And a sensor keeps the greatest generation from any craft, so one that has moved may name its old craft for good |
| Name a feed of that craft | No. A craft that cannot save opens no feed, and that is when backlogs grow |
| A feeder measures for the craft that last saved its rows | No. A boat whose craft had restarted just before it left would measure for a stand-in that is out of range |
| It always measures for the first craft given | No. A feeder ashore is given the whole fleet, whose first craft may be off for weeks |
| **It measures for the first while that answers at all, and otherwise for the stand-in that does** | Chosen |

A craft of 0.9.0 ignores the field and judges as it did. The feeder takes the number from `/v1/water`, which that release also gives, so only the craft that takes the backlog needs the upgrade.
A backlog of 0.9.0 names no craft. It is taken to be its heir's if that has the same addresses, and otherwise it is judged as before.

**Cost.** A live call grows by 34 bytes, or by about 75 in a fleet that has had a discard. Nothing more goes between craft. While a stand-in saves, the feeder makes one more call every 2 s, to its first craft.

**Left.** A stand-in learns a bad backlog if neither it nor the feeder has heard of the discard. Rows that it saved before the command stay too. Both are in its sums, which cannot be parted.

**Tests.** `tests/feeder/test_discards.py`, and `test_a_batch_tells_a_stand_in_of_its_own_crafts_discard` in `tests/node/test_generations.py`.
