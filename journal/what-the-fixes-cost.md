# What the fixes of 0.8.0 cost

Each bug's entry has its own costs. This one times them together.

Release 0.7.0 and commit 8016f972 ran in turn, three times each, on an idle machine of 32 AMD EPYC cores. Half of the cores ran `wakemap bench --craft 30 --seconds 45`,
and the other half the same with `--range-km 8 --kbit 300`. Every run counted exactly and agreed. The table has all three runs of each.
That commit has the new store, pages, discards, weights and duty, but not the routes' own hours.

|Direct links|0.7.0|8016f972|
|---|---|---|
|Busiest craft, kbit/s|20.8, 20.0, 21.2|19.9, 21.3, 20.8|
|Save, median ms|37.3, 33.6, 38.7|39.1, 36.3, 39.1|
|Save, 99th percentile ms|80.9, 74.5, 80.5|85.4, 79.7, 85.6|
|Point, median ms|72.7, 66.2, 76.1|69.2, 68.2, 70.2|
|Cores|6.99, 6.45, 7.36|6.79, 6.46, 6.86|
|Largest craft, MB|151, 151, 151|153, 154, 152|

|Radios|0.7.0|8016f972|
|---|---|---|
|Busiest channel, kbit/s|44.1, 46.2, 44.3|45.6, 43.9, 45.7|
|Delay, 99th percentile s|8.1, 7.4, 8.8|8.3, 8.5, 8.0|
|Delay, worst s|9.3, 8.4, 10.0|11.8, 10.4, 10.8|
|Save, median s|2.34, 2.39, 2.41|2.41, 2.31, 2.40|
|Agreement, s|15.3, 16.1, 14.3|18.3, 14.4, 18.8|
|Largest craft, MB|133, 135, 137|139, 136, 128|

So a save on direct links takes about 5% longer, and a craft holds 2 MB more. On radios the worst delay was longer in all three runs, and agreement in two. Neither is traced.
`feed` has not been timed.

## With the changes of rule

The same runs were made of commit 855bac23, and all counted exactly. The host was busy during the third pair.

||0.7.0|855bac23|
|---|---|---|
|Direct: busiest craft, kbit/s|21.6, 21.6, 20.8|21.6, 20.9, 20.5|
|Direct: save, median ms|39.2, 37.0, 48.7|46.3, 46.6, 56.6|
|Direct: save, 99th percentile ms|90, 82, 198|102, 103, 208|
|Direct: point, median ms|76.6, 72.4, 85.7|77.5, 79.0, 87.1|
|Direct: cores|7.32, 6.98, 7.89|7.66, 7.80, 8.31|
|Direct: largest craft, MB|148, 147, 147|152, 150, 150|
|Radios: busiest channel, kbit/s|44.3, 42.9, 45.6|45.0, 44.0, 44.7|
|Radios: busiest craft, kbit/s|2.14, 2.04, 2.01|2.41, 2.52, 2.36|
|Radios: delay, worst s|11.5, 10.6, 10.3|10.7, 11.7, 10.8|
|Radios: save, median s|2.53, 2.48, 2.46|2.49, 2.46, 2.53|
|Radios: save, worst s|5.8, 5.4, 5.3|7.8, 6.2, 5.5|
|Radios: agreement, s|17.1, 15.6, 17.9|15.1, 16.2, 16.9|

A save on direct links now takes a fifth longer, and craft use 7% more processor time. The busiest radio sends a sixth more. No single fix was timed alone.

## 300 patrols

Release 0.7.0 and commit b07c8632 ran in turn on the same kind of machine, but only once each. The command was `wakemap bench --craft 300 --range-km 5 --loss 0.1 --kbit 300 --operators 0 --no-maps --age 3 --world patrol --seed 100001`.
The partition added `--seconds 50 --warm-up 40 --partition 120 --ending heal`, and the duty `--apart 1500 --duty 2.8 --seconds 125 --warm-up 45`. All four runs counted exactly.
That commit lacks [the last changes for agreement](the-last-seconds-of-agreement.md).

||Partition, 0.7.0|Partition, b07c8632|Duty, 0.7.0|Duty, b07c8632|
|---|---|---|---|---|
|Agreement, s|23.9|30.8|6.4|8.3|
|Busiest channel, kbit/s|83.5|71.4|74.5|67.4|
|Busiest craft's share of the air while measured, %|8.25|4.69|7.26|3.66|
|Delay, 99th percentile s|10.4|11.2|11.3|10.6|
|Save, median s|2.52|2.54|2.50|2.52|
|Batches refused in the cold start|47|37|112|223|
|10,000 points, median s|6.5|7.8|3.9|4.4|
|Memory of all craft, GB|11.2|11.9|11.9|12.5|

The duty is a share of an hour, so 80 s may exceed it. The new code agreed later in both runs, and missed the 30 s after the partition.

Commit fd7ce601 then ran once in each case, with no run of 0.7.0 beside it. The power cut was `--world ragged --seed 113102 --seconds 90 --warm-up 60 --ending power-cut`. All three counted exactly.

||Partition|Power cut|Duty|
|---|---|---|---|
|Agreement, s|24.4|22.5|6.8|
|Busiest channel, kbit/s|93.1|46.9|69.7|
|Busiest craft's share of the air while measured, %|8.78|1.75|3.57|
|Delay, 99th percentile s|9 of 654 batches did not arrive in time|24.2|10.3|
|Save, median s|2.51|2.47|2.52|
|Largest craft, MB|312|147|463|

So 300 real craft agree within 30 s in all three. The delays before the partition and before the power cut are not traced.

Release 0.7.0 and commit 3b49ca0c, which has the final rules of replication, then ran in turn, three times each. The partition was `--seed 100002 --seconds 90 --warm-up 45 --partition 60 --ending heal`, and the power cut as above.
All of this release's runs passed the check of exact counts. One of 0.7.0's failed it, by agreeing too late.

||Partition, 0.7.0|Partition, 0.8.0|Power cut, 0.7.0|Power cut, 0.8.0|
|---|---|---|---|---|
|Agreement, s|23.6, 29.9, 39.3|25.1, 22.3, 26.1|51.4, 52.5, 44.4|20.2, 21.3, 26.5|
|Busiest channel, kbit/s|82.3, 84.1, 90.4|82.3, 84.7, 82.2|48.6, 41.9, 43.2|46.8, 47.0, 49.0|
|Busiest craft's share of the air, %|5.85, 5.53, 5.39|3.77, 3.97, 3.76|1.73, 1.48, 1.59|1.62, 1.70, 1.86|
|Delay, 99th percentile s|11.2, 10.9, 11.4|11.3, 10.8, 11.1|Over 1% missed|23.2, 25.8, 22.8|
|Save, median s|2.50, 2.48, 2.50|2.51, 2.51, 2.51|2.39, 2.38, 2.37|2.49, 2.47, 2.41|
|Save, longest s|15.1, 19.8, 16.3|13.5, 21.9, 22.4|6.5, 14.0, 17.9|6.5, 5.7, 6.8|
|10,000 points, median s|3.6, 3.3, 3.3|5.3, 4.5, 4.5|1.5, 1.2, 1.4|1.3, 1.2, 1.2|
|Cores|7.3, 7.4, 7.0|9.1, 8.7, 8.7|10.7, 9.8, 10.3|13.3, 12.7, 12.3|
|Largest craft, MB|354, 347, 357|416, 339, 367|168, 162, 162|148, 148, 147|
|Memory of all craft, GB|11.8, 11.9, 11.8|12.7, 12.7, 12.6|11.5, 11.6, 11.6|12.6, 12.6, 12.7|

So this release agreed within 30 s in six runs of six, and 0.7.0 in two. It takes 18 to 30% more processor time and 3 MB more for each craft, and 10,000 points among patrols take over a third longer.
Those costs are not traced to single fixes. The delay before a power cut probably includes batches that the cut overtook. In both releases the slowest take-off was current only after 60 s, which is the length of the partition.

## The main job

An independent model wrote it as a script. Sixteen craft take New York's week and a sensor that opens a feed for each batch, through five kills, a partition and a lost disk.
Release 0.7.0 and 0.8.0 ran in turn, three times each. That was commit 966dd235 with the last fixes of dates and merges. In every run all craft counted exactly 175,756 rows, and gave the same answers.

||0.7.0|0.8.0|
|---|---|---|
|Whole job, s|57.8, 61.7, 61.7|59.8, 64.4, 63.3|
|Feeding, s|31.0, 33.8, 33.8|33.8, 37.9, 36.1|
|Comparing the answers, s|14.6, 15.9, 16.5|13.9, 14.1, 14.8|
|Save, median ms|33.0, 37.9, 36.7|37.4, 44.7, 40.0|
|Longest save, s|1.5, 1.3, 2.5|2.0, 2.2, 1.8|
|Processor time, s|143, 146, 147|144, 162, 160|
|Largest process, MB|374, 376, 366|370, 376, 373|
