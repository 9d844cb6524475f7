# Telling an odd vessel

## The problem

An operator wants to know which vessels to look at. By hand, the likelihood under `/v1/velocity` found 7% of reversals on New York, at five false alarms in a hundred.
A prototype showed that neither of two tests serves alone. Counts of passes ("of N here, k did this") found at most 41% in young tidy lanes, and the posterior's own surprise found little in a harbour.
So both are used, as five reasons, each with a limit that is fitted to ordinary voyages.

## Sharing out the false alarms

The limits come from 2,802 voyages in New York's first four days, on four maps. The scores are of five splits of the whole week, so they include those days.

| Limits | False alarms | Too fast | Off lane | Stopped |
|---|---|---|---|---|
| One voyage in 400 for each reason | 1.3% | 18% | 33% | 32% |
| **0.7% for speeding, with a = 0.5, and less for the others** | 1.7% | 29% | 32% | 26% |

Each change to the test of speeding was tried alone, at 0.6% of false alarms for that reason:

| Change | Found |
|---|---|
| None | 23% |
| a, in N / (k + a), from 0.07 to 0.5; to 0.01 | 29%; 19% |
| Less blur of speed; more | 24%; 21% |
| Places blurred over 250 m, for 90 | 26% |
| The plain mean of four reports, without leaning to the least | 26% |

The last two were not kept. The blur is shared with the other reasons, and the plain mean lets one wild report raise an alarm.

A test caught false evidence. In a strictly one-way lane the text said "3 of 62 passes here went this way", which was the tail of a blur of course. That blur is now less than half as wide.

## What it did not find at first

No reversed track was found on New York, or in the invented estuary, where traffic runs both ways on the same water. In that estuary only 2% of stops were found, probably since slow tugs go everywhere.

**The raw rows do no better.** We judged each reversed run of four reports by its distance, in place and velocity, from the nearest rows of other vessels. In the estuary that found 2.5% at 1.1% of false alarms, and on New York 5.2% at 4.5%.
With finer scales it found 13% of both, at 8% and 12% of false alarms. So it is little more than chance. A reversed track on two-way water is a track that ordinary vessels sail, and the same reports cannot get two answers.

| Found after two minutes of learning | Wrong way | Too fast | Off lane | Stopped | False alarms |
|---|---|---|---|---|---|
| `lanes` | 88% | 98% | 2% | 100% | 0% |
| `forks` | 96% | 92% | 1% | 90% | 0% |
| `fields4` | 45% | 99% | 0% | 100% | 0% |
| `harbour` | 38% | 57% | 0% | 53% | 1% |

Off the lanes needs dozens of passes nearby, so a young map cannot say it. The prototype extrapolated its false alarms to some 300 an hour for 15,000 vessels. Hence a ranked list, and no siren.

The prototype also steered craft to where they would learn most. That helped only craft that see a small part of their sector, and was not built.

## How far it is from the best

It found only a third of the vessels that speed, stray or drift, and nothing showed whether more can be found. `benchmarks/odd_vessels.py` now makes the best test of each fault: the ratio of its density to that of ordinary reports.
That test is told how the faults are made, and has its limits fitted to the voyages on which it is scored. It uses places and velocities, as `match` does. It does not use that a planted racer's positions fail to bear out its speed, which no real one's would.

| Three fresh estuaries | False alarms | Too fast | Off lane | Stopped |
|---|---|---|---|---|
| The best, from 50 days, which stand for the truth | 1.2% | 21% | 79% | 100% |
| The best, from the week that was taught | 1.2% | 14% | 69% | 98% |
| **`match`, after a week** | 0.7% | 16% | 60% | 70% |
| The best, from one day | 1.2% | 9% | 41% | 74% |
| **`match`, after a day** | 0.3% | 4% | 40% | 14% |

The earlier `match` found about 21%, 41% and 8% after a week, in four other estuaries. So speeding was already near its limit: twice a tug's speed is a ferry's. The other two were not.

| Change, each at the same false alarms on New York's first days | New York | Estuaries, after a week |
|---|---|---|
| Stops, as they were | 30% | 8% |
| A slow pass is one under 1 m/s, not 3, with a = 0.3. Slow tugs had excused every stop | 50% | 61% |
| Under 1.5 m/s, with a = 1, and places blurred by 40 m, not 90 | 56% | 83% |
| Strays, as they were | 38% | 41% |
| Lighter tails or less blur | 39% | 45% |
| Only passes on a parallel course count, with a = 0.02 | 52% | 47% |
| And only those of a like speed | 56% | 50% |
| A logistic regression on 58 such counts | 51% | No better |

One blur of 60 m serves all reasons, since a second would cost another pass.
To count only parallel passes fits the planted fault too well, and lost a vessel that heads straight away from its lane. So the count of all passes stays beside it, and the more surprising one serves.

| New York, three splits, 1,785 voyages | False alarms | In the last three days | Too fast | Off lane | Stopped |
|---|---|---|---|---|---|
| Before | 2.2% | 4.5% | 36% | 35% | 31% |
| Now | 2.2% | 4.5% | 32% | 55% | 59% |

Speeding lost a little, because its limit was fitted again, and it now raises 1.0% of false alarms for 1.5%. A call takes as long as before.

**What is left is mostly the price of a real harbour.** The estuary's vessels never stop but at a berth, so its best test calls every other stop odd. New York's vessels wait and anchor in fairways, and a stop is odd there only where about 45 passes have gone by and none was slow. A day's map has few such places.

## Stops on a young map

That last paragraph was a wrong guess. On a map of one day, New York's stops raised far fewer false alarms than `rarity` promises, because few places are yet busy enough for one. So the prior of 1 was too cautious there, in the real harbour too.

| The prior a | New York after a day: false alarms; found | After four days | An estuary after a day: found |
|---|---|---|---|
| 1 | 0.1%; 20% | 0.5%; 66% | 17% |
| 0.5 | 0.1%; 54% | 0.5%; 71% | 44% |
| 0.3 | 0.3%; 64% | 0.8%; 76% | 64% |
| 0.1 | 1.1%; 78% | 3.6%; 80% | 84% |

We first meant to learn from the map how often vessels stop in fairways. It cannot tell: vessels at rest are in no cell, and the estuary's fairways had more slow passes than New York's.
The prior now falls with the square of the median passes in 32 fairway cells, from 1 at 80 passes to 0.3. A ripe map is as before. These days and estuaries were not used to choose that. False alarms are of all reasons.

| Taught | Found, before; now | False alarms, before; now |
|---|---|---|
| New York's third, fourth and sixth day, each alone | 21, 21 and 6%; 57, 59 and 27% | 3; 6 of 662 voyages |
| Its fifth and sixth together | 19%; 32% | 1; 2 of 130 |
| A day of estuaries 184011 to 184013 | 13, 13 and 32%; 59, 47 and 52% | 2; 2 of 1,485 |

So after a day it finds about 70% of what the best test does, as it does after a week. The sixth day is a quiet Sunday.
