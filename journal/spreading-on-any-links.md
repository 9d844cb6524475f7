# Spreading on any links

**Problem.** Independent models showed fourteen ways in which connected craft agreed late, or never. Our own tests had seen none: the storms and `chaos`
demanded agreement only once every link was perfect and the load was off.

**The rule now.** If two-way links join a craft that has a summary, card or roster to one that lacks it, it crosses in bounded time, also under traffic. A shortcut may delay that, and never prevents it.

## The check came first

`lab/dst/tangles.py` heals a fleet to a random connected graph that stays: lines, stars of 30, trees, lone links, radios and gateways. Links have their own round trips up to 2 s, lose up to 15%,
or work one way. Bodies reach 11 kB, craft go away again and again, and the load goes on. Whatever any craft holds must reach all within 30 s.
It has no ciphers, and at first had no limit on bandwidth. `chaos` has three such fleets of real craft: `lone-links`, `hub` and `slow-links`.

0.5.0 failed 13 of the first 40 seeds. After the first fixes five still failed, from two causes that no script had shown: [a lane that was always taken](bugs/slow-links-never-agree.md), and
[a stream that counted as sent](bugs/repeated-pull-hides-a-stream.md). Some 110 fresh seeds later, two more failed, from a fault of our own (see below). Since then one of 120 has failed: [fourteen busy radios in one range](bugs/held-version-fetched-again.md). A seed takes 5 s of processor time.

## Finding the links that matter

| Option | Verdict |
|---|---|
| Judge silence by pulled news alone | Not enough. A keeper passes on what was pushed to it, so its origin looks alive to all others |
| Let every card beat, busy or not | Not built. It adds a third to the steps of a busy fleet, and finds nothing in under 8 s |
| Pull back from every asker | Not built. It doubles the links, and each must be told every new name |
| **Pull back from an asker that stays ahead** | Chosen. Its pull already shows its vector, so this costs no byte while gossip works |
| **Pull from whoever pushes or is heard by radio, every 3 s** | Chosen as well. Two groups that pull only from themselves could otherwise hide each other's silence |

With both, a group that is left out has no news at all of the rest, and the sweep finds the link. A guest stays 30 s, and is then checked for 60 more, so that a true bridge is never dropped.

## What went wrong on the way

All of that adds load exactly when a fleet is behind. On fast links it did not matter, and the first version was right on every script. The models of narrow channels showed the price.

- **On 60 kbit/s, 120 craft collapsed**, and saved nothing. Every neighbour is ahead in a backlog and every craft is silent, so in a smaller run the links grew from 5 to 28. Now a craft that sees long gaps within bursts
  knows that its radio is narrow, and does all such things a quarter as often. In a backlog, it adds links one by one.
- A ping that had waited for its handshake gave a round trip of seconds, and kept its craft "up" for long enough to set the typical timeout. A lone sample no longer counts for its link, nor a stale one for the median.
- Asking for the whole after ten tries put 481 kB of wholes on a colliding channel, where asks only wait. Now it takes 12 s of asking a helper whose channel has room.
- A fragment that had been overtaken, and the next burst, looked like one burst with a long gap. A fast radio then passed for narrow, and a lane could starve again for a minute.
  Stragglers are no longer timed, and no link's lane is passed over for long, narrow or not.
- We blamed the earlier wholes for stuck askers on direct links. Taking that rule out changed little.

## What it costs

One run each, 300 craft unless said. Direct links are from `benchmarks/radio_model.py`, and radios from `benchmarks/air_model.py`, a day old. † is from before the changes of the last section.

| | 0.5.0 | After these changes |
|---|---|---|
| Direct, steady: busiest and median craft, kbit/s; freshness p99 | 51.9, 48.1; 0.92 s | 54.8, 48.9; 0.94 s |
| Direct, split in halves: busiest and median craft; of it pings | 87, 77; 8.9 | 105, 82; 13.8 † |
| Direct: the heal of that split | 1.5 s | 1.5 s † |
| Direct, 120 craft on 60 kbit/s, just after a start: freshness p50; a heal under load | 3.4 s; 77 s | **9.5 s; over 90 s** |
| Radios, steady: busiest channel; freshness p99 | 69 kbit/s; 1.55 s | 68 kbit/s; 1.58 s |
| Radios: heal after ten minutes apart | 11 s, 502 kB | 11 s, 521 kB |
| Radios: power cut | 12 s, 1,304 kB | 16 s, 1,501 kB |
| Colliding at 1 Mbit/s: heal | 26 s, 975 kB | 21 s, 901 kB |
| Colliding at 500 kbit/s: heal | 59 and 65 s | **Over 75 s**, in each of three versions |
| Colliding at 500 kbit/s, 100 craft: an empty disk | 96 s; 137 in an earlier run | **162 s** |

## Colliding radios were not mended by this

[The guess](turns.md#an-empty-disk) was that an empty disk waits for pieces that never add up. They now do, and it did not help: most bytes on that channel are letters, batches and acknowledgements that are
repeated because they collided. For the heal we tried three orders and paces of snapshots. They sent 506 to 712 kB of them, against 444 and 602, and the two later ones left 56 and 123 of 47,000 pairs at 75 s.
Both cases were [taken up later](jammed-radios.md), and so were [full direct links](what-a-link-can-carry.md).

## Leads that showed nothing

| Lead | Result |
|---|---|
| Several radios that are heard but deaf starve a bridge | With six of them, 2 to 6 s in the simulation. It is now a test |
| `pending` takes a minute at 30% loss | After a restart among eight busy craft, at most 3 s on direct links and 9 s on radios, in twelve seeds each |
| Pings to silent addresses are dropped while half of the socket's buffer is full | Only read. It takes about 250 datagrams that await ARP, which the sweep reaches with 500 of 1,000 craft off. The next sweep pings again |

## Three limits that had been eased

| Test | Verdict |
|---|---|
| Saves beside a radio's backlog: 0.2 s became 0.4 | The old limit no longer tested the backlog. A keeper's reply now waits for its beat of 0.25 s, with or without one. A sensor in a hurry is answered at once, and the test again holds that to 0.2 s |
| Identical once quiet: 5 s became 10 | A stream settles after 6 s of quiet, which changes the digest, so 5 s cannot be kept. `chaos` now also times the counts, against 5 s |
| The radio benchmark's start: 30 s became 100 | Not put back. It is how long the harness waits. In the model, 300 new craft at 15% loss refuse their last batch after 27 to 37 s, as each begins only 0.4 handshakes a second |
