# Faults in the first marks that every craft kept

An independent model that tested that design found them, within half an hour.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Four craft were added to three, and a file counted twice | A craft voted before it had caught up | [It must first be whole](../same-bytes.md#other-ledgers) | `test_added_craft_that_are_still_catching_up_outvote_no_mark` |
| A rerun with `--time-format` called 300 rows saved that the first run had skipped | The same text with no more rows was taken for the same rows | A mark has a digest of its rows' places | `test_other_options_that_find_other_rows_in_the_same_text_send_them` |
| A feed of 0.5.0 sent a file that a new one had begun | It was shown its own mark first | Its mark is not kept beside an earlier one | `test_a_feed_of_0_5_0_is_told_who_has_begun_a_file` |
| After a lost disk, three craft took no file for minutes | Two marks a second | Parts follow their arrival, and `--as-new` needs no other craft's digest | `test_a_craft_that_was_away_for_many_runs_catches_up_and_then_all_are_quiet` |
| A copy of a log's first version was refused | Its mark was replaced | The last 32 such marks stay | `test_a_copy_of_an_earlier_version_is_known_at_another_ledger` |
| Three craft were added and the first three retired at once: 18 of 60 marks were left | A hand-over has no marks | Catching up is faster. If it is still too late, a fold of the lost marks' days refuses them, unless the new craft all restart just then | `test_marks_whose_craft_are_retired_too_early_still_refuse_their_hours` |
| After `--as-new` among a few craft, the others were said to be restored, and the advice doubled the file | The ledger noted an end that only they held | It notes only one that most craft hold | `test_an_end_that_only_a_few_craft_took_is_not_missed_at_the_others` |
| Another day's log was refused for having as many rows as one that 0.5.0 fed | All logs counted as perhaps misdated | Not those that tags or a GPS date | `test_a_gps_log_of_another_day_is_not_refused_for_its_number_of_rows` |
