# Patches

These designs were built, and lost, were replaced or are unfinished. `git apply --check` passes for each at the commit that is given.

| Patch | Applies to | Its story |
|---|---|---|
| [a-deaf-owners-last-reports](a-deaf-owners-last-reports.patch) | 90056d54 | [a-deaf-owners-time-counts-twice](../bugs/a-deaf-owners-time-counts-twice.md) |
| [a-first-key-that-is-drawn](a-first-key-that-is-drawn.patch) | 90056d54 | [what-no-key-can-do](../what-no-key-can-do.md) |
| [a-higher-price-for-craft-that-move](a-higher-price-for-craft-that-move.patch) | 4dc8c5e4 | [what-a-leap-holds](../what-a-leap-holds.md) |
| [a-life-for-a-lost-watch](a-life-for-a-lost-watch.patch) | 0c45ae3b | [a-discard-took-another-files-watch](../bugs/a-discard-took-another-files-watch.md) |
| [a-lone-row-ends-no-outage](a-lone-row-ends-no-outage.patch) | 90056d54 | [sensors-that-seem-to-watch](../bugs/sensors-that-seem-to-watch.md) |
| [a-range-only-beside-fixes](a-range-only-beside-fixes.patch) | 90056d54 | [sensors-that-seem-to-watch](../bugs/sensors-that-seem-to-watch.md) |
| [a-test-of-crowded-lanes](a-test-of-crowded-lanes.patch) | 781baeae | A test of radars without ids over crowded lanes |
| [a-trace-of-slow-saves](a-trace-of-slow-saves.patch) | e0b2d733 | [refusals-on-radios](../refusals-on-radios.md) |
| [added-craft-sponsor-each-other](added-craft-sponsor-each-other.patch) | 90056d54 | [waits-that-stay](../waits-that-stay.md) |
| [afresh-for-a-late-keeper](afresh-for-a-late-keeper.patch) | e0b2d733 | [refusals-on-radios](../refusals-on-radios.md) |
| [afresh-unasked](afresh-unasked.patch) | 80d6ab9e | [the-bytes-of-a-save](../the-bytes-of-a-save.md) |
| [an-origin-awaits-its-marks](an-origin-awaits-its-marks.patch) | 7f411725 | [what-no-key-can-do](../what-no-key-can-do.md) |
| [an-overdraft-for-a-new-piece](an-overdraft-for-a-new-piece.patch) | 4dc8c5e4 | [what-a-leap-holds](../what-a-leap-holds.md) |
| [an-unwatched-pause](an-unwatched-pause.patch) | 90056d54 | [counts-that-stay-wrong](../counts-that-stay-wrong.md) |
| [bare-pieces](bare-pieces.patch) | 80d6ab9e | [the-bytes-of-a-save](../the-bytes-of-a-save.md) |
| [batches-of-2000-rows](batches-of-2000-rows.patch) | 33d21218 | [interfaces-beside-peers](../interfaces-beside-peers.md) |
| [believe-every-clock](believe-every-clock.patch) | adbbe4b8 | [guessed-watches](../guessed-watches.md) |
| [claims-of-pipes](claims-of-pipes.patch) | 26fb7fe4 | [receipts-of-pipes](../receipts-of-pipes.md) |
| [clients-among-patrols](clients-among-patrols.patch) | 90056d54 | [checking-from-outside](../checking-from-outside.md) |
| [copied-backlogs-by-time](copied-backlogs-by-time.patch) | 6fcd8d1e | [a-restored-backlog-counts-again](../bugs/a-restored-backlog-counts-again.md) |
| [copies-on-slow-radios](copies-on-slow-radios.patch) | 390b8325 | [copies-answer-on-slow-radios](../bugs/copies-answer-on-slow-radios.md) |
| [crossings-in-the-seating](crossings-in-the-seating.patch) | 90056d54 | [crossing-ferries](../crossing-ferries.md) |
| [date-each-boot](date-each-boot.patch) | 90056d54 | [discarded-rows-that-stay](../discarded-rows-that-stay.md) |
| [early-rows-lose-the-choice](early-rows-lose-the-choice.patch) | 781baeae | [radar-counts-too-few](../bugs/radar-counts-too-few.md) |
| [empty-batches-on-the-rows-clock](empty-batches-on-the-rows-clock.patch) | 04c66639 | [empty-batches-on-another-clock](../bugs/empty-batches-on-another-clock.md) |
| [fewer-rules-of-saving](fewer-rules-of-saving.patch) | 781baeae | [fewer-rules-of-saving](../fewer-rules-of-saving.md) |
| [frames-on-direct-links](frames-on-direct-links.patch) | 90056d54 | [two-protocols-stay](../two-protocols-stay.md) |
| [gaps-between-files](gaps-between-files.patch) | a1d208a8 | [quiet-time-between-files](../bugs/quiet-time-between-files.md) |
| [greetings-in-empty-frames](greetings-in-empty-frames.patch) | 3a957a87 | [greetings-wait-under-a-duty](../bugs/greetings-wait-under-a-duty.md) |
| [hours-that-look-alike-help-each-other](hours-that-look-alike-help-each-other.patch) | f6e8c449 | [each-routes-hours](../each-routes-hours.md) |
| [ids-that-steady-the-join](ids-that-steady-the-join.patch) | 90056d54 | [gates-and-zones](../gates-and-zones.md) |
| [join-fitted-to-lanes](join-fitted-to-lanes.patch) | 998f8276 | [two-lanes-in-one-piece](../two-lanes-in-one-piece.md) |
| [list-more-after-a-roll-call](list-more-after-a-roll-call.patch) | 90056d54 | [roll-call-awaits-missed-cards](../bugs/roll-call-awaits-missed-cards.md) |
| [longer-logs](longer-logs.patch) | 90056d54 | [bridges-and-thin-lines](../bridges-and-thin-lines.md) |
| [missed-reports-in-turn](missed-reports-in-turn.patch) | 90056d54 | [vouching-by-report](../vouching-by-report.md) |
| [one-row-a-scan](one-row-a-scan.patch) | 60c374ac | [measured-watching](../measured-watching.md) |
| [own-reviews-held-back](own-reviews-held-back.patch) | 58712803 | [reads-from-a-cut](../reads-from-a-cut.md#a-crafts-own-review) |
| [patrols-and-power-cuts](patrols-and-power-cuts.patch) | d329c40c | [patrols-and-the-duty](../patrols-and-the-duty.md) |
| [pay-a-crossing-by-its-distance](pay-a-crossing-by-its-distance.patch) | bd37458c | [counts-that-stay-wrong](../counts-that-stay-wrong.md) |
| [pulses-that-keep-up-after-a-break](pulses-that-keep-up-after-a-break.patch) | 90056d54 | [a-pulse-waited-while-its-watch-grew](../bugs/a-pulse-waited-while-its-watch-grew.md) |
| [pulls-that-ride-on-wakings](pulls-that-ride-on-wakings.patch) | 84033729 | [an-unread-craft](../an-unread-craft.md) |
| [quiet-keepers-go-sooner](quiet-keepers-go-sooner.patch) | e0b2d733 | [refusals-on-radios](../refusals-on-radios.md) |
| [reads-await-a-hand-over](reads-await-a-hand-over.patch) | 90056d54 | [a-roll-call-awaits-hand-overs](../a-roll-call-awaits-hand-overs.md), [waits-that-stay](../waits-that-stay.md) |
| [room-for-noisy-tracks](room-for-noisy-tracks.patch) | 90056d54 | [noisy-radars-lose-their-tracks](../bugs/noisy-radars-lose-their-tracks.md) |
| [scraps-set-no-bar](scraps-set-no-bar.patch) | df8bb7a7 | [a-glimpse-unlisted-a-young-lane](../bugs/a-glimpse-unlisted-a-young-lane.md) |
| [settlings-await-only-nearby-saves](settlings-await-only-nearby-saves.patch) | 90056d54 | [the-last-seconds-of-agreement](../the-last-seconds-of-agreement.md) |
| [speak-of-a-roll-call](speak-of-a-roll-call.patch) | 77987927 | [roll-call-awaits-missed-cards](../bugs/roll-call-awaits-missed-cards.md) |
| [speak-of-an-answer](speak-of-an-answer.patch) | 748ecf3e | [roll-call-awaits-missed-cards](../bugs/roll-call-awaits-missed-cards.md) |
| [successors](successors.patch) | 90056d54 | [two-lanes-in-one-piece](../two-lanes-in-one-piece.md) |
| [the-fuse-gives-way](the-fuse-gives-way.patch) | a7282e1f | [what-a-read-costs](../what-a-read-costs.md#a-fifth-of-a-core) |
| [the-longest-lapse-of-two-callers](the-longest-lapse-of-two-callers.patch) | 4329989d | [two-harbours-and-a-patrol](../two-harbours-and-a-patrol.md) |
| [twin-tracks](twin-tracks.patch) | 90056d54 | [twin-tracks](../twin-tracks.md) |
| [vouching-by-report](vouching-by-report.patch) | 90056d54 | [vouching-by-report](../vouching-by-report.md) |
| [weighing-whole-tracks](weighing-whole-tracks.patch) | fa01aa6f | [gates-and-zones](../gates-and-zones.md), [steady-ids](../steady-ids.md) |
| [write-a-callers-card](write-a-callers-card.patch) | 90056d54 | [lost-disk-saves-in-a-finished-round](../bugs/lost-disk-saves-in-a-finished-round.md) |

`adapted-bug-scripts.patch` applies to no commit. It adapts the bug scripts that outside testers wrote, which are not in this repository.
`testers-scripts.patch` applies to those scripts too. It adds the scripts of 0.10.0's testers, as the group `trial`, adapts four others to the new rules of past days and names, and takes a race out of a fifth.
