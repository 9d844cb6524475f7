# Keys, discards and the administrator's commands: finds at a8f3212b

Run `./go SCRIPT [--control] [--old]`; `--old` runs it on 0.7.0. Logs are in `logs/`. Each find showed 2 of 2, its control passed once, and 0.7.0 ran once. All on direct links.

|Script|What happens|Promise|Cause|0.7.0|
|---|---|---|---|---|
|`withdrawn_discard_blocks_retired_disk.py`|After a restore, `keys` withdraws a discard, and advises repeating `retire`. That exits 0 with "nothing more came from it", twice. **500 of 2,500 saved rows count.** Discarding again unblocks it (`--again`, once), at the price of the good rows.|7H12; operations: Backups|The retired disk still has the discard, so `rosters._obey` finds held != offered (409, by reading). `retiring._carry` hides every error.|Same count; it has no such carry|
|`keys_still_repeats_forgotten_discard.py --late`, `--away`|One discard, a restore, 5,000 good rows, then `keys`: exit 0, no warning, **all 5,000 leave the map.** `--late`: the discard was late, and heard, and no command followed. `--away`: the fleet was restarted, and that craft comes up after `keys`.|Changelog; operations: Backups; 7B5|`discarding.reconcile` needs `moment.confirmed`; `_batch_ages_s` covers only this boot, and no evidence is taken for "has not saved".|Yes, both|
|`trial_commands_reach_the_real_fleet.py`|`discard --api TRIAL` goes into the folder. The next `keys`, with the real craft off, **takes its 5,000 real rows.** With it on (`--reach`, once) `keys` falsely says it was restored. `--reach --retire` (once) retires the real craft. Also, `name` refuses the real fleet's ids while `up` runs (5 of 5, no control of its own).|Changelog: "give `--api` to change only the trial"; 7H10|`publish.changing` saves one roster for both. `_admin._meant` uses `listed_craft`, not `stand_ins`.|Yes (discard, name)|
|`retired_calls_still_miss_the_map.py` [`--upgraded`]|1,500 of 1,500 good rows of a retired craft's later calls go to `other`, if its discard was `--late` (though heard), or if 0.7.0 gave discard and retirement.|Changelog; 7B5, 7H7|`learners._learn` needs a confirmed discard; `reconcile` never confirms a retired craft's.|Yes|
|`discard_falsely_called_undone.py`|A partition, and one *other* craft restored on the far side. `keys` there exits 1, says that craft-000 was restored, and advises a second discard, which would take 5,000 good rows. Ignored, it heals.|7H9|`_batch_ages_s` counts a restored craft's catch-up as new saves.|**No**|
|`fast_admin_clock_discards_good_backlog.py`|The administrator's clock is 15 s fast, and the craft then loses its disk. All 2,400 backlog rows of the 12 s after the discard go to `other`. The loss is bounded by the clock's error.|7H7, 7B5|`last_discard._age_as_given_s`|**No**|
|`slow_clock_keeps_leaked_key.py`|A restored folder, with a clock a day slow, reaches only a stale craft, and runs `--new --drop-old`. After reunion and another `--drop-old` (exit 0), the new key gets 401 and the leaked one 200 at 4 of 4, and `operator.key` holds the leaked one.|7H9, 7H11|`rivals.join` applies `revoked_before_ms` across copies; the rival check never sees the revoked key.|Otherwise: it remade the leaked key|
|`clients_trust_stolen_craft_with_public_tls.py`|With `--tls` certificates that the system trusts, `status` without `--ca` reads the stolen craft: 200 rows for 1,000. `retire` says that our clients refuse it. Rewording would do.|7S6; security.md|`_http.session` uses no `Connector` without `ca`.|Yes|
|`damaged_folder_is_obeyed.py`|One chosen bit flips in `discards` of `fleet.json`. `keys` exits 0, and discards another craft's 2,000 rows.|Changelog: "commands refuse a damaged folder"|`_checksum` covers only fleet, area and token secret.|Yes|

## What held (once each)
- `probe_upgrade.py` from 0.7.0 and 0.2.0: keys, drop-old, name, add on a retired host, discard, and an old release's restored folder. A refused new command leaves the folder usable by the old release (log read for 0.2.0).
- `probe_carry_again.py`: a restore, a file and calls repeated, then the retired disk carried: exactly 9,200 rows.
- `keys_still_... --upgraded`: a discard of 0.7.0 is withdrawn properly.

## Changed tests (by reading; test_last_discard, test_batches and the fleet_life case were also run, and pass)
|Test|Verdict|
|---|---|
|test_openapi, `rosters`|As strict: the same 200, 409 and 422.|
|test_openapi, mock options|As strict: set-up only.|
|test_openapi, `another_crafts_feed` (b850b545; not in admin's list)|Slightly weaker: it supplies the batch's 503, so nothing here needs one from a cut-off craft any more. Still fit for this test's purpose. `/v1/counted` is an addition.|
|test_fleet_life|As strict: the same generations; the refusal without `--late` has a new test.|
|test_restoring, first test|The same assertions, but slightly narrower: it no longer catches up an unconfirmed discard. Two finds above lie in unconfirmed discards, so add a `--late` case.|
|test_restoring, `Calls(winner)`|As strict.|
|test_last_discard|As strict or more: the same values, now through the real judge.|
|test_batches|The same assertions; the wiring moved to test_last_discard.|
|test_exact_state|As strict: one identity stub.|
|test_prometheus|Stricter: the five old cases are unchanged, with 13 more.|
|test_discarding, test_trust|Only additions.|

## Leads, not run
- `carry_again` may print "nothing more came" for any failure (a timeout, an edited port), after which a disk may be wiped.
- Only `keys` exits 1 for a withdrawn discard. Other commands warn, and the next `keys` is silent.
- A new client may call a 0.7.0 craft retired, if its `--tls` certificate also names a retired host.
- Not tried: radios, Java, damaged bundles, `move`, booting without a network, ids under long traffic after an upgrade, and a random storm under load.
