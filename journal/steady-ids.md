# Steady ids in a harbour

**Problem.** A day's traffic can give over a fifth of a harbour's rows another pattern's id. Letting adopted ids steer the join mends that,
but then [the same batches no longer give the same patterns](gates-and-zones.md). We wanted a join that is steady without them.

**Result: partly mended.** A third of the loss was in the naming, and most of that is gone. No join was found that ends the rest.

## Method

Bodies were recorded from 40 invented estuaries on six craft, and from nine loads of the New York week on 6 to 30 craft, each fed by days.
An estuary's three days fall on four dates, so it has three nights. Another 30 estuaries were recorded after all choices were made.
A join is scored by the share of rows that the *best possible* naming would keep overnight. A naming is scored by replaying the adoptions on the bodies of every batch,
or in New York of every third. That replay was within 0.03 of the real run on all but one of the nights compared.

## The naming

We had blamed the join alone. But it regroups all day long: about 4% of the rows change their id with each batch of a file. When two routes merged for an hour,
all their pieces adopted one id, and the other was lost for good. And the older id weighed three times, so a side branch could rename a channel.

| Naming | 30 estuaries: three nights | Worst second night | New York: first night, later ones | 30 fresh estuaries |
|---|---|---|---|---|
| Before | 0.746, 0.864, 0.951 | 0.40 | 0.66, 0.848 | 0.785, 0.878, 0.940 |
| No weight for age | 0.777, 0.870, 0.951 | 0.66 | | 0.792, 0.885, 0.943 |
| A piece keeps an id that has become an alias | 0.767, 0.888, 0.934 | 0.68 | 0.71, 0.855 | 0.790, 0.886, 0.929 |
| **Both** | **0.782, 0.893, 0.949** | 0.68 | **0.71, 0.857** | **0.820, 0.898, 0.941** |
| The best possible | | | 0.73, 0.870 | 0.837, 0.906, 0.948 |

It also adopts a quarter fewer ids, which the radios need not carry. The change from one batch to the next rises a little, from 3.3 to 3.6% of the rows.
**Bad nights are no rarer:** 7 of the 60 fresh nights after the first keep under 0.8, for 6 before. In New York it is 7 of 45, for 11.

Both rules hold only in disorder. In tidy water a merge lasts, as after a partition, and two ids that stayed could take turns for ever.

Keeping an alias only while it has under 0.3, 0.5 or 0.8 of the winner's votes lost nearly all the gain, since the costly merges are of equals.
Four other choices of an id for the lesser part of a split changed nothing once age had no weight.

## The join

All figures are with the best possible naming. *Ways* are those of New York's 14 that are their own pattern. Rows with (*) had only four loads of New York, where the present join has 0.868 and 11.5.

| Design | Estuaries | New York, after the first night | Ways |
|---|---|---|---|
| **As it is** | 0.824, 0.898, 0.943 | 0.870 | 11.3 |
| No links in disorder, only seating | 0.824, 0.901, 0.948 | 0.866 | 11.3 |
| The consensus of 15 seatings with jittered weights (*) | 0.825, 0.893, 0.935 | 0.872 | 11.8 |
| Older pieces have more say (*) | 0.840, 0.903, 0.943 | 0.847 | 9.5 |
| Forty levels of merging, for eleven (*) | 0.834, 0.904, 0.940 | 0.863 | 11.5 |
| Popularity to the power 1.5 (*) | 0.823, 0.888, 0.958 | 0.883 | 11.2 |
| Likeness as the overlap of cells in place and velocity (*) | 0.833, 0.923, 0.967 | 0.884 | 10.5 |
| The same of whole pieces, blurred by 1.2 km along the track (*) | 0.874, 0.934, 0.967 | 0.912 | 9.5 |
| Overlap in place only, with 1 km more reach and the Wasserstein weight | 0.878, 0.935, 0.974 | 0.877 | 10.2 |
| Thirteen constants of such forms, fitted by an evolution strategy | 0.873, 0.926, 0.959 | 0.888 | 11.4 |

An overlap is a sum over traffic, so it hardly changes when an origin splits a piece. That is why it is steadier. But real waterways are lost for it.
On the fresh estuaries the last two rows gave 0.929 and 0.921 for the second night, for 0.906. The share of its pattern that a voyage sails fell from 0.63 to 0.58, so some of the steadiness is only larger patterns.
The longer reach also takes 40% more pairs. Given to scraps too, it made New York so crowded that pairs were thinned, and the index between loads fell from 0.59 to 0.3.
The fitted constants lost 8 of the 728 recorded worlds. So none was kept.

A long, even channel has no bottleneck. Whatever rule cuts it has a threshold, and a function of today's summaries cannot know on which side of it yesterday's were.

## The weights that waited for this

[The patch that weighs whole tracks](patches/weighing-whole-tracks.patch) no longer applies. We ported its three rules by hand, without its care for outages, and ran it with the new naming.
It no longer harms ids on average: 15 fresh estuaries keep 0.88 on the second night, and 0.86 without it. But the test's estuary 102 keeps 0.74 for its 0.8, so it is still held back.
About one estuary in eight fails that bound under either rule. Gates were not scored with the port.
