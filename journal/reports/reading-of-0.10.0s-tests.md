# A second reading of the tests that changed for 0.10.0

A reader who wrote none of these changes compared `bab566df` with `6e1d0a5c`. Only the lossy crowd was run. Everything else was judged by reading, so the faults in the source are not reproduced.

Most changes are as strict as before. Four are plainly weaker, and three are slightly weaker. Each has a real cause, and none appears to hide a regression.

## The tests

| Test | Verdict | Reason |
|---|---|---|
| `node/test_meetings.py`, the lossy crowd | It is weaker, and the cause is sound. | It allowed no unmet pair, and now allows 8, so it is no replacement "as strict". But the old claim was never true. Run again, the old code left 0 to 6 pairs over 16 seeds, and 0 only with the test's own seed. The new code left 1 to 4 over 12 seeds. The limit on bytes is stricter, and the check that all pairs meet in the end is new. The average could double unnoticed, so the sum over the six seeds should be bounded too. The test now runs only in CI. Its expected failure accepts any exception, and should use `known`. |
| `node/test_open_radio_waits.py`, a third catches up | It is weaker, and the cause is plausible. | The goal of 10 s is stricter, with seven draws for three. The guard catches a general slowing as well as before: if three draws in ten were long, the old guard would pass 34% of the time and the new one 33%. But the worst draw has lost its bound, and needs one, such as 120 s. At the stated one long draw in nine, the next shift of the secrets fails the guard about one time in six. The figure for 0.9.0 was not measured again. |
| The storms' limit on memory | It is weaker, and the cause is sound. | Tallies are new and stay in memory by design. But the 500 bytes for each were allowed after a storm had failed, and the craft's own count of tallies sets the allowance. So needless tallies can never fail this check. Their number should be bounded too. |
| `history/test_real_stations.py`, two stations agree | It is weaker, and the cause is sound. | The stations had to agree at once, and now have 90 s, since either may begin with a rough draft. The restored one is compared with the other station, and no longer with the answer from before its loss. This change was not on the list of changed tests. |
| `history/test_archive.py` | It is slightly weaker in one respect, and stricter in others. | The tests of days in the ledger and of a rolled-back cursor went with their mechanisms. Bad blocks and flipped bits are tested far more widely. But `admitted` now passes over two `OSError`s even in tests without damage. |
| `places/test_places.py` | It is slightly weaker for format 8, and stricter for format 9. | Rival changes must now all hold. The deleted test also joined two signed sets of places by format 8's rule, and checked that patterns' names were spared. Fleets use that rule until their upgrade, so the test should return for format 8. The limits of 6 kB and 30 s stay. |
| `released/test_released.py` | It is slightly weaker than it could be, and the cause is sound. | The reply has a new field, and all old fields are still compared exactly. The new one may have any value, although its value is known. |
| The storms' deposits at 2,000 bytes a second | Nothing old is weaker. | Deposits are new. But no storm runs the real pace of 100. |
| Stored plans and `test_open_bugs.py` without days | They are as strict. | They had no days before. Seed 227050 has moved to `test_tallies.py`, where it must pass. |
| `history/test_storms.py` | It is stricter. | All assertions stay. A station gets only what it asks for, the summary's dates are checked, and no day may be missing after two bad disks. |
| `history/test_real_stations.py`, the lost day | It is as strict. | One disk no longer loses a day. The test loses three and asserts the same, and a new test covers two. |
| `history/test_days.py` | It is as strict. | The draft now travels with the summary, so a foreign summary comes without it. The assertions stay. |
| `admin/test_revocations.py` | It is as strict. | The set-up leaves only the roster's write due, and the assertions stay. The new write has its own test. |
| `replication/mutants.py` | It is as strict. | The mutant takes more arguments, and breaks the same rule. |
| `feeder/test_no_row_lost.py` | It is stricter. | The last batch could be the live feeder's. All the file's batches are now checked, and there must be one. |
| `feeder/test_same_rows.py` | It is as strict, but has a mistake. | Unpacking makes a copy, which 0.9.0's backlog rightly notices. But `archive.name > "0.9"` and `archive.name < "0.6"` compare text, so both will be wrong for an archive of 0.10.0. |
| `admin/test_operators.py` | It is as strict. | Three tests keep their assertions for format 8, and a fourth covers both formats. `replication/test_labels.py` covers format 9. |
| `admin/test_api_keys.py` | It is as strict. | The step only had to raise the roster's version, and another call now does that. |
| `admin/test_fleet_life.py` | It is as strict. | Names are no longer in the signed roster, so 500 dropped keys make it long. They hold 16 kB of random bytes, where the names held about 11. Neither version asserts the length. |
| `node/test_openapi.py` | It is stricter. | It adds two replies of 409 and two of 503. The 503 of a broken archive has moved to a station, since a craft has no archive now. Its one unexplained failure is not cleared by passing alone, and should stay on record. |
| The adapted `restart_skips_piped_mavlink_reports.py` | It is stricter in effect. | The only change sets `began` before the thread that reads it starts. The original could pass with no rows at all. The verdict would still accept 0 of 0, so it should demand some rows. |

## The source

| Where | Finding |
|---|---|
| `Absences.note` | It stores what `_until_today` returns, and `keep` then writes that to disk. So a clock that is briefly behind, as after a boot without a battery, erases the records of absent craft for good. A craft with rows is then awaited from its last rows, which is safe. One without rows is awaited only from today, so days since it was last heard can be called whole. Filtering only in `first_days` would keep the records. Only a clock that was ahead is tested. |
| `Tallies.on_deposited` | Successive deposits share one `turn`. So a late reply to an earlier deposit releases the parcel of the present one, which its keeper may still be fetching. Nothing is lost, since the deposit is repeated, but a slow link wastes the transfer. A reply should name its deposit. |
| `Holders.on_held`, for a command | Two craft are enough, without the check that they are on different machines. `_await_disks` lacks that check too. So two craft and the folder can be on one machine, although the fleet spans several. The commit that added this rule has no test. |
| `Holders`, answers that are kept | A round keeps its answers for 60 s, or for as long as calls are repeated. It does not drop a craft that has since called the roll, so a repeated call can count a disk that is already lost. `Tallies` guards against this, and `Holders` does not. |
| `Holders.tick` | Only the first caller's patience is looked at. One with less patience that waits behind it is refused late. This is minor. |
