# What is open before 0.9.0

This is the working list for whoever carries on. [Known issues](../docs/known-issues.md) has the open bugs with their tests, and this page adds the order and the leads. Delete each line as it is done.

Fresh seeds begin at 188000 for worlds, and at 240000 for storms.

## Losses and wrong answers

None is known. [The list is closed](the-list-is-closed.md). Four of its cases were closed by judgement, and not by the letter: seeds 160164 and 185043 as the tail of a 95% margin, courses under 5 degrees off as a tolerance, and the rest of `match` as a rate.
The proofs leave out a 0.8.0 feeder's `watch.booted`, and batches whose list of boots and partial sum are both gone, which could be counted without their rows.
Of thirty swept harbours that missed their margins more than once, 28 are untraced. `radar` reads 0.88 of its vessels in two worlds.

These fall short of their targets:

- Margins of stated watches are about as in 0.8.0, but New York's gates are not: 28.0% for 27.2%, and 41% when it is fed as a file. Near berths they reach 89%.
- Craft that share a lane out, and state no watch, still read half, within the margin.
- [The last draw](exact-worlds.md#a-fourth-draw) has 83 of 87 exact worlds, for a target of 80, but the three before it gave 78, 81 and 79. One earlier world of the kind `rare` is worse than in 0.8.0, and is untraced.
- The sweeps and most of [the bug scripts](reports/outside-scripts-on-0.9.0.md) ran before the last changes.
- On New York as a live source, 1,031 of 25,970 rows wait over 30 s for their check. In 0.8.0 none did.

## Reads

[The two commands](where-the-time-goes.md#the-two-commands-after-the-work-on-reads) drop nothing. [Forty operators](own-reviews-wait-for-their-map.md#among-300-real-craft) were timed once, before the last changes. The one quiet run dropped no warm query, and the two on a busy host 2 and 20%.

1. The fleet takes 21 cores with forty operators, for 14. [An unread craft](an-unread-craft.md) takes about 55 ms a second, for 35. Its second fold, for the boot's piece, is the best lead.
2. A point's p50 is 14 ms, for 10. [A fuse](what-a-fuse-costs.md) still samples a whole stream for one changed stay.
3. In its first 30 s a fleet drops 5% of its queries, and refuses more batches than 0.8.0 did.
4. The slowest 1% of batches take about 3 s to show everywhere among patrols, where 0.8.0 took 1.8.
5. The largest craft had 359 MB, for 220, which is untraced. [Smaller trials](what-a-read-costs.md#fewer-copies-of-the-cells) reach 223 to 243, with an open page or with large reads.
6. On a fifth of a core a point's p99 is 386 to 451 ms, and the first read takes 6 to 14 s. 10,000 points take 1.1 s among 300 real patrols, and 2.7 among standing craft, for 0.5.
7. Not run: day-old patrols, killed craft, an enforced 256 MB, reads on radios, and the first release beside this one.

## Radios

The targets are not met. [Benchmarks](../docs/benchmarks.md#radios) has the figures.

1. [Day-old patrols](three-hundred-real-craft.md#day-old-patrols-once) took 45.1 kbit/s in one run of 300 real craft, for 45, and refused 103 batches. 0.8.0 has not run beside that. The model gives 58, and the gap is untraced. `--raw-frames` would take off about 5, but is off by default.
2. [The boot's piece](the-bytes-of-a-save.md) is the largest part of a save. Deriving it by subtraction gained 6 kbit/s, and gave wrong answers. [Ordinals for names, and columns for leaps](names-and-headers.md) are not built.
3. [A new fleet on real craft](three-hundred-real-craft.md#a-new-fleet-of-patrols-after-the-work-on-radios) takes 60 to 64 kbit/s after its first minute, and 100 in it, which is no proven gain over 0.8.0. Its load is detail, and wholes for craft that take off. Its leaps have 790 bytes, and [a heal in 30 s](passing-leaps-on.md) needs under 300. A day-old heal takes 29 to 31 s.
4. Craft that change sector take 216 kbit/s in simulation, for 70. Keepers without a base would still leave 175, so their bodies must shrink.
5. [A craft that loses its keepers refuses batches](refusals-on-radios.md), and two patches cut that in the model. There, killing a third of a fleet 15 s after its boot jams the channel with cards, which is untraced. A new lane among young patrols can take 120 s to be listed.
6. Not run: a whole hour, the strait, ten real minutes of partition, and a heal on 300 real craft.

`test_limits.py`'s heal of 50 craft on direct links passes by its seed. Three seeds of six take 34 to 37 s, and one more byte in a save flips it.
Storm 226168 needed 31 s, for 30, to save repeats through one relay.

## The map's past

[Daily tallies](daily-tallies.md) are built, and [were tried from the manual](reports/trial-of-the-past-and-reads.md).

- Not begun: named places, the log of events and its alerts, `report`, the page's dates, and `gaps`. `Gathering.ask` gives a place's days.
- `missing` says too much. On radios it lists every day while batches flow, and a lost disk marks all of that craft's earlier days for good.
- Fetching over radios is unproven among 300 craft, where a station in a corner got one reply of six. The last mends ran only among 75.
- A year of the whole area by day takes 1.3 to 1.5 s, and its density by month up to 3 s. A retired craft hands over no tallies.
- The mend of edges widened the margins of clean files, and a patrol's tally was not measured after it.

## Running a fleet

Stations, rolling upgrades, `install`, `backup`, `restore`, `replace` and operators' keys are built, and [were tried from the manual](reports/trial-of-stations-upgrades-and-reads.md).

- With a sunk craft, a keeper's memory rises by 0.1 MB a day, and does not level off. In [a simulated year](reports/long-runs-on-0.9.0.md#a-year-with-a-sunk-craft), replication alone grew to 7 MB.
- An empty station with only a radio needs 109 s among 300 craft, for a target of 30. Stations have not run among patrols.
- The test of upgrades changes every message, but no card, summary or body. Real systemd and the Containerfile are untried.
- The page and the Python client cannot name a pattern.
- Not begun: the final check.

## Tests and structure

- **The source has about 73,200 lines** outside `lab`, with the page's files and the kernels, for a limit of 61,000. Since c1838d8c, 7,400 lines were added and 1,600 deleted. The past is 2,900 of them. The kernels are at their limit of 1,500.
- [The three excuses of the simulation](excuses-from-the-truth.md) are narrowed. That for a lost page still accepts any lost page of that craft, and the half second of a discard's heir is chosen, and not proved.
- [Three of 2,000 fresh storms fail](reports/long-runs-on-0.9.0.md), each by a slow backlog behind one link. The storms' check of tokens wrongly refuses a 410 for a receipt that names later, lost batches.
- [Seven promises are weaker or new](reports/trial-of-radios-and-saving.md#the-promises-that-got-weaker). The largest: while over 15 craft are off, their streams settle after a day, where the interface says ten minutes.
  A craft with a bad disk on a new machine still saves nothing until it knows of all discards, and a craft that is being read may still trail by 10 s.
- `test_replies_under_faults.py` now runs only the path of large fleets. The feeder knows one refusal by its words, "this feed belongs to".
- Several tests of the feeder now send vessels at rest, which is an easier workload. `feeder/test_waiting_reports.py` covers vessels under way.
- No independent trial on real craft covered the model's changes (tides, gaps, berths, margins, sketches and `match`), or the rules of radios that begin at 150 craft.
- No test patches a private constant. Some still replace private functions, and the mutants do so on purpose.
- Tests of delivery were searched for assertions on the learned map. Six remain whose batches depend on real timing, and belong on recorded ones: four in `feeder/test_shared_water.py`, and one each in `test_machines.py` and `test_restores.py`.
- The suite has not passed three times running. `long-partition` failed once at a load of 160, when a sensor was still saving its backlog 27 s after the heal.
- Not begun: effects as one value, the split of `model/publish/` and `members/`, aiohttp's public server, the field's words, and moving the specifications of `details/` into the manual. "Piece" has three meanings in the code, and "ledger" two.
- Two open bugs need 300 craft, and so have a benchmark in place of a failing test: dropped queries, and the day-old heal.
- Most of the radios' figures in `docs/benchmarks.md` are still 0.8.0's. The README's two commands have not run on two cores.
