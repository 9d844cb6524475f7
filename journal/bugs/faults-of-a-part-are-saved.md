# Faults of one vessel, of some hours, or of a table without tracks are saved

An independent model that reviewed 0.7.0 listed most of these as defaults that only warn. The checks judged a source as a whole.

| Fault | Rule |
|---|---|
| One vessel's velocity | Five straight legs in a row that miss by 35%, or three in a live source. A file goes by its positions there, since any harbour has such a transponder and a refusal would stop real files. So does a live source |
| A live fault that begins later | It jolts all vessels at once, which opens a new trial. Holding every row for 45 s was rejected: AIS in the same source would be too late to own water |
| A clock that stops for a while | A vessel sails on at one time, for over two ticks and 30 s. Those rows are skipped |
| A live AIS table whose clock stops | Its reports stood for no time, and 20 minutes read 0.37 of their vessels. They now stand for the time between their arrivals |
| Daylight saving shown by one or two vessels | Refused if they report as often as before, it is the file's only leap, and no other vessel reports on through it |
| Stations that disagree | A log is refused if two date ten reports over five minutes apart, by about the same |
| Speeds without tracks | Refused if one other ratio leads 60% of the rows to a later one, and five times as many as their own speeds do |
| Milliseconds from 0, with positions alone | Refused if vessels go far and none exceeds 5 cm/s |
| A pipe whose first line is NMEA | Each line is sorted by itself |
| Several hosts give positions | That of the host with the sensor is the craft's. If nothing tells, none is |

**Real AIS.** Of 1,485 files, mostly New York's cut and coarsened in many ways, none lost a row or was newly refused. The real files are read exactly as before.
Four copies with whole knots had 16 to 167 slow rows corrected.

**Live AIS sentences** are mended as single vessels are, once most of the source is borne out. They wait for no trial. Where most miss, the likelier fault is in the times, as in an undated replay, so a lone wrong transponder passes.
Of 15,000 of New York's reports, sent as sentences, none was changed. A check for every 10 s of their times made that replay take 11.4 s, for 1.5, so there is at most one a second.

**Left.** A wrong target that appears in a source that was already borne out is sent for about 40 s, and so is a fault that creeps in.

**No rule ends that without delaying every row.** Take a row of a target at p with velocity v, which is its first or within noise of its last. In one run the vessel sails on with v, and in another it does not.
All input is the same until later fixes have parted by more than their noise. A feeder that sends the row before then sends a wrong one in the second run, and sums cannot give it back.
One that waits does so in the first run too, and that holds for each row. A fault that creeps can only be met by holding all rows for 45 s, which breaks the promise that batches are merged as they come.
Holding only a new target's first rows is a choice: it needs a backlog that is read out of order, and was not built.

**Test.** `tests/readers/test_partial_faults.py`. `tests/feeder/test_any_way.py` sends one traffic in fifteen spellings as a file, a pipe and a live source, and through each client.
