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
Fleets of 300, aged fleets and `feed` have not been timed.
