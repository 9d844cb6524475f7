# A crowd round a slow craft

## The problem

Among [1,000 real craft](a-thousand-craft.md), the host of one machine took a third of its processor time for a minute. Six of its 40 craft fell behind, and stayed behind.
Four minutes after all load had ended they still lacked up to 39,000 batches, took most of a core each, and lost 83% of their datagrams in their own sockets. Nothing was lost, but the fleet did not agree.

## The first guess

`py-spy` showed 80% of such a craft's time in `Bridges.on_shown`. For each asker, it intersected that asker's newer registers with those of every other asker.
With 1,000 askers that are all ahead in 1,000 registers, that is a million steps for one pull. It now stops at the first asker that is alike, and decides the same.

**That alone mended nothing.** We cut the power of that machine, and started it with the change. `on_shown` left the profile, and now 35 of the 40 stayed behind, for the four minutes that we watched.
The machine got 29,000 datagrams a second, and dropped four fifths. The real question was why a craft has a thousand askers, when the rings give it five.

## The cause

Rings can miss a lone link between two groups. So a craft pulled from any other that answered pings and yet had been silent in gossip.
A craft that is slow is just that, and so is one that boots, since it sends no heartbeat until it has caught up. All 999 others then pulled from it, each first with a whole vector.
The replies to its own pulls were dropped with the rest, so it never caught up, and stayed silent. The load grows with the square of the fleet, which is why 300 craft on fast cores had not shown it.

## The options

| Option | Verdict |
|---|---|
| The slow craft ignores pulls | Not built. It must still decrypt them and gather their fragments, and its socket drops the replies that it needs. |
| Askers wait for random times | Not built. The silence does not end, so all come in the end. |
| A pong says that its craft is behind | Not built. It changes the wire, and a craft that is behind may be the only link. |
| Only the smaller side looks for a lone link | Chosen. |

A link has two ends, and one of them is on a side that misses half of the fleet or more. That end still pulls from the stranger. Its pulls show that it is ahead, so the other end pulls in turn, by a rule that was already there.
A craft therefore leaves silent strangers alone while it hears of over three fifths of the fleet, and of over 100 craft. The second condition keeps small fleets exactly as they were.
The real craft ran with three quarters. That would not protect a fleet that works in shifts, with a third off, so we lowered it afterwards, and tried that only in simulation.

## What it gains

| | Before | With both changes |
|---|---|---|
| Simulated, 130 craft: those that pull from one that cannot catch up | 129 | At most 20, which the test asserts |
| Real, 1,000 craft: the slowest machine's 40 craft, after its power cut | 7 answered after 4 minutes, with the first change alone | 37 answered after 54 s, under load |

The second change was not run on real craft without the first. We also simulated 300 craft that had been parted for 12 s. These are the seconds until they agreed, in one run each, for a promise of 30.

| Craft cut off | 3 | 30 | 70 | 75 | 115 |
|---|---|---|---|---|---|
| One link returns | 3.8 | 7.5 | 13.0 | 13.2 | 11.2 |
| The same, after all have restarted | 8.3 | 8.6 | 7.7 | 8.8 | |
| The same, and all other links work from the larger side to the smaller only | 3.8 | 7.7 | | | 10.6 |

The first three columns ran with three quarters, under which their larger sides also left the search to the smaller.

## A craft that the smaller side does not know

[An independent reader](reports/third-reading-of-tests.md#the-rule-for-large-fleets) found a partition that this rule never healed. A craft is added on the larger side, and becomes the only link. The smaller side's roster lacks it, so nobody there seeks it.
A craft in a crowd therefore still pulls from a silent stranger whose card does not list it. That case now agrees in 9 s, as it did before the rule.

We simulated 130 craft, added ten, and kept one from catching up. With an empty disk and its first roster, 5 pulled from it. If it had been off while the ten were added, 15 did, among them all ten.
The smaller side could instead ping whoever it does not know. That would spare it those ten, but would also change small fleets, and was not built.

## What is left

While two fifths or more of a large fleet are off or cut off, the others still crowd round a slow craft. So do the craft of a fleet of about 100 or fewer, at a hundredth of the load.
So do all that were added while the slow craft was off, until it has the new roster and they have its card.
