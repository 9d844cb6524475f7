# Daily tallies

## The problem

A harbour pays for reports: how many passed last month, and what has changed since. The map knew the present, all time and the usual hour. A summary is a sum without dates, and of bounded size, so no craft could say what happened on a Tuesday.

The past has the map's two promises. No row may count twice, and no answer may lack something in silence. It also has a constraint: nothing may be added to the bytes of an ordinary step or save, because the radios are already over their budget.

## Where the days are cut

These were compared offline on New York's week, before anything was built.

| Design | A drone's day | What was wrong with it |
|---|---|---|
| The difference of two dated copies of a summary | Nothing | Cells move and merge. It was 45% off within four weeks |
| A fine body marked at each midnight | 2 to 3 kB at first, and 59 kB for New York's day against 17 | Gates erred by 16%. Marks follow the clock, so one file that came three days late made that 26%. A mend would break the differences |
| The boots' partial sums | 11 to 22 kB | They are not split by day, and go within a month |
| A raster for each boot and day | 24 to 40 kB | A drone boots 20 times a day. Plain sums also doubled repeated calls, after 43 of 100 restores |
| **A raster for each craft and day, which lists its batches** | **2.2 kB in that trial** | Chosen. Gates erred by 9% and zones by 6%, whatever the order of the files |

Squares of 128 m gave 7% and 4% for 2.3 times the bytes, and squares of 512 m gave 15% and 9% for half. Even the true tracks, drawn on squares of 256 m, leave a gate 7% off. Taking UTC days for New York's raised the zones' error from 5.8% to 8.5%, so the roster names a time zone.

The recorder takes its dates, its vessel time and its watched time from the learner (`Learner.seen`). So a wrong clock, or a scan that comes in three batches, is judged once, and the past agrees with the map. Sparse reports are joined by straight lines. With each row's velocity instead, gates erred by 15.1% and not 9.4%, and read 10% low.
Leaving out the rows that the learner takes for clutter changes nothing in New York (9.4% either way), and keeps false returns out of a radar's zones.

## No row twice

A tally names its batches twice over. *Positions* (a stream, and a number in it) are what a summary counts, so they tell a station exactly how much it lacks. *Calls* are what two histories of one craft can share. A station counts only tallies that share no call, the largest first, which makes its answer a function of the set of tallies that it holds.

A tally is taken whole or not at all, so the recorder keeps apart what may be shared. It seals when its disk is in doubt, and when it goes on from a summary that it did not make. Guests have a tally of their own. What is left is a disk that was rolled back unnoticed: its next few batches join a tally that a station already has a longer draft of, and lose to it. The station then lists that day as missing. That arose in one of 100 storms.

The open tally lasts through a crash by the learner's own log. Each entry of that gains its position and call, about 30 bytes, and the tally is written with the learner's checkpoint.

## Drafts in place of seals

The trial sealed at midnight and at every `settle`, and a lost disk took half a day. We first meant to add a list of the open tally's calls, which a station could poll. Then it turned out that the rule above already prefers a tally to any earlier state of itself. So a station simply fetches the open tally as a *draft*, every 30 s and when the stream settles, and drops a draft once it has a longer one. Nothing hooks into `settle`, today can be asked about, and a lost disk takes 30 s.

A craft drops nothing. A day takes about 4 kB, so receipts from two stations, and the rule for a fleet with one or none, would have saved 1.5 MB a year. A station that is added later also gets everything.

## Dating what is missing

The count of lacking batches is exact, but their days are not known: any batch may be a late file's.

| Option | Verdict |
|---|---|
| 92 counters in the summary, of rows by their day modulo 29, 31 and 32 | It dated every loss in 600 modelled months, and flagged 53 whole days of 43,000 at worst. Not built: it changes the format of steps |
| A note on the card that says how far back the open tally reaches | Not sound. A station can hear of a batch before it hears the card |
| The stays of the summary, which grow when a late file comes | Not sound. Old stays are merged and rounded, and a coarse body lags |
| Every day, whenever anything is lacking | Sound, but `whole=true` would never be answered while batches flow, and rows from before this release would flag all days to come |
| **Ask the craft for its labels, and bound the rest by the summary's dates** | Chosen |

A station first notes what its summaries count, and then asks each craft that it lacks batches of. A label that is fetched afterwards covers them all. It asks at most once for each new batch, and waits half a second.

Each tally also says what its craft's summary had before it: so many positions, of one generation, dated between two days. If the station's tallies fall short of that number, the shortfall lies between those days, or was discarded. That one rule covers batches from before the release, a lost disk and a discard.

**This is the weak point.** On radios a station cannot ask 300 craft for each question, so while batches flow it lists every craft against every day. And a lost disk's last seconds are listed against all of that craft's earlier days, for good. Both are true, and `rows` shows that they are small, but they make `whole=true` useless there.
The best lead is one number in a boot's link: the rows that it dated before its own current day. It would change only with a late batch, and so cost an ordinary step nothing. While it is 0, all that is lacking lies between the last tally and the stream's time.

## Guessed watches

Our first margin gave a guessed watch 15% of further error. That was a wrong answer: three callers that share a lane out read a third, and two callers of one craft read double. A table now has a low and a high reading, as the map has, and `tests/history/test_days.py` holds four such cases. The high reading knows a caller's silences only by the hour.

## The edges of a watch

A raster first had one watched time, which was the seconds times the share of the square. So a square that was watched in part was scaled up as if it had been watched for part of the time. A polygon that ended 60 m beyond a lane made 12 vessels an hour read 36, with a margin of 26 to 62. New York's files did not show that, and an independent trial did.

A raster now also has the seconds for which a square was *touched* at all, and its *reach*, which is the largest share that was watched at once. Each takes a byte, which is 0 away from a rim.

| The traffic seen, over | Verdict |
|---|---|
| The weighted seconds | Right for a moving disc, and several times too high at a standing edge. It is now the high reading |
| The touched seconds | Right at a standing edge. It would halve two sectors that abut, and read low under a moving disc. It is now the low reading |
| **The weighted seconds over the reach, added up to at most the hours watched** | Chosen. A moving disc reaches whole squares, so its figure stays as it was |
| A mask of the parts of each square | Not built. It alone could tell two parts that abut from one part that is watched twice. The latter now reads double, within its margin |

A part is left out where a sensor of the same kind has watched the whole square as long. `tests/history/test_days.py` holds nine kinds of edge, each with the lane at three places in its square.

New York's week, as one file, errs as before: 9.3% at gates and 6.1% in zones. Its margins grew from 41% to 44% and from 24% to 26%, and its archives by 2%. A first version also left out the ways that begin in a neighbour's squares, and erred by 10.6% and 6.8%.

The tables at first dropped the reach. So a gate 60 m beyond a watch, in a square that the watch only touched, read as wholly watched and empty. A table now has the share of each square that was reached, and `watched` is weighed by it: that gate reads 0.23, with the cause `unwatched`. The margin's high edge takes the larger of that share's factor and the high reading's, since both allow for the same water.
A stated edge also had the cause `guessed_watch`, because its two readings differ as a guess's do. The table now says how much of a square's traffic had a guessed watch. The two columns make a table an eighth larger.
A day that nobody watched keeps the margin `[0, 0]`, with `watched` 0 and a note. As for the present, figures cover only the watched part.

A file that begins at midnight also had a watch that reached 35 s into the day before, which then read as watched and empty. A station now leaves out a raster that touches midnight, has no traffic, and watched no square for 90 s.

## Over the radio

The trial put a tally on its craft's card. One of 2.2 kB then cost 30 kB at the busiest place, or 0.85 kbit/s for 300 a day, and our tallies are larger. It estimated 0.1 to 0.2 kbit/s for a route to one station.

So a station floods a call of some 50 bytes for one craft, and the reply follows the flood back, in parts that are acknowledged at each hop. The core gains one message that it does not read. Parts are short, because a long letter to a neighbour holds up a long save to it.
The station spends 25 bytes a second, and a flood counts as 800. So a backlog makes for delay, and never for load.

At first a reply that broke off was lost. On a grid of 49 members, of which four were off at a time, replies of 20 kB then left many craft without one in three turns, since a relay that lands takes the parts that it holds. A call now says how much has come.

`benchmarks/past_air.py` runs this on the production core and the modelled channel, with day-old patrols, and calls far more often than the budget allows.

| Run | Whole replies | At the worst place, if the budget is spent |
|---|---|---|
| 300, a station in the middle; parts repeated after 2.5 s, and a call given up after 40 s | 3 of 5 | 0.89 kbit/s |
| The same, in a corner | 0 of 4 | 4.2 kbit/s, since only the floods were charged |
| 75, in a corner; repeats after 8 s, and late parts taken; a call each 10 s | 4 of 14 | 1.28 kbit/s |
| 300, in a corner; also four parts at once, and each acknowledgement twice | 1 of 6 | 0.88 kbit/s, or 37 kB for six calls |
| 75, as built; in the middle, and in a corner | 4 of 5, and 2 of 3 | 0.63 and 0.70 kbit/s |

We had guessed a second for each hop. A message waits for a frame, and takes several. In the fourth run the parts made about eight hops each, and yet most replies lacked some. We did not find out whether those were late or dropped. After that run, a relay waits when its nearer neighbours fall quiet, the station calls again at once for a reply that broke off, and the craft goes on with that same reply. **Those three were not measured at 300,** so the load there is about 0.9 kbit/s, and the time in which all craft's days arrive is not known. On real craft, a station with only a radio gets the days of craft two hops away.

### A lost call

That test on real craft failed once in CI, and twice in 100 runs here. Logs of every message showed the cause. Both neighbours of the station missed a call, which happens once in a hundred at 10% loss, and the station then waited its full minute, which was chosen for 300 craft.
A flood outlasts losses only where it has many paths. So a member with up to six neighbours now sends a call twice, as it does an acknowledgement. The station waits five seconds for each hop that its fleet can have, and at most the minute. The test is unchanged.

## What was measured

[The manual](../docs/history.md#accuracy-and-cost) has the figures for New York and for a year. Three things went wrong on the way.

- **Fed backwards through the real feeder, zones erred by 8.5%, and their margins held 76%.** Offline they erred by 6.5%. We suspected the learner's merged stays, but every square had its 86,400 s. The cause was [the feeder's own weights](what-a-row-stands-for.md#a-vessel-that-sails-on-unheard), which also made the map read low. With those mended, the same places gave 4.3% and 97%.
- **A cell's margin of a fixed 30% held only 86% of busy cells of 250 m.** It now grows as a cell nears a square's size, and holds 95% at 250 m and at 1 km. It was tuned on those same cells. The margins of gates and zones were tuned on other places of the same week, and no other harbour was tried.
- **A day took 4.5 kB, and not the trial's 2.2.** It has twice the steps to a doubling, and half a kilobyte of label. LZMA in place of zlib made that 3.7 kB. Half the steps would save another 0.4 kB.

A year's answer comes from a table for each day, which takes 0.12 to 0.18 s to make from 300 tallies, and so is kept as a file. A gate or a zone then takes 0.1 s. The whole area by day, and all density by month, miss the second that was asked for. The year's craft were not running, so the asking for labels was not timed at 300.

`tests/history/test_storms.py` puts the recorder, the archive and the station's rules on the real core, in the simulation's storms, with late batches and discards. Each batch sails in a square of its own. In 100 seeds no batch counted twice, none lacked in silence, all stations agreed at the end, and nothing was missing of a craft whose disks had all survived.

## Not done

- A retired craft handed over no tallies, and keepers held none. [That came later](saving-the-tally.md).
- A stated range is taken at its word, though the map cuts it to where its rows end.
- Stations exchange tallies only on direct links.
- Craft that roam made tallies of 42 to 48 kB in the trial. Among 300 they would outgrow the radio's budget sevenfold.
