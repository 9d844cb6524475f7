# What is open on the way to 0.10.0

This is the working list for whoever carries on. [Known issues](../docs/known-issues.md) has the open bugs with their tests, and this page adds the order and the leads. Delete each line as it is done.
Names in code type are testers' scripts, which `tests/reported/open.txt` lists. Ids such as N5 are those of the testers' list of 0.9.0's known bugs. Of that list, only N1 to N4, N15, N16, N24 and N25 are mended, and N54 and N55 in part.

Fresh seeds begin at 270000, for worlds and for storms. Those from 700000 to 700400 are used too.

## First: lost or doubled data

1. **Storm 261387** serves a tally whose batch no craft has counted, after 25 bad disks. Stations admit no such tally. It is untraced. So are storms 171 and 68 of 3dc7ea41, which passed after later changes had redrawn them.
2. **About 1,130 fresh storms with days have run, of the 2,000 that are due,** and 400 with names. None ran on the final commit. Names are not in the checker of `lab/chaos`, and only one of its scenarios has a station.
3. A batch's three disks may be on two machines (N5). Shared AIS counts twice at takeovers, and three times among 300 radios (N6). Neither was begun.
4. A keeper's traceless rollback calls no roll, so its lost tallies are not copied again. Holders in reach could compare digests now and then.
5. `retirement_hits_the_other_copys_craft` needs a craft's nonce in its certificate. A backup of the folder from before any packing can hand out first data twice, if its first command is an offline `pack` or `move`.
6. The feeder still [cuts a pipe into a recording and a live part](one-record-for-each-text.md), where one reader with a verdict for each row is due. It can count a few reports twice: after a power cut, since its repeats are not synced; an undated vessel at rest; and `wrong_clock_resends_autopilots_list`, which is new. A stand-in learns a discarded backlog if neither it nor the feeder has heard.
7. Storm 227183 and the rollback of five craft in six were not traced. Nor were N7 and N12.
8. A command's name counts as on three disks even if they share a machine. A repeated call can count an answer of up to a minute ago, from a disk that has since been lost. Both were read, and not run.

## Keys

- A batch that a craft folds before it hears of a theft counts. Any bundle opens a station's requests, and 0.9.0's backups.
- Under a duty, a caller that offers the commands' protocol in its TLS hello gets their share of the air, with no key. **That is new, and weakens `security.md`'s promise on outsiders.** In 0.9.0 callers got a quarter of the duty. The larger share should begin only after a proof of the key.
- A member with altered code can give a name a count that leaves the roster's version no room. An offset in the signed roster would end that.

## Counts, dates and events

- Not tried: `narrow_channel_reads_a_fraction` and `slanting_gate_invents_passages`, which need a lane's place within its square; `closure_is_never_told` and `one_night_closes_a_route`; `library_cut_by_place_doubles`; `busy_roundabout_is_not_listed`; radars on computers from one image; and a table whose plots share an id for "no track".
- `wrong_clock_at_boot_misdates_rows`: the fleet's time has no votes at a craft's first folds. A backlog that is saved before the clock is set is misdated too. `quiet_watch_takes_the_wall_clock` dates an empty watch at its arrival, before the model can put it after its source's last.
- [A sparse file's high edge](what-was-seen.md#a-miss) is five times its figure. No margin knows that a day came from a rounded draft. A box of 20 degrees finds no watch, since its probes are 5 km apart.
- Two ledgers that fed the same AIS under 0.9.0 now count double on those days. Rows without a watch, in new water and in minutes that are sealed, read as unwatched.
- The model's changes were scored on one seed of 28 of the 32 kinds of world, before their last three fixes. The doubt of false plots was tuned on one test, and leaves files out. [Some true watches still read wrongly](bugs/true-watches-gave-wrong-counts.md).

## The page

None of these has a test. A weekend's boat is spread over the week by the hour. A box marks an open channel as closed. Two forecasts 5 cm apart differ. An empty speed keeps the last lane's.
An hour after a closure still has its traffic. The report's change disagrees with its totals. A stated range beyond a lane's end reads as not watched. Several messages name a wrong cause, and a small window hides the patterns.

## Waits

- Craft that reach each other only through stations never save or hand over, in five cases. `relayed_save_outlives_its_round` and `calls_stay_pending_when_a_station_wins_the_id` lie beside them.
- `backlog_freezes_its_craft`, `watch_misses_a_stream_after_a_lost_disk`, `lost_disk_saves_nothing_on_radio` and `replacement_answers_late_on_radio` were not tried. [Two attempts at copies on slow radios failed](bugs/copies-answer-on-slow-radios.md).
- `radio_page_skips_a_forks_part` still fails after one fix: on radios, a third of a day stays listed as missing after a traceless rollback.
- Storm 700169 had no fresh save in 5 s on radios. Deposits of tallies may delay saves.
- [A spent duty](bugs/a-spent-duty-locked-the-administrator-out.md) makes `retire` take 160 s, and over the script's 170 on a busy machine. Sensors and operators still call all craft at once (N55).
- On a machine with a load of 140, a freshly upgraded craft refused a batch as overloaded, in `admin/test_formats.py`. Whether its first fold has become slower was not measured.
- [Some tests got weaker](reports/reading-of-0.10.0s-tests.md): the storms allow memory for each tally, and do not bound their number. A second reader found that they now wait up to 120 s for days before they check late answers and memory, so both checks should also run before that wait. `stage.py` no longer raises when a station has ended.
- The whole suite last ran at c1e93766, in 25 minutes before the open cases. Two tests failed there, and pass alone since they were mended. `tests/durations.json` lacks the new tests.
- The rolling upgrade with real 0.9.0 is in the suite, but names on radios were not tried in it.

## Speed, and what the fixes cost

Flying for hours is next: the group `large`, whose week-old map takes too long for the suite, and the two sections on reads and radios below. [The fixes' costs](what-0.10.0s-fixes-cost.md) add to them.

- **The busiest real channel has gained 13 kbit/s,** for the 3 that were accepted, and a few batches are now refused. The model gives tallies [4 to 5](saving-the-tally.md), and the gap is untraced. Midnight, when all craft seal at once, roaming craft, and nearly full direct links with real drafts were not measured.
- A past question about the whole area takes twice as long. The feeder's changes were not timed.
- **The source has grown by about 4,900 lines,** where it was not to grow. Format 8's rules of names must stay until format 10, and tallies, stations and the feeder each gained more than they lost.

## Older wrong answers

A lane of 20 vessels among 400 or more unrelated ones may get no piece of its own, and is then [not listed](crowds-and-thin-lanes.md#that-mended-four-of-the-trials-six-worlds). That was 22 of 222 such lanes. The learner is the lead, since the crowd takes its pieces.

[The rest of the list is closed](the-list-is-closed.md). Four of its cases were closed by judgement, and not by the letter: seeds 160164 and 185043 as the tail of a 95% margin, courses under 5 degrees off as a tolerance, and the rest of `match` as a rate.
The proofs leave out a 0.8.0 feeder's `watch.booted`, and batches whose list of boots and partial sum are both gone, which could be counted without their rows.

These fall short, or are untraced:

- The last draw of worlds has [83 of 87 exact](exact-worlds.md), for a target of 80, but three earlier draws gave 78, 81 and 79. `harbour` and `opposed` err about 6% more than in 0.8.0.
- Margins of stated watches equal 0.8.0's at the median. Their mean for all time is 2% wider, and New York's gates have 28.0% for 27.2%.
- `radar` reads 0.80 and 0.89 of its vessels in two worlds. Craft that share a lane out, and state no watch, read half, within the margin.
- Most swept harbours that miss their margins more than once were not traced. [The last one that was](bugs/a-patrols-hours-did-not-add-up.md) had a real cause, so the others deserve a look.
- A young lane can read up to 40% low, within its margin, while its craft is also fed old days. A past day of one even lane can be 6% off, of which rounding explains 4.4.
- On New York as a live source, 1,031 of 25,970 rows wait over 30 s for their check. In 0.8.0 none did.

## Reads

[Benchmarks](../docs/benchmarks.md#direct-links) has the figures.

1. **[Among 1,000 craft](a-thousand-craft.md) both targets are missed by far,** and reads get worse as the fleet runs. A warm fuse takes 0.6 to 0.8 s, and [`_mended`](what-a-fuse-costs.md) is the lead. None of three records of faults passed whole, though none shows a loss or a wrong count.
2. [A slow craft draws the whole fleet](a-crowd-round-a-slow-craft.md) while two fifths of a large fleet are off. The mend's final form ran only in simulation, and its part for added craft has had no second reader. Forty empty disks slow every save for a minute.
3. 300 patrols take 21 cores with forty operators, for 14. [An unread craft](an-unread-craft.md) takes about 55 ms a second, for 35. Its second fold cannot go without a change of format.
4. In its first 30 s a fleet drops up to 2.5% of its queries, and can refuse more batches than 0.8.0 did.
5. A point's p50 is 12 ms, for 10. The largest craft has 250 MB, for 220, and the whole fleet 21 GB, where 0.8.0 had 16.
6. The slowest 1% of batches take 2.1 s to show everywhere among patrols with four operators, and 3 with forty, where 0.8.0 took 1.8.
7. On a fifth of a core a point's p99 is 386 to 451 ms, and the first read takes 6 to 14 s. 10,000 points take 1.1 to 2.7 s, for 0.5.
8. Not run: day-old patrols, an enforced 256 MB, reads on radios, and the first release beside this one.

## Radios

1. [Day-old patrols](three-hundred-real-craft.md#day-old-patrols-beside-080) take 35.5 kbit/s in one world and 45.1 in another, for 45 and then 30. The model gives 58, and the gap is untraced. Headers and names are the largest parts. `--raw-frames` would take off about 5, but is off by default.
2. [The boot's piece](the-bytes-of-a-save.md) is the largest part of a save. Deriving it by subtraction gained 6 kbit/s, and gave wrong answers. [Ordinals for names, and columns for leaps](names-and-headers.md) are not built.
3. [A new fleet](three-hundred-real-craft.md#a-new-fleet-of-patrols-after-the-work-on-radios) takes 60 to 64 kbit/s after its first minute, and 100 in it, which is no proven gain over 0.8.0. Its leaps have 790 bytes, and [a heal in 30 s](passing-leaps-on.md) needs under 300. A day-old heal takes 29 to 31 s.
4. Craft that change sector take 216 kbit/s in simulation, for 70. Keepers without a base would still leave 175, so their bodies must shrink.
5. [A craft that loses its keepers refuses batches](refusals-on-radios.md), three times as many as in 0.8.0 at the benchmark's start. Two patches cut that in the model. There, killing a third of a fleet 15 s after its boot jams the channel with cards, which is untraced and has no test.
6. A new lane among young patrols can take 120 s to be listed. On 64 kbit/s a new feed's first rows [take 7 to 10 s](reports/outside-scripts-on-0.9.0.md#the-adaptations), where one run of 0.8.0 took under 6.
7. Not run: a whole hour, the strait, ten real minutes of partition, and a heal on 300 real craft.

`test_limits.py`'s heal of 50 craft on direct links passes by its seed. Three seeds of six take 34 to 37 s, and one more byte in a save flips it.

## The map's past

Tallies, places, events, the report, `gaps` and the page's dates are built, and [were tried](reports/trial-of-places-and-the-library.md) by others than their authors.

- Ninety days of the whole area by day take 2.6 to 2.8 s, for one second a year. The page has no downloads for dates.
- Fetching over radios is unproven among 300 craft, where a station in a corner got one reply of six. Its load of 0.9 kbit/s is the model's, from before calls were repeated.
- False events, at 0.65 a week for twenty gates, rest on one real week. Seasons, radios and 300 craft were not tried.

## Running a fleet

Stations, rolling upgrades, `install`, `backup`, `restore`, `replace` and operators' keys are built, and [were tried from the manual](reports/trial-of-stations-upgrades-and-reads.md).

- With a sunk craft, a keeper's memory rises by 0.1 MB a day, and does not level off. In [a simulated year](reports/long-runs-on-0.9.0.md#a-year-with-a-sunk-craft), replication alone grew to 7 MB. That a whole craft stays under 200 MB is an estimate.
- An empty station with only a radio needs 109 s among 300 craft, for a target of 30. Stations have not run among patrols.
- The test of upgrades changes every message, but no card, summary or body. Real systemd and the Containerfile are untried.
- The page and the Python client cannot name a pattern. A craft that lacks a processor may blame its disk in a refusal.

## Files and the library

- [Only `--help` meets its target](interfaces-beside-peers.md). After files, a density grid and a gate take over twice as long as in 0.8.0, which is untraced. Ten weeks take 179 times DuckDB's time, for 80, and 3.1 times a week's memory, for 1.5.
- Batches of 2,000 rows are three times as fast, and cut more track off from its pattern. They are a patch.
- A `Map` that is pickled between updates loses accuracy, and rows with a `watch` get only one summary. No real file of Marine Cadastre's Parquet was tried.

## The final check of 0.9.0

[The record of clients](reports/final-check.md), [the outside scripts](reports/outside-scripts-on-0.9.0.md), [the storms](reports/long-runs-on-0.9.0.md) and [the installs](reports/installing-0.9.0.md) each name their commit. They did not all run on one.
The record, the upgrade from 0.8.0, and the 97 scripts on doubles and wrong answers ran on the final source, cf8863ac. The record kept every promise of safety, and showed [three waits](reports/final-check.md#the-last-run) that have no test yet.

## Tests and structure

- **The source has about 81,000 lines** outside `lab`, with the page's files and the kernels, for a limit of 61,000. The kernels are at their limit of 1,500.
- [The three excuses of the simulation](excuses-from-the-truth.md) are narrowed. That for a lost page still accepts any lost page of that craft, though 2,000 storms never used it. The half second of a discard's heir is chosen, and not proved.
- [Three of 2,000 fresh storms fail](reports/long-runs-on-0.9.0.md), each by a slow backlog behind one link. The storms' check of tokens wrongly refuses a 410 for a receipt that names later, lost batches.
- [Seven promises are weaker or new](reports/trial-of-radios-and-saving.md#the-promises-that-got-weaker), and [a later reading](reports/third-reading-of-tests.md) lists more. The largest: while over 15 craft are off, their streams settle after a day, where the interface says ten minutes.
- `test_replies_under_faults.py` runs only the path of large fleets. The feeder knows one refusal by its words, "this feed belongs to".
- Several tests of the feeder send vessels at rest, which is an easier workload. `feeder/test_waiting_reports.py` covers vessels under way.
- No independent trial on real craft covered tides, gaps, berths, sketches, `match`, the fit of a patrol's hours, or the rules of radios that begin at 150 craft.
- Six tests of delivery assert on a map whose batches depend on real timing, and belong on recorded ones: four in `feeder/test_shared_water.py`, and one each in `test_machines.py` and `test_restores.py`.
- The suite has not passed three times running. Each run beside other work, at a load over 100, has shown one more test that depends on timing.
- Not begun: effects as one value, the split of `model/publish/` and `members/`, aiohttp's public server, the field's words, and moving the specifications of `details/` into the manual. "Piece" has three meanings in the code, and "ledger" two.
- Four open bugs need hundreds of craft, and so have a benchmark in place of a failing test.
