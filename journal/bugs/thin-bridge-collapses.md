# A bridge that was offered too much carried nothing

We found it while trying rosters on poor links. Two sides of six real craft had one bridge of 24 kbit/s, behind a queue of 2 s, and saved more than it carries.
Nothing crossed in 165 s, not even a dropped key, and they did not agree once the inputs had stopped. 0.5.0 is no better. We traced it in the simulation, with steps of 1.5 kB.

| Cause | Now |
|---|---|
| A third keeper across the bridge was sent all that it had missed with every batch. Thirty such transfers ran at once, and none ended | One long message of a stream at a time. Only a save that has had to try again gives it up |
| Each transfer from one address had a whole window | They share one |
| After 15 s a standing queue became the least round trip, which widened the window that had made it | During a transfer, what two windows explain is taken off |

With 80 kB to cross each way, which takes 27 s, the bridge was offered 3.6 MB and had not delivered them in 120 s. Now it is offered 0.3 MB, and they agree in 54 and 61 s. Some of that goes to the keepers' stale transfers.
A roster crosses the overloaded bridge in 35 to 38 s. At 8 kbit/s they had not agreed after 120 s, where 82 are the least. The first change alone, or one that trusts a transfer only while it moves, left the collapse.

On the real craft that showed it, the key now crosses in 4.4 s, and all agree 3 s after the inputs stop (one run).

We did not send a roster ahead of all else. An asker that kept refusing one would then get nothing more.

**Cost.** If the acknowledgement of a long message is lost, a third keeper may be left out for 15 s. Those saves take their second round.

**Many links that share one thin line.** Two sites of six, whose 36 links share 64 kbit/s, agreed 34 to 74 s after a heal, with or without these changes. At 128 kbit/s they take 23 to 29 s, and at 256, 8.
Some fifty pulls fetch the same 12 kB at once, and each measures the whole line's rate. Halving a window whose burst is mostly lost cut what is offered by up to a half, and no time: 44 and 70 s. It was taken out.
We thought that a cure must have one craft fetch for its site. [One copy for each craft was enough](../bridges-and-thin-lines.md).

**Tests.** `tests/replication/test_poor_bridges.py`.
