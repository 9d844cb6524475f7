# True descriptions of a watch gave wrong counts

Independent models that tried unusual batches, and an analyst's work, found these. In each, vessel time and watched time parted. The figures are a lane's vessels in the tests, for a truth of 20.

| The sensor | 0.9.0 | Cause | Fix |
|---|---|---|---|
| Has no ids, and times in whole minutes | 242 | Twelve scans stated the same five seconds, and each weighed in full. | `publish/scans.py` dates the repeats one after another, once a time's repeats have filled the step to the next. |
| Takes pictures of no seconds, beside a radar | 40 | Its rows paid for their gaps, and nothing was watched. | Such a source has watched since its last picture. At first we left out empty pictures, which doubled a lane that was empty for half of the time. |
| States six hours for each row | 3.3 | Rows were cut to an hour, and the watch was not. | Rows may stand for a day, as the API says. |
| Hears each vessel every 15 minutes | 2 | No track spans that, so each row was a first one. | If most waits are so long, and the vessels sailed on in an unbroken watch, a row stands for their mean. |
| States 16,384 squares | 72 | The squares beyond 3,800 made more pools than a body has room for, so pools of different places were merged. | The innermost squares are kept, and pools grow until 32 hold the rest. |

A past gate read 62 for 126 if reports were thinned to ten minutes in a disc of 3 km. The tally drew each row's way astern of it, and so out of the water.
A way of over a kilometre that has over half of its line across a stated watch is now spread over that line. Asking for the whole line gave 99, since noise left half of those ways just short of it. Shorter ones are drawn as before, since their vessels may turn. That test is in `history/test_what_was_seen.py`.

The first rule for coarse times also took the parts of one long watch for scans, as `Sensor.send` cuts them. A tester's hour a day then read 0.83 for 20. So a repeat counts only if all rows of that watch have its time.

We first meant to use the tracker's own detection of coarse times. It finds no tick once vessels sail 25 m between scans.

**Left.** Beyond the innermost 3,800 squares, two lanes read 31 and 15. Coarse times whose scans also come in parts are not recognised. Reports at random, with a mean wait near ten minutes, still weigh too little.

**Tests.** `model/test_described_watches.py`.
