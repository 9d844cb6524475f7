# Faults of one vessel, of some hours, or of a table without tracks are saved

An independent model that reviewed 0.7.0 listed most of these as defaults that only warn. The checks judged a source as a whole.

| Fault | Rule |
|---|---|
| One vessel's velocity | Five straight legs in a row that miss by 35%, or three in a live source. A file goes by its positions there, since any harbour has such a transponder and a refusal would stop real files. A live source skips it |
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
Four copies with whole knots had 16 to 167 slow rows corrected. But in one run of an independent model, a right live table with 30 m of noise every 10 s had 3 of its 900 rows skipped.

**Left.** A live AIS sentence is not checked. A wrong target that appears in a source that was already borne out is sent for about 40 s, and so is a fault that creeps in.

**Test.** `tests/readers/test_partial_faults.py`. `tests/feeder/test_any_way.py` sends one traffic in fifteen spellings as a file, a pipe and a live source, and through each client.
