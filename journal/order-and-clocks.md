# Rows in any order, on any clock

The first repair. [A book for each clock](books-of-time.md) has since replaced its one table and its undoing.

**Problem.** An independent model that tested the answers found ten ways to get a plainly wrong map from time alone.
A backlog made 2,056 vessels of 20. One row an hour ahead put a busy lane to sleep. Last month's file redated today's lane.
They had three causes.

1. A row weighed the absolute gap to its track's previous *arrival*, so each alternation of old and new rows paid the whole gap again.
2. One number was both the date and the watched time. It followed a batch's latest row, and every leap back was taken for a step of
   the clock, which shifted all dates.
3. The fleet's time was a maximum, which one silent stream could hold for a year.

**Choice.** Believe dates, and keep only things that do not depend on order.

| Quantity | Now kept as |
|---|---|
| A track's weight | The spans that its rows have paid for |
| Watched time | A union of spans. Age is the watched time since a date |
| A component's dates | True first and last times |
| Its longest silence | Its six longest pauses, by date, which later rows can fill |
| Its pulses | Faded by age. The part from before the last outage is kept apart, and fades as a backlog fills that outage |
| The fleet's time | The median of the streams that are going on, with a signed lag |

The body's layout is unchanged: a negative lag is stated modulo 2^40. The learner's state is format 3, and an older one resumes from its fine body.

**The hard part** is that a reset clock and an older file can be the very same rows. Options:

| Option | Verdict |
|---|---|
| `feed` marks files | Any program can send old rows through the API |
| A leap back that persists is a step (0.5.0) | Wrong for every second file |
| Never a step | The present of a sensor that rebooted into 1970 would stand for ever |
| Compare with the craft's wall clock | Craft need no agreed clocks, and simulations run ahead of them |
| **History, unless there is evidence** | Chosen. A missed step leaves a stale present, which is the smaller harm |

The evidence is of two kinds. After a step the same vessels sail on from where they were, which one batch shows (`learn/sailing.py`). If the sensor
was off meanwhile, its rows still keep in step with the fleet, or with real time, as no file does. Only the pace of real time is used, and only for
rows that lie behind, so the state of a stream that is in order does not depend on it.

A leap ahead is believed at once, since an ordinary outage looks the same and nothing ages across one. It is undone if the clock comes back.
Only one of over eight days waits for a second batch: `benchmarks/service.py` showed a `last_seen` in next year without that.

**Wrong guesses.**

- A second clock and a backlog that drains one for one both keep in step. They differ only in that the backlog fills time which the leading run skipped.
  A first version also took a sensor in 1970 for such a backlog, since its own first rows had made a "gap" of 56 years: long runs read half.
- That alone hid every lane of a sensor for five hours, beside one nearly as busy whose clock was five hours ahead. A backlog also lies in the same water.
- Undoing a leap from ten seconds before it landed lost all its watched time, where the span began a report earlier. It is now undone from its middle.
- "The minority is whoever sends fewer rows" fails for fresh rows beside a fast backlog. It goes by vessels in sight.
- A slight sensor can take the lead while the main one dips by chance. It has to be able to lose it again.
- Shuffled batches of one sensor passed for two, since rows that were paid for look like few vessels. Runs that share a track are now one sensor.
- With two streams the median is a tie. The lower alone made the good stream state the lag when a new one began behind.
- A frozen stream passed as in step for two long batches. A lag is now stated only as the other clock moves.
- The reader took "the shorter reading" of two lags, which counted an ended stream and its successor both. With a robust lag it takes the difference.
- Rows in step, every 30 s, read 18% high straight after a scan. A row is now aged by half the time between scans.

**A second reading.** An independent model that read the change found five ways in which right clocks now went wrong, and two older ones. Each is in
`tests/model/test_odd_sensors.py`.

| Rows | Got | Now |
|---|---|---|
| One scan in over 17 batches | Its clock "stood": 13.7 vessels for 30 | Only a track that recurs is a repeat |
| A lane that is always 30 s behind its batch | No first date, and no pauses | Strays are dated with the bulk, unless they lie ahead for the first time |
| Scans every 360 s | 13.3 for 40: a span began 120 s early, so the gap passed for short | The gap is between rows |
| A polled table with stale moored rows | They were the bulk: 34 for 3 | The bulk is among the new rows |
| A second sensor that trails by five minutes, and ends last | 37 for 15: its tail was added to pulses that stood for it | That tail counts in the long run only |
| Newest first | Up to 130 for 20 | Rows just before watched time are never doubted, and pay forward over 600 s |
| One wrong row among seven | 0.54 for 6 | Three rows make a majority if they are of one instant |

It also found that the long run is too high where a craft is relieved and then comes back: 30 for 20. That is as in 0.5.0, and open.

**Tests.** `tests/model/test_arrival.py` holds six orders of arrival and seven wrong clocks, in three places, against the same rows in order.
`test_weights.py` holds the weights against the independent sums.

`test_a_live_feed_with_a_wrong_clock_hides_no_lane` began new vessels at each step of its clock, which only the old rule could follow. Its vessels now
sail on.
The old case, with new vessels, is `test_a_clock_that_is_reset_while_the_sensor_is_off_goes_on_as_it_keeps_step`.

**Left.** `test_a_few_slow_vessels_are_no_change_of_speed` holds for its seed only. With three vessels that are 17% slow, 0.5.0 saw a change on 5 seeds of 12,
and this version on 4. Three such vessels are fair evidence, so it was left.
