# A live feeder gave rows to the wrong fleet, or stopped recording

Independent models found these while they tested the feeder, the clients, the certificates and a proxy.

| How it showed | Cause | Fix |
|---|---|---|
| A fleet was made anew with another centre, and got its rows 8 km off | The fleet's id and area were read once | Each feed that is opened takes no batch until its craft has named the same fleet. A live feeder then begins a new backlog, and a file's exits 1 |
| Of two feeders on standard input, one took the other fleet's backlog | A backlog that had met no craft went to any feeder of the same source, and `-` passed for one | A backlog names the fleet that its command last met. `-` is no name |
| An expired certificate, or a proxy's 404, ended the feeder at every start: 9 of 100 reports | Both were final | A live feeder never exits for what a craft answers. It records, and says why it waits |

With the last mended, a feeder that was given its craft's new name still held its predecessor's backlog for a minute: it took that one's last claim for another owner's. A backlog now passes over the claims of its own source.

**Cost.** One more round trip for each feed. A live feeder with a mistyped key or address now waits, where it used to exit. Rows that were heard before a new fleet was noticed stay in the old one's backlog.

**Tests.** In `tests/feeder/test_no_row_lost.py`: `test_another_fleets_backlog_stays_where_it_is`, `test_a_live_feed_places_its_rows_in_the_area_of_a_fleet_that_is_made_anew` and `test_a_live_feed_goes_on_recording_while_it_is_denied`.
