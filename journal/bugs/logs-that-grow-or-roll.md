# A log without line ends lost its growth, and a cut radar log counted twice

An independent model that tested the feeder found both. Another, which tested the clients, found the second again with targets that follow an AIS vessel.

| How it showed | Cause | Fix |
|---|---|---|
| A log of datagrams grew from 400 to 1,200 rows. `feed` said that all were saved, and the fleet had 400 | Every row on a saved version's last line was proved, also those added to that line | A last line that has grown proves nothing. Its old rows are known by their keys |
| A radar's log lost its first half, and all 4,800 rows that were left counted again | A fingerprint holds the track. A target's depends on how often its number was lost before, and on the AIS that it followed | A target is also the same row if the ledger sent one of just that time and place |
| A log was rolled, and later dated anew. A moored vessel's new rows passed for its old ones, for as many seconds as the dates had moved. The project's own records had this one | Their fingerprints were equal | Once a file is dated anew, a batch of which only rows at rest match holds none of its new rows |

New fingerprints without the track would have left every ledger of 0.7.0 with the bug. The bodies that a ledger keeps already have the times and places.
Older ledgers have no bodies, so there such a log is refused, by [the rule for hours without a source](names-that-prove-nothing.md).

**Cost.** A radar's batches of the same hours are unpacked if the file lacks any of their rows. It was not timed.

**Left.** A target in the first second after a cut counts again if it is placed otherwise without the lines before it.

**Tests.** `test_a_rolled_log_is_known_by_its_text_once_later_lines_date_it_anew`, `test_a_log_without_line_ends_adds_its_new_rows` and `test_a_radars_log_that_is_cut_at_any_line_adds_only_its_new_rows`, in `tests/feeder/test_same_rows.py`.
