# Checking chained boots from outside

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
`patches/adapted-bug-scripts.patch` has the changes.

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
