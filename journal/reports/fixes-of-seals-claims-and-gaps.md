# Fixes of seals, claims, gaps and discards, at 1bb7d93f

An independent model tested the changes since 30935baa in `feed`, the readers, the client, discards and a repeated `retire`. Fleets had three to six unchanged craft on direct links.
Causes were read, and not proved by a patch. **All six finds are new since 0.7.0.** No new double was found.

## Finds

|#|Script|What happens|Promise|Cause|Repeats; control|
|---|---|---|---|---|---|
|1|`gap_between_files_halves_traffic.py`|No fault. A quiet lane of **6 vessels an hour reads 3.5 to 3.9**, outside the margin. That takes hourly radar files, in order or not; or AIS whose middle hours came by a pipe, or by another ledger.|7F21, 7E3|`watches.gaps` states as empty the hours that another source has, and sources are averaged. `_source` makes a radar's file another source if any watch lies within 1 s of it.|2 of 2 in each of four ways; one file, and 0.7.0, read 5.9 to 6.2|
|2|`again.py fa pb d1`, or `pb fa d0`|A file and a pipe have other vessels of the same hours. One craft is discarded: **a gate of 60 reads 15,543**, or 13 vessels read 23,984.|7E3|By rule 3 of `repeats.py`, rows at one craft rest on a watch at another.|2 of 2 each; two files pass. 0.7.0 averages them, and the discard adds no error|
|3|`live_pipe_is_dropped_for_anothers_file.py burst`|A live radar's pipe begins with three minutes of held-up rows. Another ledger has fed an AIS file of that time. **1,049 of 2,400 rows are dropped**, and are on no disk. With twenty minutes it is 11,230 of 12,604. It says so, and exits 1 when the pipe ends.|7F18|Catching up passes for a recording, and `_fed_elsewhere` does not tell radar from AIS. The manual allows this of a recording, which can be fed again.|2 of 2; passes with a file of another day, and on 0.7.0|
|4|`again.py pa+pb`|Two pipes of other vessels run together on standard input: **120 an hour read 91 to 97**.|feeding: Feeding a file again|They are now two sensors, and both state hours before either has a receipt.|2 of 2; a file and then a pipe pass; 0.7.0 reads 122|
|5|`as_new_beside_a_paused_file.py`|A file's feeder is paused for over 30 s, while another ledger uses `--as-new`. It exits 1 over rows that it had already saved. A second run passes.|7F7|`hold_turn` asks about the rows that were fresh at its start.|2 of 2; passes with a short pause, and on 0.7.0|
|6|`stuck_file_stalls_live_pipe.py`|A file has batches in doubt at a hung craft. `tail -f` of that log, to a sound craft, **saves 0 of 121 live rows in a minute**. Counts are exact once the file ends, which may take 900 s.|7F16|A file claims even its saved rows until it exits, and the pipe's first ten lines are among them.|2 of 2; passes without those lines. 0.7.0 goes on, and doubles the ten|

One fix is partial. A pipe with `--again` is still averaged with a file of other vessels: 61 for 120, as in 0.7.0 (`again.py fa Pb`).

## What held

- **Seals.** Counts were exact for a killed feeder's copy, and for a backlog whose craft was off, stolen or had lost its disk. So they were in three runs of random kills, pauses and `chmod`. An early copy of a killed run doubled 28 rows, as is listed, and lost none.
- **Turns and claims.** Files were exact through pauses of the feeder, of one craft and of all. New York's week was among the first. Two pipes and a file of the same rows, at once, counted once.
- **`--again`** of two files was right after a discard of one craft, of all, and of none.
- **Live AIS sentences** kept every speed and every distinct row: New York's hour, two vessels with one MMSI, and a replay of twelve hours. A live pipe with a slow clock, or a stall of 30 s, lost nothing.
- **Discards.** Seven orders of restores, lost disks, a returning spare and second discards each left exactly the bad rows in `other`.
- **`retire`,** repeated five times with a restored folder and fleet, counted 400 of 400, and nothing from a stolen craft.
- **`watch()`** announced the last batch of all nine streams through eight reboots.

## Proofs and attempts

|Bug|Verdict|
|---|---|
|K6|The proof holds for a partition that outlasts the disk. A takeover within reach has two failed attempts and no proof, as the entry says. Both use names that lag. Neither tries names in the saved step, or a new owner that awaits the living old one's release.|
|K7|It is a choice: there is neither a proof nor a failed second attempt. The patch applies, and passes K7's test. But "vessels moved by at most 3%" omits that it fails four cases of `test_ownership.py`. In two, a half-deaf owner's lane reads 0.88 and 0.90, which sank the first attempt. The other two were not looked into. Its missed reports are only in memory, so a stop or a kill would lose them.|
|K11|It holds for the fleet alone, and should say so. On real craft a surviving ledger brought back all 3,600 rows of three stolen craft (`three_stolen.py`).|
|K12|Both proofs hold for "always exact". They need reboots without a clock, or a cut of any length. For a short cut with sound clocks, the loss is a choice.|
|K43|It holds if a row's `t` proves nothing. It does not cover rows that a GPS dates, with a command from a sound clock.|

## Tests

No changed test that was read is weaker than its new rule. Sleeps became conditions. The simulation of discards has more faults than before, and its seed 140 is recorded as failing.
The tests of seals, turns, pipes, discarded watches, finished streams and partial faults passed once on a busy machine, without some long cases. No cause of chance failures was seen.
The test of gaps has only one ledger's AIS files, and that of added recordings feeds them in turn, with no discard. So they miss finds 1, 2 and 4.
The expected failure for two ledgers uses two scripted craft that never talk, so spreading turns could not make it pass.

## Leads

- With one hung witness, a turn's renewal takes 15 s, and the next ends after it has lapsed. A long file may then send for only 5 s in 25.
- Each seal is a feed with a batch. After 40 minutes, seals may push an idle sensor's feed out of the four that a discard names.
- `Turn.take` holds a turn that no craft has answered.
- Find 1 should also show where a live receiver had the hours between two files.
- A file with mended times or ids, fed with `--again` after only some craft were discarded, may now add vessels at the others.
- Radios, power cuts during a change of seal, and a stolen craft of 0.7.0 were not tried.
