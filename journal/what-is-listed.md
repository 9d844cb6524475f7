# What is listed, and when it closes

Four faults of the list showed only on real traffic. The 87 simulated worlds last 200 s, and no piece of theirs changed its pattern with these fixes. Figures are from the New York week, with no network unless real craft are named.

## One stray row unlisted a whole map

Two days of the Upper Bay, with 379 passages, gave one craft no pattern at all. A craft whose tables are full gives its least piece to the strays, and there that was one row.
The listing took it for a rate, one row in ten seconds, and held that against each piece's two days. A piece of 64 vessels then expected up to 26,000 strays. Evidence is summed over craft, so one such craft also erased the others' patterns.

Strays now count no more often than they occurred. Bounding their volume as well gained nothing.

| | Before | Now |
|---|---|---|
| Patterns of those two days | 0 | 4 |
| Patterns of three radars, before and after that file | 4, then 0 | 4, then 4 |
| Of 15 loads that filled a craft's tables, those that lost over half their listed rows at some batch | 6 | 0 |

The fault lasts one to three batches, so a random crop seldom ends in it. On 32 such crops the fix changed no figure.

## A ferry of 25 knots read 11

We first blamed the present's correction of speed, which there is exactly zero. The Rockaway ferry misses the week's last day, and had been silent for 22 hours, against a patience of 21. Its pieces were dropped as dormant.
Two pieces of slow boats, last seen three days earlier, were too thin ever to be judged, and the field was solved from them.

Now a pattern that has once rested for six hours may rest for three days. So may a piece that has run for six hours. Each pair below is for fixed sectors, and then for files of six hours.

| | Before | Now |
|---|---|---|
| The heaviest speed on 1, 3, 6, 9, 12, 20 and 30 craft, kn | None, 8, 12, 10, 11, 11, 11 | 24, 23, 26, 25, 26, 26, 26 |
| Of 77,668 rows of the next six hours, those 2 m/s worse than with `period=all` | 621; 170 | 296; 140 |
| Those whose flow only `period=all` offers | 552; 194 | 348; 137 |
| The log density of their velocities, nats | -3.957; -3.976 | -3.922; -3.975 |
| The RMS error in the harbour's vessels | 5.07; 3.86 | 5.06; 3.86 |

**This reverses an earlier decision.** A weekday ferry now stays active through its first weekend, and vessels are still expected on it. Two tests that asked for the opposite were rewritten.
Three other rules failed. Never dropping a piece failed five tests of bad sensors, and a threshold of three hours failed one. Dropping the slow pieces too left 11 kn, from a neighbouring pattern.

## A closed waterway was not named

After a week with no passage through the Kill van Kull, nothing was called closed. Its pieces are 6.7 km long, and vessels still touched their ends. The measuring craft knew that the middle had been silent for 130 hours, but it judged each cell of 128 m alone, and most have too few passes.

A piece's cells are now also judged together, in squares of 1,024 m. After three days and ten missed passes they get the dormant bit that cells already have, and the pattern gets the box `closed`.

| A second week without | Routes named there before | Now |
|---|---|---|
| Kill van Kull | 0 | 2 |
| Arthur Kill | 1 | 2 |
| East River | 1 | 1 |
| Narrows | 0 | 1 |
| Hudson | 1 | 3 |

In every box, traffic had fallen by at least two thirds, and three controls gave no box. Twelve real craft named both directions of the Kill van Kull. The thresholds were chosen on these five closures.
We suspected that a stretch would pass for closed once its craft looked elsewhere, or was relieved, and would stay so after it reopened. None of that happens, and a test now holds it.

The bit has no date, so the notice appears for any `--since`. That closure set 153 bits among 20,233 cells, whose cost on the air was not measured. The longer rests alone nearly double the present's density in the closed water, and the squares take it below the old figure.

## The list grew with time alone

The same week, fed a second time, took the list from 35 patterns to 49 on 12 craft. Nearly all the new ones had under a thousandth of the track, and 5 to 20 passes in two weeks. Listing asked for eight passes, however long they took.

| A harbour's bar is multiplied by | After one week, and two |
|---|---|
| 1 | 35, 49 |
| 1 + 0.7 ln(weeks) | 35, 42 |
| **1 + ln(weeks)** | 35, 42 |
| 1 + 1.44 ln(weeks) | 35, 41 |

With [crossing ferries](crossing-ferries.md) parted, it is 46 and 54. Asking for eight passes in *each* week had given 42 for 51 in another load, but would never list a rare route.
With the logarithm, a route of five passes a week is listed within eight weeks, and one of a pass a week within a year. So the list still grows, by routes that keep being sailed. The weeks end at a group's last vessel, so a route that closes is not unlisted for its age.

## A young lane that needs a glimpse

Five vessels at one craft were too short a lane, and too little evidence, without three that a busy craft had glimpsed. With them the lane was held to the passes of [an old way](bugs/a-glimpse-unlisted-a-young-lane.md).
Letting such scraps count freely had once listed two vessels as a pattern. They may now at most double the evidence and the length of the other pieces, which alone set the passes. One fresh vessel has no evidence, so it still lists no old glimpses.

## The simulated worlds

Seeds 179000 to 179002 were scored once, at b323acc3, which also has [the tide](tides.md), [the crossings](crossing-ferries.md) and changes to tracks. **The aim of 80 exact worlds was missed by three.**

| | 0.8.0 | Now |
|---|---|---|
| Exact sets of 87 | 76 | **77** |
| True patterns matched, of 755 | 741 | 743 |
| RMSE, m/s | 0.136 | 0.133 |
| Bytes a step | 3.2 | 3.2 |

Only `forks` errs plainly more, by 0.269 m/s for 0.247. Of the ten wrong worlds, three are of `many`, which has over twenty patterns. Seven have lanes that are joined, swapped or partly taken in, and three have a spare pattern.

Nothing was aimed at that count. On the seeds from 177000, 45 of 52 recorded worlds were exact, and we drew six of the wrong ones. Their lanes share water, course and speed for a stretch, and in two even each piece's true lane was not exact.
[Earlier work](swaps-and-slices.md) had tried a dozen rules for such cases on 728 worlds, so 52 could not have shown a better one.

## Real craft, and the cost

Ten fresh crops of the week were each fed to 1, 3 and 12 real craft. Every load listed over 80% of its moving rows: 98% on average, and 83% at the least. The adjusted Rand index between two loads of one crop is 0.49, so where routes are cut still depends on the sectors.
The Upper Bay's two days give four patterns on one real craft, and twelve give the Rockaway ferry 26 knots.

A fuse of `fields12` on 100 craft takes 32 ms, for 0.8.0's 34, in one run of each. Grouping and listing alone were timed in turn, 25 times. They take as long as before for 3,468 pieces of fields, and 5.7 ms for 5.3 in a world of lanes.
For New York on 30 craft they take 28 ms for 24, since a harbour is seated twice.

## A harbour that passed for tidy water

Ten more fresh crops (seed 183400) gave two loads of 30 that listed only 67 and 70% of their moving rows. So the earlier 83% had been luck. There were two causes.

**Ferries were taken for noise.** A slow sensor's noise is read from its steps of speed, if those [spread as noise does](crossing-lanes.md). Near a terminal, ferries' steps can do that. Five of 32 streams had a noise of 0.9 to 1.4 m/s, which the join subtracted from their courses' spread.
Their harbour then had no disorder, so its routes were not seated together, and the thinner ones went unlisted. A tighter bound on the steps' spread could not tell them apart: the four that we looked at had ratios of 5.1 to 6.6, for noise's 5.2.
But noise is as large across the course as along it. Those streams' steps across were 0.2 to 2.6 times their steps of speed. They must now be nearly as large or larger, and under the worst noise. No stream of three crops then had any noise, and the load went from 76 to 98% listed, offline.

**A route was 984 m long.** The crop's edge had cut the East River at a terminal. A group's length weighed its pieces by their vessels, and a berth cuts each vessel into many pieces. By its track it is 1,208 m long. In a harbour the longer of the two now counts. That changed no other group of over 1% in 30 loads.

Ten other crops (seed 183401) were then fed once to 1, 3 and 12 real craft. Every load listed over 80% of its moving rows: 99% on average, and 93% at the least. The adjusted Rand index between two loads is 0.53.
That was before the last change of [the join](exact-worlds.md), which altered neither the listed share nor the number of patterns in any of 30 loads offline.

## Ten lanes unlisted one another

[A trial](reports/trial-of-the-past-and-reads.md) sent ten thin lanes through one craft's water, and the tenth emptied the list. Listing starts with nothing listed, so each lane was first held against all the others as a crowd. If none passed then, none ever did. Lanes that run at the same time did the same.

A piece whose courses agree is now no part of the crowd, listed or not. A crowd has such pieces too, so they must hold three quarters of their stream's vessels.

We tried the rules on 164 worlds of 6 to 20 lanes at one craft, and on 348 of unrelated vessels (seeds from 186800). The first two were dropped before the last 36 and 240 of those were made.

| Left out of the crowd | Of the worlds of unrelated vessels that listed nothing, those that now do | Lanes |
|---|---|---|
| Every group that was sailed, in the first round only | 37 of 79 | 13 lanes of five vessels still gave none: a few unlisted lanes unlist the next |
| Pieces that pass without the prior on their size, in the first round only | 12 of 79, or 1 in tidy water alone | No better |
| Pieces of four vessels within 0.05 radians, in water with no disorder | 10 of 311, since young water shows no disorder | 20 old lanes whose courses spread by 2 degrees gave 3 |
| Pieces that agree by 4 nats | 3 of 311 | As below |
| **The same, if they hold three quarters of the stream** | **0 of 311** | 2,045 of 2,204, for 1,152 |

The same worlds were then made once from seed 186810.

| | Before | Now |
|---|---|---|
| Patterns listed, for 2,204 lanes | 1,177 | 1,959 |
| Of 164 worlds of lanes, those that list nothing | 27 | 0 |
| Those that list under 80% of their lanes | 84 | 30 |
| Of 348 worlds of unrelated vessels, those that list something | 45 | The same 45 |
| New York's week, on 12 and 30 craft | 45, 49 | 45, 49 |
| 30 loads of its crops | 206 | 206 |
| Exact sets of 87 simulated worlds, seeds 186700 to 186702 (0.8.0: 80) | 79 | 79 |
| Their RMSE, m/s (0.8.0: 0.138) | 0.137 | 0.137 |
| Listing 717 pieces, ms | 0.97 | 1.01 |

**Two faults stayed.** Thirty worlds listed too few lanes, and 45 listed a crowd. [One rule](crowds-and-thin-lanes.md) mended both, and replaced this one.
