# Checking the promises on real processes

## The problem

The simulation covers the replication core, but not sockets, SQLite, HTTP, the model's counts or the
client. A check at the end alone, as the oracle makes, also misses a count that is wrong for a
moment, or a read that goes backwards. So `wakemap chaos` records every attempt and reply, and a
checker that reads only the record judges it. It was written from the API's contract, after the
product and apart from it.

## Choices

- **Check every read's count, not only the last.** A `saved` reply names its place in a stream, so a
  prefix sum gives the exact count for any version vector. A record of 13,000 batches and 16,000
  reads from 300 craft is judged in seconds.
- **Uneven batches.** With 200 rows in each, one lost and one doubled batch would cancel.
- **A repeated call is told its feed's latest `n`,** not its own. The checker takes the least that a
  call was told. Trusting each reply would report two batches at one place.
- **Reads without a token, at 50 a second while a craft starts.** A token would tell a craft that
  its disk is old, and so hide the very fault under test.
- **Scenarios wait for progress, not for the clock.** A cut is held until both sides have saved, for
  at most 60 s. So a busy machine makes figures worse, but fails no test.
- **strace for slow and failing `fsync`,** since it attaches to a running craft and needs no code in
  it. tmpfs gives a real `ENOSPC`. libfaketime steps one process's wall clock, and the scenario
  reads the craft's `Date` header to see that it did.
- **Not built: dropping unsynced writes on one machine.** It needs a block device, which no
  namespace makes private. The simulation drops them, and `--fleet` checks real power cuts.

## Does it catch anything?

The first pass found no broken safety promise, which is also what a blind checker would say. So five
bugs were planted in copies of the product, each run once on 7 craft:

| Planted bug | Scenario | Caught as |
|---|---|---|
| Tokens are ignored | geographic | never backwards, after 1.6 s |
| Reads are answered while catching up | old-disk | own batches |
| A repeated call is folded again | resend | saved once, exact counts |
| A feed's last batch is called `absent` after a restart | resend | saved once |
| A save waits for no keeper | lost-origin | never lost |

## What failed

- **lost-origin left two batches `pending` for ever.** Their streams' keepers were (1, 2, 4) and
  (2, 4, 5), and craft 2 and 4 were the ones lost for good. The checker had demanded that every
  batch settle, which the protocol promises only once the dead are retired. This was the test's
  mistake. The scenario still shows the saved batch to survive with nobody retired; it then retires
  the two, and demands that the rest settle. The limit is stated in `docs/promises.md`.
- **Craft "ended of their own accord" in mix seeds 7 and 11,** with nothing in their logs. All were
  frozen by the scenario at one moment, when the shell that had started the runs exited. A stopped
  `sleep` died of SIGHUP in the same way. Start long runs in the background with `setsid`.
- **The version vector kept growing under restarts.** With 3 of 30 craft down at a time, there were
  30, 37, 45, 46, 51 and 56 streams after 0, 100, 300, 500, 800 and 1,002 restarts. The guess was that
  restarted craft made them. But 23 of the 26 were made by craft that stayed up, 1.3 to 2.1 s into a
  round, as when two of their keepers are down. Keepers disjoint from a craft's earlier ones might
  end the growth sooner; that was not tried. One at a time, 200 restarts of 10 craft made no stream.
- **Disk use seemed to grow by 70 to 85%** in runs of 10 to 30 restarts. It stops near 1.1 MB, the
  size at which SQLite reuses its write-ahead log, and grew by 1.3% in the second half of the long
  run.
- **Ten times the load refused nothing at 10 or 30 craft,** so it tested no refusal. flood, with 48
  sensors on one craft, drew 2,536 refusals. Likewise no scenario drew `unknown` until many-feeds,
  which drew 390.
- **At 300 craft, refusals ended 43 s after the tenfold load,** on a machine with a load average of
  90 to 250 on 32 cores. The fleet saved about 500 batches a second throughout, the sensors
  submitted late, and each then sent its queue of up to 64 batches at full speed. So the overload
  lasted longer than the scenario's mark says. There were 822 refusals, counts stayed exact, and
  memory grew by 1.4%.
- **Timings on a shared machine mislead.** At 300 craft, the first answer after a restart took 3.2 s
  beside other work and 2.0 to 2.2 s on a quiet machine; saving after a cut took 3.1 s and 2.4 to
  2.5 s (0b6b6eb).

## The final check

Twelve runs at 300 craft and full load (`--world fields`), one at a time on 32 shared cores, each
with a new seed and none repeated for its verdict. No promise was broken in 200,867 batches and
152,704 reads, and no timing missed its target. Times are the worst craft's, in seconds. The load
average includes the run's own.

| Commit | Scenario, seed | Batches | Load average | Saves after a cut | Answers after a fault | Caught up after a heal | Identical once quiet |
|---|---|---|---|---|---|---|---|
| bd86d1f | mix for 120 s, 401 | 41,931 | 34 to 131 | | 11.3 | 2.2 | 1.4 |
| | tour, 402 | 12,452 | 37 to 87 | 2.0 | 3.0 | 2.6 | 1.1 |
| | power-cut, 403 | 14,655 | 35 to 106 | | 10.1 | | 1.0 |
| | lost-origin, 404 | 2,333 | 49 to 91 | | 1.5 | 1.4 | 1.0 |
| | bad-disks-in-partition, 405 | 6,254 | 39 to 54 | 2.0 | 1.5 | 2.4 | 1.2 |
| | bridged, 406 | 4,945 | 36 to 53 | 2.0 | 1.3 | 2.5 | 1.2 |
| | islands, 407 | 4,706 | 34 to 59 | 2.2 | 1.1 | 2.1 | 1.1 |
| | twins, 408 | 5,005 | 22 to 54 | | 1.2 | | 1.1 |
| a5b6d24 | long-partition for 60 s, 409 | 20,125 | 10 to 33 | 2.0 | 0.7 | 2.1 | 3.3 from the heal |
| | tour, 410 | 12,466 | 10 to 20 | 2.2 | 3.0 | 2.9 | 1.1 |
| | overload, 411 | 55,618 | 14 to 67 | | 1.3 | | 1.1 |
| 68072d7 | mix for 60 s, 412 | 20,377 | 22 to 52 | | 2.1 | 1.3 | 1.1 |

The other scenarios were not run here. overload drew no refusal, so it shows only that counts stay
exact at ten times the load. Catching up in tour took 1.6 to 2.1 s before pulls were made rarer
(008e63d); that is the likely cause of the rise, but it was not isolated.

- **The checker had a gap.** It counted the 30 s from the end of the run, which in long-partition
  comes only once the craft have caught up. A doctored record that agreed 45.5 s after the heal
  passed. Since c056573 it fails.
- **Retiring in lost-origin keeps safety as strict, and asks less of progress.** Every craft must
  still have the batch before anyone is retired: in run 404, all 298 did. But pending batches need
  settle, and digests agree, only afterwards. Two batches did settle only then.
- **Compiling mutants inside a class (5875070) is as strict.** All 36 scenarios pass with an edit
  that changes nothing, and fail with the real one, on a violation or an assertion of their own.
- **mix did not need its excuse** for the craft with an old disk: record 401 passes without it.
- **New York, 12 craft (bd86d1f).** `wakemap feed` saved the week's 163,756 usable rows in 4.1 s, at
  a load average of 145. All 12 craft gave the same velocities at two points of the East River, with
  both directions. At -73.988,40.707, 47% go 259° and 45% go 077°; of the file's 292 moving rows
  within 120 m, 54% go west and 46% east. At -73.9675,40.735, about 57% go north and 39% south,
  against 60% and 39%. At -73.962,40.748, with only 7 such rows, one south-westward pattern has 69%
  and the other direction 8%, where the rows within 250 m give it 33%.

## A second recorder, after the rewrite for speed

Gossip, the fuse, the replies and the watch were rewritten after 0.1.0 (411d302). `wakemap chaos` has
no raw watcher, no MessagePack and no second release. So a throwaway recorder and checker, sharing no
code with it, were written from the API's contract. They are not in the repository.

**Method.** Plain HTTP, in a network namespace, with its own traffic of seven crossing flows. Each
craft has a sensor with uneven batches, repeated calls and invalid ones. Up to 20 operators read with
tokens, 12 of them always at one craft, and a visitor reads without. Six watchers parse the chunks
themselves; one reads slowly, and one stalls for 45 s. Half of the saves and operators' reads use MessagePack. The
*mix* draws kills, pauses, partitions, 20% loss, an old disk, two lost disks, and a lost disk inside a
partition. After every fourth fault the sensors stop, and craft that were read all along are compared
with others. At the end all craft are compared, and single points with the same among 10,000.

It checks the safety promises about counts, reads and events, convergence and the form of refusals;
also that each watcher's events add up to the last version, and that every covariance is positive
definite. It caught all of 14 doctored records, each by the right rule.

| Commit | Run, seed | Craft | Result |
|---|---|---|---|
| a68eba8 | Rolling upgrade from 0.1.0, 4 | 9 | **Broken**: no convergence. Answers differ between releases |
| | Mix, 1; stalled watchers, 5 | 12 | Kept |
| | Two adds inside a partition, then a lost disk, 2 | 6 | Kept |
| | All three craft sunk and replaced in turn, 3 and 6 | 3 | 3 stopped at the last `add`, which needed `--api`; 6, with it, kept |
| 2fb18c4 | Mix, 7 | 30 | Kept |
| 1c9e40e | Rolling upgrade, 4 | 9 | Kept, but for answers between releases |
| | Stalled watchers at 50 batches a second, 8 | 6 | Kept. Events were merged over up to 2,536 batches |
| b451478 | Rolling upgrade, 9; adds, 10; sunk craft, 11 | 9; 6; 3 | Kept, but for answers between releases |
| b48edfe | Mix, 600 and 601 (76,472 batches) | 300 | Kept |
| | Rolling upgrade, 20 at a time, 602 | 300 | Kept, but for answers between releases |
| 531ca84 | Mix, 614 (27,367 batches) | 300 | Kept |

- **Old and new craft could not gossip.** The first upgraded craft answered nothing for 90 s, until a
  second was upgraded. A vector's tag is a checksum of the encoded pull, which had gained an optional
  field, and msgspec writes such a field of an array even with `omit_defaults`. The test of
  compatibility passed, since today's code computed the tag at both ends. 956f0c5 fixed it, and pins
  the bytes and the tag of 0.1.0.
- **Two releases give different posteriors for one digest,** since the model changed. The promise now
  says "between craft of one release". Within one, every answer compared was equal to the last digit.
- **Saving after a cut took 3.5, 4.3 and 5.4 s** in runs 600 and 601, against a target of 3 s. They had
  16 shared cores, and ended at load averages of 66 and 94. No cut in run 614 took over 3 s.
- **The first test of stalled watchers proved little.** At one batch a second, 45 s of events fit in
  the buffers. Run 8 shows by its merged events that writing did pause.
- **Odd but valid batches** (times of 1e300 or running backwards, one spot, tracks that come and go)
  broke nothing in 132,000 folds with frequent resumes, on 2fb18c4. A fuser with a past always matched
  a fresh one.
- **No test of 0.1.0 was removed or loosened,** and `wakemap chaos` is unchanged. The benchmark is
  easier in two ways: it makes its traffic before the start, and above 28 craft a core it pins
  processes to cores. Its memory after the check is not comparable with 0.1.0's, since an unread map is now
  dropped after 20 s, not 60.

### The scenarios

All 36 kept their promises on 20 craft (1c9e40e, seed 11). One figure touched its limit: the version
vector grew from 20 to 22 streams in the second half of restarts.

Then 38 runs at 300 craft (`--world fields`), one at a time, each with a new seed and none repeated
for its verdict. No promise was broken in 353,241 batches and 388,561 reads. Times are the worst
craft's, in seconds. The load average is the whole machine's, whose other work shared these cores.

| Commit | Scenario, seed | Cores | Batches | Load average | Saves after a cut | Answers after a fault | Caught up after a heal | Identical once quiet |
|---|---|---|---|---|---|---|---|---|
| b48edfe | tour, 603 | 22 | 12,022 | 46 to 206 | 2.2 | 2.9 | 1.8 | 1.1 |
| | tour, 604 | 22 | 11,776 | 152 to 218 | 2.2 | 2.7 | 1.6 | 1.1 |
| | mix for 90 s, 605 | 22 | 29,583 | 181 to 594 | | 4.8 | 1.4 | 1.1 |
| | power-cut, 606 | 16 | 13,097 | 168 to 346 | | 11.6 | | 2.0 |
| | restarts-in-partition, 607 | 16 | 7,508 | 86 to 168 | 2.2 | 11.5 | 4.8 | 1.1 |
| | add, 608 | 16 | 3,064 | 118 to 257 | | 1.5 | | 0.9 |
| | retire, 609 | 16 | 6,800 | 239 to 298 | | 0.9 | | 0.9 |
| | one-way, 610 | 16 | 6,306 | 161 to 239 | 2.2 | 0.7 | 2.8 | 1.2 |
| | flapping, 611 | 16 | 8,746 | 182 to 259 | | 0.8 | 1.1 | 1.1 |
| | random-sides, 612 | 16 | 7,290 | 185 to 259 | 2.9 | 0.6 | 3.5 | 1.2 |
| | lossy, 613 | 16 | 4,963 | 210 to 308 | | 3.4 | 1.9 | 1.1 |
| 531ca84 | overload, 615 | 16 | 51,572 | 221 to 280 | | 1.0 | | 0.9 |
| | flood, 616 | 16 | 8,552 | 151 to 249 | | 0.6 | | 1.0 |
| | pause, 617 | 16 | 5,109 | 82 to 151 | | 0.8 | | 1.0 |
| | crash-loop, 618 | 16 | 7,554 | 57 to 89 | | 0.8 | | 1.2 |
| | disks-in-turn, 619 | 16 | 9,454 | 45 to 89 | | 17.1 | | 2.0 |
| | bad-disks-in-power-cut, 620 | 16 | 8,178 | 51 to 87 | | 17.8 | | 2.1 |
| | empty-disk, 621 | 16 | 3,686 | 40 to 59 | | 2.6 | | 0.9 |
| | tour, 622 | 22 | 12,044 | 22 to 45 | 2.2 | 2.7 | 2.1 | 1.1 |
| | tour, 623 | 22 | 11,896 | 19 to 37 | 2.2 | 2.8 | 1.6 | 1.0 |
| | power-cut, 624 | 22 | 12,011 | 17 to 73 | | 9.9 | | 1.2 |
| | long-partition for 100 s, 625 | 22 | 32,348 | 11 to 56 | 2.2 | 0.9 | 1.3 | 0.8 |
| | parted-twins, 626 | 22 | 6,246 | 10 to 25 | | 1.8 | | 1.1 |
| | new-address, 627 | 22 | 2,467 | 16 to 23 | | 1.6 | 1.1 | 1.0 |
| | hidden-old-disk, 628 | 22 | 5,629 | 13 to 17 | 2.3 | 1.0 | 1.6 | 0.8 |
| | empty-disk, 629 | 22 | 3,807 | 11 to 35 | | 2.7 | | 1.0 |
| | corrupt-store, 630 | 22 | 5,803 | 20 to 32 | | 2.6 | | 1.0 |
| | full-disk, 631 | 22 | 7,230 | 11 to 20 | | 1.5 | | 1.0 |
| | slow-disk, 632 | 22 | 5,717 | 10 to 11 | | 1.5 | | 1.3 |
| | clock-steps, 633 | 22 | 4,538 | 10 to 11 | | 1.5 | | 1.1 |
| | resend, 634 | 22 | 4,628 | 9 to 29 | | 1.4 | | 0.7 |
| | many-feeds, 635 | 22 | 6,406 | 14 to 27 | | 1.5 | | 1.0 |
| | 120 restarts, 636 | 22 | 4,013 | 12 to 32 | | 2.7 | | 1.2 |
| | bridged, 637 | 22 | 4,838 | 17 to 29 | 2.2 | 1.0 | 2.1 | 1.1 |
| | islands, 638 | 22 | 4,894 | 12 to 16 | 2.5 | 0.8 | 1.5 | 1.1 |
| | lost-origin, 639 | 22 | 2,288 | 8 to 12 | | 1.5 | 1.0 | 0.4 |
| | bad-disks-in-partition, 640 | 22 | 6,039 | 4 to 6 | 2.2 | 0.6 | 1.4 | 1.2 |
| | twins, 641 | 22 | 5,139 | 3 to 6 | | 1.5 | | 0.9 |

One figure was over its target: in run 636 the largest data folder grew by 35% in the second half, to
0.50 MB. That is short of the 1.1 MB at which it stopped in longer runs.

The 17 s of runs 619 and 620 follow a power cut of all 300. On b48edfe, power-cut took 11.6 s on the
same cores. Whether 531ca84, in which a starved craft pulls less often, slows such a start was not
isolated.

**Not run:** kill, geographic and old-disk on their own at 300 craft (tour holds all three); the
scenarios of runs 605 and 607 to 613, adds, sunk craft and the upgrade on 531ca84; the 600 s partition; 1,002
restarts; 1,000 craft; TLS; separate machines; dropped unsynced writes.

**On 1515538**, the second recorder found every promise kept in mix at 300 craft (seed 650: 39,216
batches, 16 shared cores), in adds inside a partition (651, 6 craft) and in replacing sunk craft (652,
3 craft). Each ran once. In mix, saving after a cut took 2.0 to 5.4 s, twice of four over the 3 s target.
The rolling upgrade (653, 9 craft) failed `equal digests` between releases, as before, and nothing else.
