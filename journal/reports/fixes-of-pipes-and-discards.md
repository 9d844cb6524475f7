# The fixes of pipes, backlogs and returning discards
Run `./r SCRIPT [--control]`. Outputs: `out/1` and `out/2` before the mends, `out/` the latest. Retests were on 0b78dc41, once each.

|#|Script|What happens|Promise|Cause|Repeats; control|Now|
|---|---|---|---|---|---|---|
|1|copied_disk_forgets_spared_rows.py|Restore from before a `--late` discard, 5,000 good rows, the craft's folder moved by tar, `keys`: exit 0, all 5,000 in `other`. With `--plain`, `keys` exits 1 and keeps them|operations.md: "keeps what it has saved since the restore"|`Sparing.on_restored` wipes `_Disk.boots` at any copy; `_would_take_more` ignores unconfirmed discards|2 of 2; 5,000 mapped|**Open**, not retested. The notes list a lost disk, not a whole copy|
|2|restored_device_backlog.py|A copied device with two feeds deletes 202 of 202 unsent rows, exit 0|7F18|`Relay._inherit`: one feed holds the backlog during a 503, while the other saves newer watches|2 of 2; none lost|Mended|
|3|chmod_deletes_replays_backlog.py|`chmod -R` loses 5,920 of 7,200 rows of a pipe dated ahead|7F18|`is_copy` by ctime; `forget` compares rows' dates with times heard|2 of 2; none lost|Mended|
|4|chmod_deletes_unsent_backlog.py --kill|Plain UDP loses 10 of 423|7F18|`_ROUNDED_S`|2 of 2; none lost|Mended|
|5|pipe_mixes.py|A thinned file, then a pipe of all: 36.0 vessels for 20 (933a28e2: 20.0)|7E3|`repeats._rest` kept the weights|Two lanes of one run; 20.7|Mended: 20.2|
|6|pipe_mixes.py|A pipe of half the MMSIs, a file of the rest: 10 for 20|7E3|Two sources are averaged|2 of 2, and 933a28e2; 20.0|Open, has an xfail|
|7|seal_misses_killed_feeder.py|A killed feeder's backlog, put back: 122 for 61|Counted once|Only a clean stop leaves a seal|2 of 2; 62 of 62|Open|

## Held
- an earlier tester's 1,410 tables (reader only, against 933a28e2): none newly refused, none lost over 2%.
- Nine honest live tables by `--dry-run`, with real AIS: same counts as before, but for 3 of 900 rows skipped with 30 m noise every 10 s (one run).
- Nine mixes of pipes and files: exactly 54,000 rows.
- Six damaged logs: each was announced, and the total stayed under what was heard. Zeroed blocks or a flipped bit cost at most about 25 rows; a log cut to a third lost its backlog, exit 1. Only totals were checked.

## Changed tests (read, not run)
|Test|Verdict|
|---|---|
|Growing recording|Stricter for each row; **weaker** in that watched time without rows is no longer bounded|
|Takeover|Stricter; only `Doubled` is excused|
|Daylight saving|Stricter|
|Groups with `--sender`|As strict, for the new behaviour|
|`test_a_feed_skips_only_the_radars`|Narrower; the new test covers unmet feeds|
|`test_a_full_backlog`, receivers.py `Totals`|As strict|
|test_discarding|Stricter|
|test_restoring hand-over|Same assertions; narrower, as it now covers only an absent craft|
|K44's successor, test_last_discard, test_exact_state, test_openapi, the five moved xfails|**Not reviewed**: a hang in my own harness cost ten minutes|

## Proofs
|Proof|Verdict|
|---|---|
|K43|Holds, given that a row's `t` proves nothing|
|K12|Both hold for "always exact". They do not cover the usual case of sound clocks and a short cut: sparing later boots and backlog is a fix, as the entry admits. That part is a choice|
|K11|Holds for the fleet alone. It assumes that the sensor's record is gone too: a surviving ledger differs between the two runs, and could send the rows again|
|K8 across a partition|Holds for the decision to save. "Sums cannot be taken apart" is asserted, and needs the bounded-state argument. A bounded number of pieces named by a file's content could count identical files once. The double could also be reported after the heal|
|K6 in partitions|Holds for unbounded partitions. One shorter than the disk's room could be waited out, at the price of a late map|

## Leads
Turns were only read: a feeder paused over 30 s ignores a lost turn (`Turn._keep`), and a craft's restart forgets turns. A seal that outlives its rows after a restore from copies of mixed ages. Disagreeing stations, and 2f67ac71's unmet fleets, were not run.
