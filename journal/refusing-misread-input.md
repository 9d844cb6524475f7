# Refusing input that a median hides

Release 0.8.0 saved several kinds of wrong input with exit 0. An independent model found most of them on real craft.

| Input | 0.8.0 | Now |
|---|---|---|
| Courses interpolated from 359 to 1 the long way | Two rows in five of a northbound lane were wrong, and a false pattern was listed | Refused |
| Three vessels at 10 knots that say 20, 30 and 40, in 18 rows | A warning, and a map of 27.7 knots | Refused |
| A radar with 15 m of noise whose courses are 90 degrees off | A warning, since noise left too few steady legs | Refused |
| 760 of 800 rows skipped | Exit 0 | Refused |
| A table in which half of the ids are MMSIs | Half of the vessels | Refused without `--ais` or `--no-ais` |
| A live gateway that doubles all AIS speeds | Every row saved | None is saved |
| `20240601_080000`; the ids `1_11` and `11_1` | Refused with useless advice; one track | Read; two tracks |
| GeoParquet; JSON | Advice that lost the positions; a wrong cause | Read; refused with a command that converts it |

The first three had one cause. The checks went by the median of all legs, and only warned if there were under twenty steady ones.

## Wrong courses in some rows

I resampled the week of New York to whole minutes both ways, and counted the rows whose speed is right and whose course is over 45 degrees off.

| The week | Of all rows | Of those that sail within 5 degrees of north | In the worst other direction |
|---|---|---|---|
| As published | 0.1% | 0% | 0.4% |
| Interpolated the short way | 0.4% | 0.5% | 1.5% |
| Interpolated the long way | 2.1% | 26% | 4.7% |

So a limit on all rows would miss a real harbour's file. The rule looks at north, at south for signed courses, and at all rows, each with a limit of a tenth and at least twenty rows.
The first hour of 30 June, resampled the long way, has only eight such rows, and passes.

I chose not to mend such rows, since that would also change one row in a thousand of the published week. I chose not to test every direction, since a tracker's vectors lag in a bend. Neither was built.

## Small files

A vessel is now wrong if most of its legs miss by a third, by three times their noise, and by 30 m. A file is refused if a quarter of its vessels are, and have too few legs to be mended.
A track of under 15 s gave no leg at all, so a camera with brief tracks was never checked. It now gives one short leg, which only this rule reads. The two warnings are deleted.

Two warnings about clocks stay. Times without seconds are ordinary. And one vessel's leap of an hour is also what an hourly ferry gives, unless it reports at its usual pace right through the leap, which is refused.

## False refusals

These are of input that is right, or as published, on seeds that no limit was chosen on. The radars have up to 50 m of noise, turning vessels, a tide of 1 m/s, and vectors that lag by up to 30 s.

| Input | Tried | Refused by 0.8.0 | Now |
|---|---|---|---|
| Crops of New York, of 200 s to a day, and of 1 km to all | 358 | 1 | The same one |
| Such crops, thinned to 3, 6 or 10 minutes | 542 | 1 | The same one |
| Radars' files | 500 | 0 | 0 |
| Crops of simulated estuaries with ferries | 150 | 0 | 0 |
| Live radars: rows skipped | 23,400 | 0 | 0 |
| Live radars: rows that waited over 5 s | 23,400 | 8.8% | 9.3% |
| New York as live sentences: rows skipped | 96,514 | Never | 0 |

The published files and 70 samples of other forms give the same rows, bit for bit.

**My first versions did worse.**

- Three of 527 thinned crops were refused, since a leg of ten minutes hides bends. A leg of over 200 s must now miss by 0.7.
- One more had nine rows, five of them from a transponder without a speed. It now takes twenty such rows.
- Live radars lost 819 of 33,176 rows. Two fixes show no noise, which was taken for none, and is now taken for the most. And a slow vessel has a leg only when its noise lengthens one, so speeds are compared only where the stated speed would have made a leg.
- The gateway's check lost 19 of 24,892 real rows with a limit of a fifth. Real reports are dated seconds late. The limit is now half, which still finds knots against metres a second or kilometres an hour.

## Damage

A tenth of the rows may be damaged, and half may lack a value. Rows that are far away, on no track, or at rest without a course count for neither, since a national file and a marina consist of little else.
In a log, only lines with `VDM` or `TTM` can be damaged, because old instruments send no checksum. The cost is that a table with two formats of time can no longer be fed in two runs.

## A live gateway

The detectors of this section and the next have since been replaced by [one check](one-check-of-live-velocities.md).

Sentences were trusted, since a fault of all vessels was taken for one of the clock. A recording that is played too fast does look the same, and its map is right. The reports' own seconds tell the two apart.

My first version let sentences wait only once three vessels' last steps were off. On real craft, eight vessels got 18 rows past it, and those made a pattern of 17.5 knots, which nothing ever corrected.
So a feeder's first sentences now wait until a vessel under way has reported twice, or for 12 s. The same run then saves nothing. A restarted feeder's first row is counted after 8 s, for 6.

They do not wait for a radar's 45 s, since a feeder that is 30 s late loses its squares to its neighbours. So a gateway whose vessels all report less often than every 10 s still gets up to two reports of each past.
The feeder then says that rows are skipped, and why, and `discard` takes the others out.

A course that is off is now mended even in a lone vessel, since no clock can turn it.

## Live faults that creep in

Six vessels report every 5 s, and the fault begins after 200 s. The figure is the worst miss that is sent, as a share of the true velocity.

| Fault | No noise: 0.8.0 | Now | 15 m of noise: 0.8.0 | Now |
|---|---|---|---|---|
| 1 degree a second | 1.35 | 0.17 | Never found | 0.28 |
| 0.2 degrees a second | 0.30 | 0.23 | Never found | 0.54 |
| 0.05 knots a second | 0.33 | 0.15 | Never found | 0.34 |

It takes two parts. Rows wait once four vessels in five have turned or sped up alike, and a source is wrong once its last 25 s of legs err alike. The first alone still sent a miss of 1.0, since drifting legs are never straight, and the old check read only straight ones.
The second replaces the live source's check by stretches of 20 s. The check for jolts stays, since a swap of axes turns each vessel another way.

**What is left.** A drift is sent until it outgrows the positions' noise. Until then the rows are also those of a right sensor with that noise, so no check could refuse them.
That does not cover the first 12 degrees, which pass among exact positions too.

One wrong target that appears among right ones is sent for up to 40 s. Holding every row for 45 s would end that, so it is a choice. I did not build it, since AIS from the same source would wait behind those rows, and lose its squares.
Those rows make no pattern, leave the lane's velocity within 1%, and leave its vessels within their margin.

A live track without velocities was sent as at rest during its first hold. That looks the same as a moored vessel, so such rows are now skipped and counted, for up to five minutes.

## Parquet

Better advice would have needed geopandas. Reading it takes 60 lines and the extra `parquet`, and Marine Cadastre now publishes in this form.
