# A storm's faults are a plan

## The problem

Faults, clients, disks and the network drew from one random generator. With one more datagram, storms 98 and 315 drew other faults and passed, although their bug was still there.
Nine of 2,000 fresh storms failed, so any change of replication had a 90% chance of turning CI red with an unrelated failure. A finished fix was withheld for that reason.
Storms and tests also patched 35 private constants of the core, and 27 mutants edited its source text, so a rename broke them.

## The design

A planner draws every fault from the seed before any craft runs. Its plan is a file of JSON Lines: one line for the fleet, and one for each step.

```
[3, "back_up", 0, 0]
[3, "isolate", [0, 1, 2]]
[23, "restore_image", 0, 0]
```

```sh
python -m wakemap.lab.dst --seed 0-999 --keep failed   # stores the plans that fail
python -m wakemap.lab.dst --plan failed/219.jsonl      # replays one, with its trace
python -m wakemap.lab.dst --plan failed/219.jsonl --shrink
python -m wakemap.lab.dst.tangles 7 --print
```

Each link, disk, process and sensor has a generator of its own, named by the seed and its address or craft. Each small limit and each kind of message is drawn by its name, so adding one moves no other.
The core takes its bounds as one frozen `Limits`. Storms 1, 4 and 8 gave the same trace before and after that change.

We considered storing only each fault's kind and a seed for its details. That is less code, but such a file changes its meaning with the planner, and cannot be read or written by hand.
With plain steps, the late mend on radios became a plan of 13 steps. Shrinking took a mutant's storm from 179 steps to 5, in 18 runs. Two real failures of 200 to 300 steps did not finish shrinking on a busy machine, in 90 s and five minutes.

**What a change can still move.** One more datagram shifts the losses and delays on its own link, so a failure that needs a race can vanish while its faults stay.
A retired craft is sold only once it has handed over, and later steps at its machine are then passed over. A burst needs an idle sensor. A second round begins when the first has healed.
So a stored plan is a good regression test only if it fails under several seeds of the links. The plan for old heads does so under all three that we tried. The late mend took 24, 29 and 31 s, so only one of three was late.

## Do they find as much?

All figures are for the core of 0.8.0. The old storms were seeds 214000 to 214179. The new ones were 0 to 523 and 214000 to 214482. Fresh seeds begin at 214500.

| For each storm | Old, of 180 | New, of 1,007 |
|---|---|---|
| Faults struck | 46.2 | 48.2 |
| Of those: partitions; forks; images; second copies; retirements | 3.4; 2.3; 1.6; 0.8; 1.8 | 3.3; 2.6; 1.7; 0.9; 1.8 |
| Restores of all craft, the kind that differs most | 0.5 | 0.9 |
| Bad disks at the end | 5.1 | 6.1 |
| Calls that were saved; pending | 537; 244 | 543; 353 |
| Share with a fork; a repeat | 14%; 38% | 13%; 40% |
| Failed | 1, and [9 of 2,000](fresh-storms.md) earlier | 4, which is 8 of 2,000 |

Storms 219 and 214230 refuse reads for want of a page. In 214022 a read lacks an own batch after 22 bad disks, beside second copies of its keeper. In 214034 twelve radios differ in a lull, for a cause that we did not trace.
Those are the symptoms of three of the five known kinds. No new storm exceeded its memory, or was late after healing. Four failures cannot show more than that the rates are alike.
All four seeds pass since a head is taken only with its pages. For 214022 that may be luck, although its plan also passes under eleven other seeds of the links.

Every one of the 106 mutants is still killed by its scenario. The 27 that edited text now replace a named method. We also ran 14 mutants through 16 old and 16 new storms of small fleets.

| Rule removed | Old storms that fail | New |
|---|---|---|
| A save takes three disks | 15 | 16 |
| A keeper's disk comes before its word | 14 | 15 |
| A call that a head has is not folded | 16 | 15 |
| A head is dropped only for one that contains it | 10 | 8 |
| A keeper finishes a tail | 5 | 2 |
| A repeat is counted once | 4 | 4 |
| Heads are mended | 4 | 3 |
| A bad disk calls the roll | 3 | 1 |
| A guest has a piece of its own | 3 | 2 |
| A token is checked by names | 2 | 4 |
| A boot has a random name | 2 | 2 |
| A retired craft hands over | 0 | 4 |
| The origin's disk comes first | 0 | 2 |
| Saved is said once a boot would count it | 0 | 1 |
| All | 78 | 79 |

Fourteen storms that had once failed are no longer run. Each change since had redrawn their faults, so they were only fourteen more seeds, and CI now runs 524 in a row. Fifteen tangles that were once late are stored as plans, with the same links and faults.

## What the new generators showed

They redrew the delays of some 1,000 scenarios once. Three tests of links then failed, which had passed by the luck of one seed.

**The hub.** Twelve leaves on links of 128 kbit/s and 1 s took over 30 s to agree in 6 of 12 seeds of the old generator, and up to 63 s. Before dba6b4b7 they took 17 to 23 s, on eight seeds.
That commit lets a narrow radio send askers elsewhere when it is booked up, but a leaf has nowhere else to go. We took five of its rules out in turn, and only that one mattered.
Now only nearby askers are sent away. The hub takes 16 to 26 s on eight seeds. Fifty modelled craft on 40 kbit/s heal in 27.5 s, against 28.5, with the same steady traffic. That is one run each, and the case of 120 craft was not run.

**Open: a link that reorders by half a second** carried a backlog 1.3 to 2.55 times, and over twice in 1 of 12 runs. Each summary is handed to the link once, so the excess is fragments that are sent again.

Tangle 10487 was 2 to 6 s late, and [has since been mended](bugs/long-links-held-the-turn.md).
