# Harbours and a patrol world that missed their margins

Three misses had been seen and not traced. They have three causes: one is a limit, one was a fault of the reader, and one is the simulator's. The check on fresh seeds then met two more.

## Seed 181564: a file ends with its last row

This harbour read 4.6 times the truth. Its one receiver was on for an hour, and its lanes closed as that hour began. The last vessel left after 815 s, so the log has no row of the other 46 minutes.
The sweep's truth is the mean of the hour. The fleet's is the mean of the 818 s that the files span, and for that time it is right: six vessels crossed the gate, which is 26 an hour, and it reads 29 within 13 to 63. The dock and the sharing among three craft, which we had suspected, play no part.

**No program could do better.** Take a receiver that is switched off after the last vessel, and one that listens to empty water for another hour, or week. Their logs have the same bytes, and their means differ by any factor. The same holds before the first row, and for a lone caller that states no watch.

| Option | Why not |
|---|---|
| The low reading lets every file go on for twelve hours | A file of one hour would have a low edge of a thirteenth of its count or less, even if it was cut amid traffic. A longer silence would still miss |
| The same, only if its vessels were seen to leave | A body's quickest pulse fades over five minutes. Here it had 2.95 vessels at the end, for 4.3 usually, which chance gives too. The feeder could tell, but thin traffic ends so in many ordinary files |
| **The answer says which time it is of** | Chosen |

Neither of the first two was built. A point already gave `watched_s` and `last_watched`, and a pattern `first_seen` and `last_seen`. A gate and a zone gave only the end, so 14 minutes could pass for a week. They now give `watched_s` too, and the commands print it.
`tests/model/test_ends_of_files.py` builds the two histories. It checks that stated watches give them margins that do not meet, and that the file's answer names the time of its rows and holds the truth of that time.
The sweep is unchanged, so it still counts this seed as a miss.

## Seed 181494: a long watch of a lane's fringe

This harbour read a quarter of a lane, with a top of 0.41. We had blamed its sensor that shares vessels out, which does not reach that water. Both sensors that matter state their watch, and are on one craft.
A patrol saw the whole lane for 2,500 s. A standing radar's rim touched the lane's southern fringe for 10,800 s. One of a cell's three probes lay inside that rim, and the other two had 0.19 and 0.18 of its watch.
A probe with under a fifth of the most is taken to lie outside the cell's rows, so the patrol's rows were divided by the radar's time.

A cell keeps one sum for both sensors, and does not tell which of them brought its rows. We built 24 such lanes, with the rim 50 m inside the lane's middle to 100 m outside it, and asked three gates of each.

| | Gates, in shares of the truth | Margins that miss, of 72 |
|---|---|---|
| Before | 0.16 to 1.5 | 36 |
| Two probes that agree outvote the third | 0.22 to 3.6 | 17 |
| **The figure stays, and all probes give another reading** | 0.16 to 1.5 | 2 |

Outvoting mended the seed, but read up to 3.6 times the truth where the long watch has much of the lane. So the margin's top now allows for every probe that has a thousandth of the longest watch. Its cause is `mixed_sensors`.
The two that still miss read 1.5. The rim there takes in some rows and no probe, so the reader sees no sign of it.
Seed 181494's gate now reaches to 60, for a truth of 43. Ordinary maps hardly have such cells: in three worlds of eight patrols, the new reading adds under 0.1% to the vessels.

On 50 fresh harbours from 185000, no figure of 3,981 changed, and no margin grew by over 2%. Before and after, 99.8% of margins hold where all state a watch, with a width of 1.38 times the truth. They hold 99.8% where some say nothing or are files, and 98.9% where some share their vessels out.

The journal names no other seed of the thirty that missed more than once, and they were not run again.

## Two of the fresh harbours

**Seed 185028 listed a tenth of a lane.** Its zones and gates were right, but the rest of the lane stayed in no pattern for five days. Only a sensor without ids, which scans every three minutes, saw that part, and such rows form no tracks.
They can found a piece together, as a crowd, but that was tried only if the whole stream formed no tracks. This craft had two other sensors that did.
Crowds are now also tried while any one of several sources sends rows without ids that form none. The lane reads 3.8 for 0.44, and the truth is 4.4. A craft with one source learns exactly as before, as every craft of the lab's worlds does.
Of the other 49 harbours, only two have other bodies now. All their 213 margins hold, and as many answers as before are a quarter off.
`tests/model/test_untracked_source.py` has the case, and checks that such a source's false returns make no pattern. Our first version of it passed on the old code, since two sensors that begin together find their crowds before the stream is known to track.

**Seed 185043 reads a quarter, with tops of 0.72 to 0.98 of the truth.** It is not mended. Two sensors that state no watch each share their vessels out, and one craft gets half of both. One runs all day, and the other for 13 hours.
That craft is taken to have watched the second sensor's water for 96 hours, where the truth is 52. The high reading would take the nights off, but one lane's piece spans both waters and so never falls silent, and of the other lane's 44 silent hours it takes off 33.
It could let a craft that has two callers watch for only as long as its shortest neighbour. That would widen the margins of all such craft for a class that holds 98.9%, so we left it as the tail of a 95% margin.

A second reader tried two narrower rules on the same 50 harbours, which have 3,981 answers. Neither changes a figure or a stated watch's margin.

| For a craft with two callers, each cell may have lapsed for | Margins over 2% wider | This harbour's misses | The first three tops, over the truth |
|---|---|---|---|
| Its own piece's lapses, as now | | 11 | 0.86, 0.83, 0.84 |
| The longest of any of the craft's pieces | 154 | 10 | 0.86, 0.89, 0.92 |
| [That, with no allowance for ordinary gaps](patches/the-longest-lapse-of-two-callers.patch) | 330, by up to half | 10 | 0.94, 0.96, 0.99 |

With the second rule the high reading has the true 52 hours, so the hours are not all of the cause. Both worst readings hold at once here, and the truth lies at the very edge, where chance and a sensor that misses a tenth of its reports decide.
More width would be tuned to one seed and paid for by all others. So it stays a miss: one harbour in fifty, of a margin that allows one answer in twenty.

## The patrol whose means held 87%

These are worlds of the kind `patrol`, with eight craft in still water, after three hours. The simulator gives a vessel that ends its voyage a new id, but lets it keep its own speed. A lane's few dozen vessels thus come round for ever, and their mean speed never reaches the lane's, which the score takes for the truth.
We ran each world again with a new speed for each voyage, and changed nothing else.

| Seed | Means held | With new speeds | RMSE, m/s | With new speeds |
|---|---|---|---|---|
| 183012, the one that was seen | 0.873 | 1.000 | 0.160 | 0.071 |
| 185200 | 0.988 | 0.999 | 0.093 | 0.075 |
| 185201 | 1.000 | 1.000 | 0.077 | 0.058 |
| 185202 | 0.860 | 1.000 | 0.129 | 0.057 |
| 185203 | 0.986 | Not run | 0.093 | Not run |

The four fresh worlds hold 0.96 on average as they are. A lane's error is the same at all its points and at every hour, so one unlucky lane of seven costs a world a seventh. With vessels that are really new, all of it goes.
Nothing in the model was changed. Nor was the simulator, since that would change the traffic of every world and every recorded score. Its long runs overstate the error in speed, here by up to twice.
