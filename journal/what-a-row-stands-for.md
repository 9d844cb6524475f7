# What a row stands for

**The problem.** `vessels` is vessel time over watched time. In 0.7.0 a row's vessel time was the gap to its track's last row. Where there was no such gap, it was a default of one second,
or the mean gap of whatever else the craft had last been sent. Testers showed seven ways in which that parts from the watched time, by factors from 1/1,000 to 10. They are the first seven rows below.

**The rule now.** A row stands for the time that its own source has watched since it last saw that vessel. If it has not seen it, or the vessel was out of its water since, the row stands for that source's pace:
the gaps of its vessels under way, and at least the watched time of one scan. `model/learn/weights.py` and `pace.py` have it, and `lab/sums.py` repeats it without sharing code.
That copy accepted two wrong rules, by factors of 9 and 1/7. So the total must also lie within the bounds of `lab/vessel_time.py`, which knows none of the rules. Bounds alone would be too wide to show one lost batch in twenty.

| Case | Truth | 0.7.0, by the testers | What mends it |
|---|---|---|---|
| Scans without ids, every 180 s | 10 | 0.06 | The look |
| Looks of 2.5 s, or of 0.1 s, every 10 s | 20 | 8 and 203 | A gap pays for its watched parts |
| Four discs in turn | 20 | 80 | Any moving water is swept, and not only a polygon |
| A ferry that returns to a camera | 0.44 | 1.08 | A vessel that was missed seven times and came from outside is new |
| 200 moored vessels beside a ferry | 6 | 21 | Only vessels under way set the pace |
| Scans without ids on four feeds | 20 | 56 | The tracker takes late rows, and its tracks pay for each second once |
| A 30 s camera beside a 2 s radar | Listed | Not listed | Each source has its own noise, interval and pace |

All are within a tenth in `tests/model/test_looks.py`.

**Options.**

- *A row pays at least one look, and never across a break,* was the first trial. It needs a second rule for scans without ids that come late, and it is wrong for reports that are slower than the looks.
  Paying for the watched parts of a gap covers short looks, missed scans and outages alike, so it was chosen.
- *A sweep's own weight.* A polygon that moved had its own formula for the vessels that it came over. The look makes that needless, and it is gone.
- *Dead reckoning with the margin for noise* was a wrong guess. A vessel that was 20 m outside the last disc passed for in sight, paid for four turns, and set the pace of all others: the lane read 22 for 10. The test is now exact.
- *Any rows that lie apart are scans* was another. One stray fix of each ferry, ten minutes apart, weighed 600 s, and doubled a file's vessels. The test of `score --ahead` showed it. Scans must now hold several rows, or end their watch.
- *A scan takes at most five seconds* was a third. A radar that took ten over each of two waters showed neither a gap nor a look, and read a tenth. With no gap known, a watch of up to 30 s that has no vessel twice is one look.

**What cannot be known.** A few rows at the end of a long watch may be one slow scan, or the first vessels of a fast sensor. So a long look is believed from the second such batch. A source that has shown no gap is believed at once, of several scans or of one of up to 30 s.

**Costs.** The learner's state has a new format, and an older one is resumed from its body. Rows without ids now pass through the weigher's loop too. [The scores](counting-however-observed.md) have the rest.

## A vessel that sails on unheard

Where a feeder states its rows' weights, a row after a gap of over 2.5 intervals began a voyage, and stood for one interval. The learner's own rule pays for such a gap if the vessel needed it to get where it is. So one file read differently by whether its vessels wove between sectors.

Scoring [past days](daily-tallies.md) showed it. Six days of New York had 307, 379, 319, 398, 201 and 186 vessel-hours by the feeder, against 376, 384, 396, 409, 197 and 182 by the vessels' tracks. The feeder now also pays the distance made good over the row's speed, in a gap of up to ten minutes during which other vessels were heard. That gives 358, 389, 370, 419, 205 and 190. Rows that were saved before keep their weights.
