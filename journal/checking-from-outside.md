# Checking chained boots from outside

The scenario of patrols, in the last section, is only [a patch](patches/clients-among-patrols.patch).

The simulation says that no batch is lost or doubled. Two checks ask real craft the same, and neither was written with the replication.

## The main job runs the guide

An earlier trial laid a fleet out "as the guide says", in Python. That cannot find a wrong guide. `benchmarks/deployed/week.py` reads
the shell blocks out of `docs/deployment.md` and runs them: it builds wheels, installs them without an index, and starts five craft
on machines made of namespaces and overlays. Writing it showed that the guide had no commands to feed a file, back up or restore,
and that the page on sensors copied the feed's unit from the wrong folder.

Real systemd was not tried, since it would manage the host's control groups. A stand-in applies a unit's command, user, folders,
read-only system, address families and system calls. It leaves out the rules on devices and on order. A kill is SIGKILL, so nothing here tests `fsync`.

Each run kills `feed` once and every craft at once, loses a disk, and then restores four craft from early copies and one from nothing.
The file has 163,756 usable rows, counted without wakemap. After every stage, each craft counted exactly those, and gave the same patterns and the same answers at 1,600 points.

| Run | Kills of craft | Rows in the copies | Patterns, vessels when first fed | After the restore, fed again |
|---|---|---|---|---|
| 1 | 37 | 55,999 | 32, 11.65 | 38, 12.01 |
| 2 | 36 | 50,678 | 32, 12.00 | 34, 12.00 |
| 3 | 39 | 66,637 | 28, 11.52 | 32, 11.62 |
| 4 | Not printed | 59,074 | 32, 12.04 | Failed: `totals` differed |
| 5 | 36 | 55,597 | 31, 11.62 | 30, 11.99 |
| 6 | 32 | 56,633 | 34, 11.95 | 30, 12.00 |
| 7, with `totals` in one order | 31 | 60,701 | 31, 11.64 | 34, 12.06 |

So craft agree with each other, but the list of patterns depends on the faults: the same rows gave 28 to 38. The first three runs
suggested that restores split patterns, and the later ones did not bear that out.

In run 4, craft with one digest and the same map gave different `totals`, and the run ended there. The values were not kept. Each craft added its
bodies in the order of their arrival, which can change the last digits, so that is the likely cause. They are now added in one order, and the check prints what differs.

A wrong guess: the first count took a row with speed 0 and no course as usable. `feed` skips those 5,366 rows, and says so.

## Scripts that passed for nothing

All 63 outside scripts of the groups `saved`, `stuck` and `answers` passed at first, and eight of them had missed their aim.
The testers have since taken those changes into their scripts.

| Scripts | Why they said nothing | Now |
|---|---|---|
| Six of discarding | The command refused, and they ignored its status. They asked only that good rows stay, or do not double | Five demand the refusal, then `--late` and its warning; one is really cut short. Counts are exact at every craft, and the map has 97% to 100% of the rows saved after the craft heard |
| Two of odd and large calls | Their calls are gone, and 404 passed | They use the calls that replaced those |
| Three of `pending` | `absent` and `unknown` would have passed | Only `saved` does |
| The restore of mixed ages, and the retirement that is cut short | One let the newer copy be dropped; the other had no upper bound | Both bounds hold |

The older fault scripts read three keepers out of a feed's id. They now ask the craft for its two. Where one keeper had to stay up, one still does.

One of them fails. Rows of shared AIS may now count twice, so `ais_restart_doubles.py` holds `vessels` to its old bound of 3 s in 70, or 4.3%.
On a steady lane of 20 vessels that two feeds hear, `vessels` is 20% too high after 70 s, and 6% after seven minutes. The script's restarts
were blamed first, wrongly: without them it is 18% and 9%. That is open.

## Quicker tests

| Change | Before | After |
|---|---|---|
| A test's cases are dealt out by twenty, and not kept with their file | CI's tests took 1,623 s on 12 workers, though they sum to 924 s for each: 510 storms began last, and ran for 790 s on one | Not yet measured; 924 s is the floor |
| 81 tests of over 2.5 s a case are `long` | `make test` took 691 s on two cores | 510 s |

Each is one run, in a fresh clone on a busy machine. The first install adds 94 s. The two cores were three quarters busy, so a third worker has little to gain, and was not tried.

Without plots, NetCDF and the shoreline, a craft installs 367 MB, and they would add 286. `contourpy` stays, since the demo needs it and it is small.

## Trying to break the new catching up, and the files

A tester who wrote none of the code recorded every call and read while real craft failed, and held the record against the promises:
a call counts once, a saved batch is never lost, an invalid one never counts, counts add up, reads hold their craft's batches and their
tokens and never go back, and all craft end with one digest and one list of patterns. The radios collided and lost a further 10%.
Fleets had 4 to 12 craft, on a very busy machine. Most scenarios ran once, and maps were compared after `settle`.

| At 300 kbit/s | Broken promises |
|---|---|
| An empty and an old disk, whose tutor changes or is itself behind; a craft that was off from the start; a power cut during a heal; lines, one-way links and a ferry | None |
| Three feeds of one craft with up to 48 calls in flight, killed in mid-save; power cuts that drop unsynced writes | None |
| Two histories while their craft and one keeper stay off; two running copies; restores of mixed ages | None |
| A hand-over whose heir loses its disk halfway; retirements in a partition | None |
| An upgrade from 0.6.0, its rollback, and an old backup after it; an old ledger with the same, a grown and an overlapping file | None |

Two alarms were false. A restored craft refused reads while another was off for good, as the promises say, and `retire` ended that.
And a craft of 0.6.0 logged a traceback for a frame of this release, and went on. An upgrade took a lane from 32 vessels to 30.8, which was not looked into.

**A retirement is slow on slow radios.** At 64 kbit/s a line of nine, with a retirement and two bad disks, agreed after 29, 36, 95 and 103 s.
Overload was the first guess, and wrong: without the retirement it agreed at once, and a retirement alone took 55 and 72 s along seven craft.
The likely cause is that a page of the roster fills over half a beat, so a hidden neighbour's frame mostly spoils it, and it goes again only after 9 s.
`tests/independent/test_slow_key_change.py` runs only the keys on the channel, with eight members in a line. Of 11 seeds:

| kbit/s | 64 | 64, no added loss | 150 | 300 |
|---|---|---|---|---|
| Median and worst seconds until all have the key | 67, 159 | 85, 147 | 46, 67 | 9, 27 |

**Thinned and short files gave wrong counts.** Earlier tests had hours of scans, where a file's first interval weighs nothing.
Full files were right when they overlapped in time, filled a hole, or were split by vessel. These are of one lane of 32 vessels:

| Files | Found | Once the first rows' time was watched |
|---|---|---|
| Each vessel's first report in six minutes | 372 | 32 |
| Five minutes each, with a scan a minute | 40 | 32 |
| One scan each | 23,638 | 32 |
| Five minutes each, with one report of each vessel at its own time | Not tried | **0.1** |
| The same, of one minute each | Not tried | **14** |
| One that grows by a scan every five minutes, four times | Not tried | **24** |
| An hour with a scan every ten minutes, and its gate of 36 an hour | 38, 45 | 32, **0** |
| The guide's week, of 7.7 vessels, cut to first reports in ten minutes | 17.6 | **11.9** |

A file now also takes its interval from the rows saved just before. Four files of five minutes then give 22 to 25, since the first still weighs nothing,
but four of one minute give 8. The gate of 0 comes from the test's even lane, whose rows lie on the same 32 spots in each scan. With scans every 617 s it gives 36.

The guide's Python ran as written. In Chromium the map found "nothing odd" in water that was never watched, and now says that it cannot judge.
It also found nothing odd at 100 knots in a lane where 40 was too fast, which was not tried again.
A wrong guess: the straight track that the map invents would make vessels odd after a bend. Such tracks from 600 ordinary reports gave two odd ones.

## Moving craft, on the code of 0.7.0

**The check of 300 moving craft has not been run,** on either kind of link. Its scenario was only rehearsed, with twelve craft on commit 458744e1.

In `tests/independent/patrols.py`, the radios follow the `patrol` world each second, and craft dock and take off between faults. A tenth are killed,
the fleet is cut in two and healed, and then all are killed at once. That stands for a power cut, but unsynced writes survive it.
While agreement is timed, radios that are out of reach are drawn together. Batches carry no `watch`, and the fleet is new.

```sh
cd tests
python -m independent run patrols OUT --craft 12 --world patrol --ais 0 --seconds 16 --calm-s 2
```

`--radio --kbit 300` gives the colliding channel, with 5 km of range and 10% loss. Each column is one run of seed 1, on a busy machine.

| | Direct links | Channel |
|---|---|---|
| Batches saved, and left in doubt | 261, 0 | 261, 0 |
| Reads checked | 1,624 | 1,237 |
| Lost, doubled or miscounted batches; reads that went backwards or lacked their craft's own | None | None |
| Last disagreement after the heal, the power cut and the last batch | 6.4, 8.1 and 7.2 s | 1.1, 2.8 and 0.1 s |
| Replies that differ from another of the same digest | None | **864** |

All 864 differ only in the status's `on_air`, which is the answering craft's own time on the air. The manual does not name that field,
and the checker does not list it among those of the answering craft, so the run on the channel fails. The checker was left as it is.
No batch was refused, so these runs say nothing of overload. For the full check, give `--craft 300` and leave out `--seconds` and `--calm-s`.

Also not tried from outside on this code: the guide, hand-overs with crashing heirs, `--duty`, changes of key, long absences, sparse or cropped files, and wrong clocks.
