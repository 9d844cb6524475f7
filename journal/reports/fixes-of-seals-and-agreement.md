# The fixes of seals and of agreement, and a reading of proofs, at d9f9f632
Run `./r SCRIPT [--control]`; logs are in `out/`. "Parent" is the feeder of 416bb056^, and "trial" a patched scratch feeder, each with today's craft.

|#|Script|What happens|Promise|Cause|Repeats; control|
|---|---|---|---|---|---|
|1|pipe_fills_gaps.py|**Regression of 416bb056.** A file with parts of tracks, then a slow pipe of all: 7.1, 11.3 and 17.9 vessels for 20. Rows are exact|7E3|`Repeats._unweigh` zeroes a vessel for 600 s after any known row|2 of 2; two files, and the parent, give 20|
|2|seals.py outlives|**Regression of 180b4f39, after three bad disks.** Rows are saved on one side of a cut, and their seal on the other. The first side and the feeder are restored. The last copy is dropped as "saved by an earlier run": 0 of 61, exit 0|feeding.md, "It counts once"; beyond 7B4|`Relay._set_seals` seals at the old craft, wherever the rows went|2 of 2; control and parent 61|
|3|seals.py away|A cleanly stopped feeder's copy doubles (122 for 61) if its old craft is off and another stands in. No regression. Only the journal admits it|feeding.md; known-issues.md|`Seal.is_set` asks one craft once|2 of 2; control exact|

## Smallest changes (one real run each; not linted)
1. `unweigh.patch`: 20.0, 20.0, 19.8. Thinned to 60 and 300 s: 21.0 and 24.1 (HEAD 20.2, 22.9; two files 20.6, 23.4; a revert 36, 38). Six related cases of test_pipes_again.py pass.
   I changed the script's limits after these runs (1.5, but 5 for the 300 s lane), since the control too failed that lane.
2. `seal.patch` seals only if the last batch went to the seal's craft: 61 of 61, and a plain copy still counts once. A backlog that a stand-in drained then gets no seal. It narrows the hole: earlier batches may have gone elsewhere.
3. Add "and that craft answers" to the manual. Asking the stand-in too did NOT mend it (not traced). That attempt was in the trial feeder, and is not in the patch.

## Held (once each)
- Unsent backlogs are sent whole after a copied disk, a lost disk and a discard; a seal outlasts the last two (`seals.py unsent`).
- early.py, six craft on radios, and on 40 kbit/s direct links, with 10% loss: five restored, and the only holder of five batches returns late, two hops away. Also a lost disk, rebooted in its roll call. None of 1,518 attempts to read gave a short answer. Answers came within 3 s of that return.
  By reading, `ready` still needs every craft's answer to the roll. Collisions, large fleets and a really jammed link were not tried.

## Changed tests (read, unless figures are given)
|Test|Verdict|
|---|---|
|test_forecasts|**Fair.** In the old area two cases fail (the notes name one). With only the turn of 0.2 degrees taken out, all pass there. test_uneven_water covers the turn. The margin to 1.05 is thin|
|test_duty|**Weaker, and by more than needed:** the least measured use is 0.797, so 0.79 would do for 0.75. The upper limit stands. The new test covers what the xfail did, one rollback|
|chaos/test_limits|Stricter in hard limits and new cases. **Weaker** in that the xfails are not strict: 50 craft now take 28.5 s, and may slip to 45 unseen. Make that case plain. Patrols use one seed, and stop landing with the inputs|
|test_storms|**Weaker than 781baeae:** any of its seeds may xfail, which skips the rest of that storm. In a lull, `WantOfPage` needs no bad disk. Pin the seeds|
|`leave_feeds`|Slightly weaker, and narrow: over two bad disks and a lost page. The last save then no longer shows that a sensor gets past an old feed|
|test_replies|Stricter against a false `invalid`, with two new cases. It no longer demands `invalid` before the hand-over, as the new rule says|
|K44|Stricter: exactly the good rows. The old xfail's input passes through the new fixture, as do 11 variants with noise and faster scans. Its backlog is a stub|
|test_last_discard, test_exact_state, test_openapi, test_answers, confined, conftest, test_api_keys, test_restoring's empty folder|As strict or stricter|
|Five moved xfails of discards; K21's floor; the growing recording (240c4617)|Stricter|
|test_slow_key_change|Stricter limit, with seeded secrets|
|test_group|Narrower by design: no first frame after a boot. Stricter on damage|
|test_trust|Three thieves for one, but **a retired craft that shares a host with a serving one**, the old xfail's case, has left this test. The three-ledger race (19b91e07) is now staged, with the same assertions|
|test_asides_under_duty|**Weaker:** the old xfail's case, with no echo, is now asserted to be slow, as is an echo after 2 s. known-issues.md does not list slow hand-overs|
|Not judged|test_sums and the mutants' scenario of dropped pieces|

## Proofs
|Proof|Verdict|
|---|---|
|Bounded pieces|Holds for a craft that is gone and not retired. "Heard for 30 s, so its heads have come" rests on the promise of agreement, which narrow links are known to miss (38 to 50 s)|
|Bounded pages|Holds, by counting, with a craft gone. With all heard it needs old feeds, tokens and backups to last for ever, which is a choice|
|Head without pages|A trade, as it says|
|Finished round|Holds for a rule that knows only the data folder and the news. **It overlooks** the new store outside that folder (`revoked`), which could keep the last round when only the folder is lost|
|Duty|"No rule that keeps savings covers any number" holds. **"A second return to that image shows" holds only if a craft in reach has the card between.** Otherwise the same image twice gives 1.08 of the share (test_duty's `greedy`, no real craft). Drop "different". known-issues.md is right|
|K17|Holds, for reads without a token while both sides work|
|K18|The old bundle holds. Retired holders are a **choice**: reads could await the hand-over or `--stolen`, as calls now do (`may_lack_calls_of`). `ShortRoll` can be narrowed, as it says|
|K61|Holds, with bounded sums and exact counts|
|K64|Holds only given coarse gossip, and that a mend is final. It overlooks a provisional map from the coarse wholes, to be replaced later, which needs care for shared history. A trade|

## Leads
A sealed pipe's copy is cleared without receipts, so a replay of that pipe may double. A file's feeder ignores seals (`delivery.py`). Two files, the first thinned to 300 s, give 23.4 for 20 (one run).
