# What is open at 0.9.0

This is the working list for whoever carries on. [Known issues](../docs/known-issues.md) has the open bugs with their tests, and this page adds the order and the leads. Delete each line as it is done.

Fresh seeds begin at 190000 for worlds, and at 243000 for storms.

## Losses and wrong answers

No loss is known. **One wrong answer is open:** a lane of 20 vessels among 400 or more unrelated ones may get no piece of its own, and is then [not listed](crowds-and-thin-lanes.md#that-mended-four-of-the-trials-six-worlds). That was 22 of 222 such lanes. The learner is the lead, since the crowd takes its pieces.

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

- A year of the whole area by day takes 1.3 to 1.5 s, and its density by month up to 3 s, for one second.
- Fetching over radios is unproven among 300 craft, where a station in a corner got one reply of six. Its load of 0.9 kbit/s is the model's, from before calls were repeated.
- `missing` says too much. On radios it lists every day while batches flow, and a lost disk marks all of that craft's earlier days for good. A retired craft hands over no tallies.
- False events, at 0.65 a week for twenty gates, rest on one real week. Seasons, radios and 300 craft were not tried.
- `_showing` in `node/past/gathering.py` asks all craft for labels at once, and a station with places does so whenever it looks for events. A starved one then logs errors of TLS.
- Places are one value, so one of two concurrent saves is lost. The page has no downloads for dates.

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

## The final check

[The record of clients](reports/final-check.md), [the outside scripts](reports/outside-scripts-on-0.9.0.md), [the storms](reports/long-runs-on-0.9.0.md) and [the installs](reports/installing-0.9.0.md) each name their commit. They did not all run on one.
The record, the upgrade from 0.8.0, and the 97 scripts on doubles and wrong answers ran on the final source, cf8863ac. The record kept every promise of safety, and showed [three waits](reports/final-check.md#the-last-run) that have no test yet.
The benchmarks still have rows that say "not measured", and `docs/accuracy.md` marks some figures as older. 0.9.0 has not been recorded in `tests/released`.

## Tests and structure

- **The source has about 76,000 lines** outside `lab`, with the page's files and the kernels, for a limit of 61,000. Since 33d21218, about 3,100 lines were added and 450 deleted. The kernels are at their limit of 1,500.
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
