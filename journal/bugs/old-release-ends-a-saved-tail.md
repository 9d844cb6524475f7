# Release 0.6.0 ended a feed without a batch that a later release had saved

Two independent models that tested the operator's tools found this. A call is `pending` when its craft stops for the upgrade, and the new release says `saved`.
The craft then goes back to 0.6.0, or is retired while others still run that. The old side ends the stream without the batch, and in the end all count 750 of 827 rows.

Among heads of format 5 a later term wins, whatever its count.

| Option | Verdict |
|---|---|
| Let the longer one win | The old side may have called that batch `absent`, and its rows would count twice |
| Drop tails when migrating | A keeper's tail may be the last copy of a saved batch |
| Make the tail a guest when migrating | A guest needs its own piece, and sums cannot be parted |
| Fold the repeat into a head of its own | Every ordinary upgrade would fork, and lose its learner |
| **Hold the repeat in reserve** | Chosen |

The repeat brings the rows. So before it says `saved`, the writer makes a piece of them, and lists the call as a repeat that remembers its rows. If a later term leaves the call out, the union counts that guest.
The reply keeps the old place and token. This costs one more save and one in `repeats`, for a stream's last call if the old release had not published it.
A tail that nobody repeats is still dropped, also by craft that had counted it, since its sensor may have been told `absent`.

## A call that both sides had been asked about counted twice

The new release folded a call of an old feed, and said `pending`. The old one then said `absent`, so 327 rows counted as 404. The first try on such a feed is now told `pending` without being folded, and the
next one waits for `saved`. A double remains possible if that reply is lost or late, and the sensor then asks the old side.

`test_a_tail_that_is_saved_after_an_upgrade_outlives_a_step_back` in `tests/replication/test_migrate.py` shows both.
