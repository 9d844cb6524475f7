# Why craft on radios refuse batches

## The problem

[300 day-old patrols](three-hundred-real-craft.md#day-old-patrols-once) refused 96 batches in their first 45 s, and 7 later. The target is none. We had put that down to an old fleet that boots all at once. **In the model that alone refuses nothing. The cause is that craft lose their keepers.**

`benchmarks/air_model.py` counted no refused batch, so [a rough script](patches/a-trace-of-slow-saves.patch) traced each save's messages in it:

```sh
JUMP=1 python benchmarks/slow_saves.py steady --kbit 300 --loss 0.1 --motion patrol --world mixed --age 24 --boot 15 --warm-up 0 --seconds 45 --stay 5 --off-s 0 --tape-s 160 --cache DIR --seed 188301
```

The script cannot make its recordings, so run `air_model.py` once with the same options first.

## The start of the benchmark

`wakemap bench` forms a fleet with all craft on, each at a random place in its sector. As the first batch is sent, it kills the third that are at their docks, and moves every radio to its patrol's place. The model had never done that.
Each row is one run of 300 modelled craft, over the first 45 s of traffic.

| The start | Batches refused | At so many craft | First saves of over 9 s, of 202 | Busiest channel, kbit/s |
|---|---|---|---|---|
| The model's own: craft boot where they fly, and remember three keepers | 0 | 0 | 0 | 51 |
| The benchmark's disks, which have two keepers and remember none | 0 | 0 | 1 | 87 |
| **Those, with the benchmark's kills and moves** | **36** | **4** | **14** | 66 |
| Those, with the kills alone | 724 | 51 | 72 | 214 |

The last row is a jam, in which cards took 84 kbit/s, and it is untraced. Its craft were killed 15 s after all had booted, with a third of them at their docks. The real run's first 45 s took 95 kbit/s.

## Where a slow save's time goes

A batch is refused once it has waited 10 s behind the save before it, or 6 s in a small fleet. These are the steps of the five slowest first saves in the third row.

| Step | Seconds |
|---|---|
| It is sent to keepers that have gone, until they have been quiet for eight beats | 5 to 6 |
| New keepers get the same difference, and answer that they lack its base | 1 to 4 |
| They get it afresh, in 800 to 900 bytes, which a full channel often loses | 3 to 5 |

**One late batch counts nine times.** While its sensor pauses before it repeats that call, the eight behind it lack their predecessor, and are refused with "the batch before this one has not come". All the refusals of the third row came in such nines.
So the 96 were probably about eleven saves, and the later 7 one. That run kept no causes.

## Two changes

Each mends one of the first two steps, and changes no format. Cells have the batches refused on three seeds, with the kills and moves. Those of 300 craft are seeds 188301 to 188303, over at least 22 s.
The line is like that of `tests/node/test_open_radio_waits.py`, which refuses none if its boats boot and stay.

| Rule | 300 modelled patrols | A line of 24 boats | 300 with the model's own start, one run |
|---|---|---|---|
| As it is | 36, 36, 18 | 36, 36, 18 | 51 kbit/s; 42 long saves after the first; a delay's p99 of 11.5 s |
| [Keepers are replaced once two are quiet for three beats](patches/quiet-keepers-go-sooner.patch) | 0, 9, 0 | 18, 9, 0 | The very same figures |
| [A keeper that joins a late save gets it afresh at once](patches/afresh-for-a-late-keeper.patch) | 0, 0, 9 | 0, 0, 0 | 51 kbit/s; 58 long saves; **64 s**, which is untraced |
| Both | 0, 0, 9 | 0, 0, 0 | As the row above |

The line draws its keys at random, so its runs differ: an earlier one refused 63. [An older patch](patches/afresh-unasked.patch) of the second kind refused 45, since it needs remembered keepers.

## On 30 real craft

```sh
wakemap bench --craft 30 --world patrol --age 3 --range-km 5 --loss 0.1 --kbit 300 --operators 0 --no-maps --warm-up 25 --seconds 45 --seed 188301
```

The machine was full, but the sensors were under 30 ms late in the runs that we looked at. The last three runs of each column were side by side, and logged every save. Every count was exact.

| Batches refused | As it is | Both changes |
|---|---|---|
| In the first 25 s | 34, 0, 1, 2 | 0, 9, 0 |
| In the next 20 s | 7, 5, 11, 4 | 4, 5, 5 |

**The changes have no proven gain here.** In all six logged runs, only one craft refused anything. It flew at the fleet's edge with two neighbours, of which one went out of range. Its save then had to go through the other, after the same wait for eight beats. That was its first refusal in five runs. In the sixth it was a first save, sent afresh.
On 100 kbit/s that fleet filled half of its channel, and refused 133 and 20.

## The choice

Neither is in the release. Neither reaches none, the second may cost delay, and both would have gone untimed on 300 real craft. The first is the better lead, since it cost nothing in a steady fleet.
Not tried: asking for a relay as soon as too few keepers are heard, and keeping the calls behind a refused one, which would only make nine refusals one.
A benchmark that formed its fleet where the patrols begin would probably refuse far fewer. That would mend no craft, so we left it as it is.
