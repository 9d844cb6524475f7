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

## What it does not find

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
