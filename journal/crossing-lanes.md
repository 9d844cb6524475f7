# Lanes that cross

**Problem.** A lane at 9.5 m/s was one pattern with a lane at 4 m/s that it crossed. A slow sensor stated no noise, so its noise counted as a harbour's
disorder. That blurs velocities by 38%, and the older lane then took in the younger.

The yardstick was a grid: 0 to 135 degrees, 2 to 9.5 m/s, one lane 0 to 24 hours older, reports every 5 to 60 s, and noise of 0.1 to 1 m/s. Later grids add
4 degrees of spread in course, and four craft. Against it stood the New York week at 30 craft, which 0.5.0 lists as 44 patterns with 0.979 of the track.

| Tried | Joined | New York |
|---|---|---|
| 0.5.0 | 61 on the first grid | 44, 0.979 |
| Take 0.5 m/s of noise for granted | 32 on it: no help at 1 m/s | |
| Measure noise by the misfit of distance and velocity | 50 of 240 on the second, harder grid | |
| And no blur for established pieces on one water, which also repel | 8 of 240 | 74, 0.974 |
| And end a piece's tail at 45% | | 77, 0.967 |
| Noise from the median step of speed | 2 of a fresh 240 | 97, 0.892 |
| From its lowest tenth | 4 of those | 77, 0.933 |
| **From the median, only if the steps spread as noise does; no repulsion** | 3 of those | 50, 0.975 |

Real ferries change speed by 0.8 m/s from one report to the next, so every plain estimate took manoeuvres for noise, and the harbour came apart. Their steps
spread far more widely than a normal's: the ninth decile is 10 to 70 times the first quartile in most sectors, against 5.2. The rest are over 1.5 m/s, but for two.

Six of the eight that were left came from the origin, not the join: an old piece's heavy tail took in a lane of half its speed, one vessel at a time.
The three that remain cross at 20 degrees and one speed, with noise or spread of a like size.

The grid also showed 12% of the weight on a closed direction, by another road. In untidy water each pool is mirrored, "for vessels that come back", and noise
makes water untidy. A pattern that nothing runs against is no longer mirrored.

`tests/model/test_crossings.py` draws 96 cases of the grid, and has 16 reversed lanes, and a new lane across four of 60 days.

## What was left: twenty degrees, and twelve lanes

**Noisy lanes at 20 degrees** (3 m/s, noise of 1 m/s) were two patterns on 3 seeds of 8. The guess was the tail, which reaches to 26 degrees. But with the true
partition in hand the origin still scored the split at -24 nats, because the old piece's settled atoms spread by 0.6 m/s and its recent ones by 0.3. The tracker's
estimate of noise rose by at most half a batch, and until it was right each noisy row began an atom. Those scraps weighed a vessel each, for good. The first batch
with ids now teaches as much as its scans would have. The origin then parted the lanes, and the reader seated them together again, since a noise of 0.94 for 1.0
leaves 0.35 m/s as spread. Rivals are now judged without what may be left of the noise. All of 16 seeds give two.

**Twelve curved lanes**, of which one is replaced every two hours, were listed as 11 after 28 changes of 96. In five of the six joins the origin's pieces were pure, and
the links had refused them. Seating joined them: a lane of a day has ten times the track of one of two hours, which made up for a likeness of a tenth. That is meant for a
lane's odd vessels, but those are few beside what the lane has had *meanwhile*. Only that track now counts, for established pieces that run side by side in tidy water.

| Seeds | 10 or 11 | 12 or 13 | 14 or 15 |
|---|---|---|---|
| 1 to 4, before | 28 | 65 | 3 |
| 1 to 4, with the change to seating | 13 | 80 | 3 |
| 5 and 6, with it | 17 | 31 | 0 |

[Later work](open-water.md) parts some of these. The joins that remain are of lanes at one speed: 280 to 340 m apart on one course, at 7 to 11 degrees, or with one beginning 480 m from the other's end. Links and corners
exist to join just such pieces of one lane, so they were left. The test is still expected to fail.

## Ends that meet

Half of those wrong counts were corners: one lane began near the end of another that had run for hours. Vessels that turn sail both legs from the start, so such ends are no longer linked.
Only one craft's own dates are compared, since no clock or outage can come between those. On seeds 1 to 8, 37 of 192 changes had listed too few, and now 19 do. Those lanes began together, or share
water at one speed within 15 degrees. A body does not say which piece a vessel went on to, so it is the same as that of one wide or bent lane.
