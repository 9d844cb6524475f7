# Late streams after a power cut

`air_model.py cut --duty 0.028` among 300 patrols agreed within 30 s on 5b3d4251, and after 58 s on 77987927. Seeds 14 and 15 took 32 and 24 s.
We first suspected a change of the cards, and then keepers that were slow to finish saves under the duty. Both were wrong. A fix of the seating had only changed which frames collide.

A trace of every unpublished save showed that all late advances were of one craft, at the fleet's edge. Its sensor had about fifteen calls in doubt, and after the first few, it saved one every 4.4 s.

| Cause | Mend |
|---|---|
| Repeats on an old feed wait for 2 s, and their sensor tries again 0.2 s later. So they all time out together, and come again together. After a pause of 3.5 s the queue was empty, and the first to come began the save alone | After any save of repeats, the next one gathers calls for 0.1 s |
| Keepers whose saves end at one count share one message. The only keeper still in reach was to be asked to relay, but got the message for a keeper that had left, without that request. That cost 6 s | Only saves that agree in this share a message |
| A boot's first three saves of repeats were meant to make no pause. But each was counted once for each keeper, so only the first was spared | Each is counted once |

The code of all three was in 0.8.0, so this was no regression. The second cause is read from the code and fits the trace, but has no test of its own.

| Seconds to agreement, one run each | Seed 13 | 14 | 15 | 16 |
|---|---|---|---|---|
| Before | 58 | 32 | 24 | |
| With the first two mends | 24 | 31 | 24 | |
| With all three | 24 | 28 | 24 | 24 |

Any change also moves which frames collide, so single runs cannot give each mend its share. In the last runs of seeds 13, 14 and 16, no stream advanced after 18 s.
The remaining seconds are those of two craft that had just returned, and fetch about a hundred settled summaries. That is [the known tail](../the-last-seconds-of-agreement.md), and leaves a margin of only 2 to 6 s.

`test_repeats_that_come_again_together_share_a_save` in `tests/replication/test_slow_radios.py` shows the first cause in a second.
