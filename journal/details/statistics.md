# Statistics, bodies and time, rule by rule

[The manual](../../docs/model.md) has the outline. A summary's statistics travel as a *body*. The code is in `model/publish/` and `model/fuse/present/`.

## Statistics

A row is z = (x, y, vx, vy), weighted by w, the seconds that its source has watched since its track's latest earlier row, clipped to
0.002 to 120, or to the stated time of one slower scan, up to 600. After a longer gap, of up to 600 s, a vessel under way may have sailed unheard or lain at
its berth, so its row pays for more of the gap if its speed needs that for the distance made good. Each second of a track is paid for once, so a late or repeated row within such seconds weighs
0.002. A row with none in the 600 s before it pays up to the track's next, if that is within 600 s and came in an earlier batch, and
else gets the latest mean gap of its source's vessels under way. If its sensor states a watch and is not AIS, that mean is weighted by length, up to twofold, to make up for the scans that it misses at a track's ends.
Small batches of one such sensor pool their gaps. Such a row stands for at least one *look*, the watched time from one scan to the next, once two batches have shown that, or a new source's first of five rows in several scans or a short one.
During a source's first eight scans, each later row also pays what its track's first row has turned out to lack.
A vessel is new to a source if its moving water has just come over it. So is one that it has missed for seven of its usual gaps, if the sensor moves or the vessel has come from outside. Neither holds for AIS.
A row without a track id pays for the track that the tracker takes it for, and a first one gets the tracker's interval. An id that has been in two places at once counts as none.
If such rows show a radar's turn, a batch's weigh at least that on average. If one time holds several scans, its rows are spread evenly over the step of the times.
If a vessel's successive gaps differ as random ones do, and are over 10 s, a first row gets twice their mean, which is raised for the long gaps that a short pass cannot hold. A sensor that hears
more reports than it sends gives each row's `seconds` itself, up to an hour.

A *cell* holds the sums w, wz and wzzᵀ of one component, and two sums for the slope of speed within
tracks. Cells start 1,024 m wide, and split down to 128 m where four Gaussians explain far more, and more than they would of a noisy sensor's few rows by chance.
A cell is also cut where its leaves show [a gap](../gaps-in-cells.md) along its course or across it, into the largest cells that lie on one side.
A cut that rests only on a few passes, which all miss the cell's middle, is taken back once traffic comes within 40 m of that middle.
It names the ninths of its square in which [voyages end and others begin](../ends-of-tracks.md), and for how many quarters of its traffic.
Moored and false rows share one hidden cell.

## Fine and coarse bodies

A body is its *counts*, which every batch advances, and its *shape*, which is all that the map reads.
Most steps of a coarse body only count, and their rows are in `other` for the moment. A *review*
brings the shape up to date, rows and watched time together. On a radio, reviews have a [budget](#the-budget-of-detail).

| | Fine, at keepers | Coarse, in gossip |
|---|---|---|
| Total count and time | Exact | Exact |
| Names and stays | Exact, but for rounding to a second and 8 m | The same, as of the last review |
| A component's vessel time | As its cells' | Within 7% |
| A component's count | Exact | Within a tenth, or half a batch, as of the last review |
| A cell's weight | Within 0.54% | As last sent |
| Its mean velocity | Within 1/128 m/s | As last sent |
| Its shape | Steps of 1/64 of the cell and 1/32 m/s, up to 8 times that while it has few vessels | As last sent |

A new component, or one in new water, brings a review with its batch. Else one comes every 32 s. Every 16 s, a cell is sent again if it
has diverged by 1 to 4 nats, or its weight or slope as significantly. That raises the RMSE by about
7%, and by 25% in a fleet's first half minute. A quiet stream is [settled](../../docs/replication.md) to its
fine body. A learner that takes one over adds remainders, so weights and velocities keep these bounds.
Each track in sight loses one gap.

`lab/sums.py` recomputes the weights from the rows, and holds the cells' totals against them, and against bounds that know none of these rules. For
rows without ids it can only use the totals that the body says it was given.

## Format 6

A body is a header, up to 255 components, tables of stays and hours, and up to 4,096 cells, as plain
records. Beyond that the lightest cells merge. Only range-coded differences of up to 256 KiB are sent or
stored, with no checksum of their own. The decoder guesses that rows arrive at the old pace and that
open stays go on, so such a step takes no bytes. The bodies of disjoint batches add up to one.
The table of hours also has *timetables*: five bits for each of 24 hours and 7 days. The 64 largest components with half an hour of vessel time have one, and those with twelve hours another of their speed.
So have the stays with gaps, which share up to 512 that differ. A difference has a timetable digit by digit, and expects the digits to change that did in the timetable before. `model/migrate/` reads the formats of all earlier releases.

Bytes, from `python benchmarks/steps.py fields12 mixed lanes --seed 51`:

| World | Step at 0-12 s | 60-300 s | 300-900 s | Fine step at 60-300 s | Settling | Whole, after 40 min | A leap over the last 25 |
|---|---|---|---|---|---|---|---|
| `fields12` | 31 | 5.2 | 2.7 | 63 | 660 | 1,190 | 860 |
| `mixed` | 16 | 3.1 | 1.8 | 23 | 150 | 380 | 270 |
| `lanes` | 8 | 0.9 | 0.6 | 10 | 60 | 170 | 100 |

Day-old streams of `fields12`, with four uneven batches in a step (`--motion M --age 24 --batches 4 --seed 110104`). The lab's ageing [overstates](../what-a-patrol-costs.md) a moving craft's leap.

| Craft | Pieces | Cells | Steps, a second | Fine step | Whole | A leap over 25 minutes |
|---|---|---|---|---|---|---|
| Stand | 16 | 160 | 0.7 | 24 | 1,800 | 130 |
| Patrol one sector | 24 | 620 | 1.3 | 40 | 6,400 | 590 |
| Change sector at each sortie | 140 | 3,100, near the limit | 5.4 | 130 | 31,000 | 3,900 |

## The budget of detail

Every craft relays every review. So on radios the fleet shares 1.5 bytes of reviews a second for each kbit/s of `--radio-kbit`. A craft's share falls to a tenth
as the channels around it go from 40 to 50% full. A craft in debt publishes only its exact counts.

As a craft's share falls below 6 bytes a second, its cells' dead-bands widen and its reviews without news become rarer, both by up to four times. A pulse still goes on time if the speeds have changed by 3%.
A review holds the most urgent cells: 24 at least, and more on a faster radio. A new piece of up to about 3 km that has no room is *sketched* as one cell, which is all that
the patterns need, and its own cells follow. A wider piece has a sketch in each square of 2 km. Of 300 new craft on 300 kbit/s, all are in the map after four minutes. At five minutes their velocities err by about a fifth more than without a budget,
and in some worlds severalfold. After fifteen most are within a tenth, but twelve flows in every sector can take longer. [The journal](../a-budget-of-detail.md) has the method.

## Watching

The vessels in a cell are its vessel time divided by its *exposure*: the seconds for which the fleet
watched its water. So they do not depend on how many craft looked, or for how long.

A body keeps what its sensors watched as *stays*. A stay is some water, a span of time, and the seconds
watched in that span. A craft that stands has one for each outage. One that moves begins another each time
that it has gone half its range, or a sixteenth of it if it has been on station for five minutes. Beyond 64, and one more for each further source up to 512, the two merge whose merging misplaces the least exposure, and
the merged one keeps the spread of their centres. Each square of AIS has up to four stays of its own, and fewer if all would have over 3,800.

| Case | Rule |
|---|---|
| Two histories of one craft that are merged | Their watches add up, as two craft's would, but for a file's. Those of a retired craft's repeated calls are united, and their rows weigh the stream's mean |
| A watch that is stated twice | A source's second counts once in each water. Water is the same if over half of it is |
| Several sensors, or craft | Their exposures add up, as their rows do. Track ids are each source's own |
| A row outside its water | It is only counted, unless it is within 20 m |
| A range that is stated too long | After five minutes it is cut, by up to 35%, if the rows end at one distance on two sides and go no farther on any |
| A polygon that moves | It keeps its outline, and each turn of 6° begins a stay |
| Rows without a watch, beside empty batches with one | They take that watch, if they lie in its water |
| AIS beside any other sensor | If AIS hears fewer of a pattern's vessels in the same hours, by over two deviations of chance, its seconds count for as much less, also as silence. The whole difference is another reading |
| A crack between two outlines | A point is watched if the points 28 m to either side of it are |
| A source whose name begins with `guessed` | It counts as stated. Its high reading is that it watched only while it had traffic, less its longest pause for each day or all its lapses |

A caller that states no watch is *assumed* to stand still, and all such callers of a craft are one source. A ledger's files are one source at all craft.
These *guessed* sources add up where each has had traffic, and elsewhere their times are united. [The journal](../guessed-watches.md) has the reasons.

| Question | Rule |
|---|---|
| When did it watch? | Through gaps of up to five minutes, unless they last over 15 s and 30 rows were due in them. If its vessels were seen to leave, through *lulls* of up to 12 hours. Lulls that begin together at three craft with few vessels each were an outage, and none counts while another watch is sure of that water |
| Where did it watch? | Within 100 m of the hull of its traffic in each square. For traffic that ran only before or after it, also in the box around its rows, if that is under 10 km wide |
| Was it surely off? | Yes, if the vessels in sight at both ends of the silence number over two, and over those that leave or come in so short a time. Also if another caller in a box that meets was surely off from and until the same five minutes. The low reading fills only other silences |
| Is it one sensor? | Yes, if for 95% of its time, in all and recently, most of a batch's rows are newer than all earlier ones and follow a row of the last batch. Else the low reading halves its vessels |
| May it have lapsed? | Yes, in a pause that lacks 1,000 s of the lane's usual vessel time, unless it then had three vessels in sight in the same square of 8 km. That holds for files and `guessed` sources too. A file's pause must also last for 2.5 to 6 headways of distinct vessels, or hold whole files. The high reading takes off the sum, less a fifth of the other time |
| Has it gone elsewhere? | Yes, if its rows after an outage lie over 4 km from that box |
| Does it move? | Yes, once the centre of its rows has shifted three times in about half an hour, by more than chance or their velocities explain. It has then watched only the discs around its rows, and `status` names it. Its high reading is 1.75 times its vessels |

## The present

Cells never fade: they are `period=all`. Each component also has a *pulse*: its vessel time, faded over 5
and over 30 minutes, and its speed against its cells, over 20 s or three reports and over 30 minutes.
The order of the rows plays no part in the vessel time. Each place's present is the latest time of the streams that have watched it.

| In the present | Rule |
|---|---|
| Traffic | The long run's, moved by n / (n + k) for n vessels towards the vessel time seen over that due: of the harbour, of each pattern, and of each 2 km of it |
| Speed | The long run's, times a Gaussian process fitted to the pulses, if a change gains 4 nats, from over three vessels, or if most patterns show one. Its variance is added to `mean_cov` |
| Dormant | After twice the longest silence, and at least 30 minutes, of watched time; longer with under 32 passes. This judges patterns, and pieces or cells with 15 km of track. A pattern that has once rested for six hours gets at least three days, and so does a piece that has run for six hours |
| Closed | A piece's cells in a square of 1,024 m are also judged together. They are dormant after three days of watching, and ten missed passes. A pattern is `closed` in the squares where 80% of its track is dormant |
| `?at=` | Each hour's vessel time is held against that due from its exposure. The long run is corrected for the harbour, each pattern, and each stream's part of one: by the hour of the day, the day, and the hour of the week. A cell's long run is that of its own hours. An hour of the day that nobody watched is not watched. A route rests, and is dormant then, if under a quarter of its expected vessels have come in such hours or on that day. It is left out after a fortnight's silence, and a new one's traffic is the mean of at least a fortnight |

`wakemap score --file FILE --ahead` scores each next half hour. On the New York week, with 12 craft:

| | Present | `period=all` |
|---|---|---|
| Error in vessels, RMS | 3.0 | 9.4 |
| Error in speed, m/s | 1.75 | 1.76 |

The week is fed in files of three hours, and fed so, the present has 4% too many vessels.

When each day of that week is held out in turn, `?at=` misses the vessels of its hours by 5.3 (RMS), and the long run by 9.6.

`benchmarks/service.py` and `benchmarks/real_week.py` put changes and outages through real craft.

## Dates

A row is dated when it comes.

1. A live row has an `age_s`. Its date is the craft's clock less that age, so its sensor's clock may be wrong. A clock that runs on is taken to have fallen behind only after ten seconds, since a call may have waited. If a batch then seems to arrive before a time that its sensor has watched, a clock was set back, and its rows without ids weigh nothing. An empty batch of a source whose rows have no ages follows that source's last watch, if those rows were within 1,000 s of the craft's clock.
2. A craft whose clock is unset, or two minutes off the median of the live streams, goes by that median. A stream whose newest rows came over 90 s late has no vote. A tie goes to the time that it went by before. With no such streams, an unset one leaves each row its `t`.
3. A caller that gives no ages is live on a wrong clock if it has a *lag*, which is then added to its times.
4. Any other row keeps its `t`. If that is behind, the row is history: it adds traffic and watched time, and ages nothing.

A lag is measured against the craft's clock, if the fleet or the stream has confirmed that, and else against the stream's other batches.

| A caller has a lag if | Shown after |
|---|---|
| It keeps step, from over a minute ahead or 1,000 s behind, and fills no gap in the stream's rows | Three batches and 20 s. These are then moved, unless they lie among other rows |
| With no confirmed clock, it leads by 40 minutes to two hours, as fresh rows lead a backlog | As long as its lead, since no backlog lasts longer |
| With no confirmed clock, the whole stream keeps step with the fleet from over 40 minutes away | Five minutes. It is moved back if it loses the pace within 40 more |
| Three or more vessels that were last seen under way sail on (six, without ids), but their clock has stepped by over a minute: back, or past a confirmed clock | One batch |
| It leaps 40 minutes past a confirmed clock, or eight days past any | One batch |
| It is dated before 2001, and the fleet is not | One batch |

The first four do not apply to a file of `feed`, or to a batch that spans over two minutes. Without a confirmed clock, pace tells nothing of batches that have a watch or 180 rows.
Of just two streams, the one that leapt takes the other's time, or else the one with smaller batches.
A caller that trails by less keeps its dates, since it may only be delayed, and its traffic is carried on to the present. In real time, it adds no watched time before the others began. A clock that has stood for 17 scans is taken to go on.
A few rows that lie apart from their batch are dated with it, and none is over two minutes later than its watch.

A stream's time is its latest date. It comes back to earlier rows if they are at the craft's clock, keep step with
real time, go on as if a leap ahead had not happened, or outlast a short leap tenfold. The last two do not apply to files, unless the leap was of over eight days. What was dated ahead then counts only in the long run.

## Limits

- Some different events give a craft the same rows at the same moments, if their caller gives no ages ([the proofs](../dating-once.md#what-no-craft-can-tell-apart)). An older recording that is sent in small batches without `feed`, at the pace of live rows or of the fleet, is taken for a live sensor. A lone sensor whose clock was set back while it was off, and whose rows come faster than real time, is taken for an older file.
- A sensor that states no watch and sees nothing sends nothing. If its rows end all at once, it looks like a failed sensor, and its lanes stay. One that fails alone with under three vessels in sight looks like empty water.
- If it moves, it is not noticed while it has under three vessels in sight, and the empty water that it crosses is not known as watched.
- Where two lanes happen to end at the same distance within a stated range, and none goes farther, the water beyond passes for unwatched.
- A stream keeps 96 outages of such sensors. Craft that share a lane's vessels out are read as if each saw them all, so only their margin holds the truth.
- A ferry with 32 vessels in its first run, or a first pause of over 12 hours, is dormant in that pause.
- Courses do not follow the present, nor speeds in a pattern with under about seven vessels an hour. Bad
  rows stay in cells that good traffic keeps awake, until `discard`.
