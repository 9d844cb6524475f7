# A live table counted repeats, and latched on its first row

An independent model that tested the clients and `feed` found it. A poller's overlapping windows gave 1,400 rows for 380. After a first row without a time, all 301 later ones were unreadable. A feeder that was restarted on a named pipe dropped all later rows.

**Cause.** Only files and NMEA were checked for repeats. The format of the times was fixed by a row that showed none. The header was only in memory.

**Fix.** The last 100,000 fingerprints are kept. A table is settled only by a row with a readable time, and a date such as 12/12 does not settle the order of day and month. A named pipe's header is kept in the state folder, and is used if a sound row comes under it before any new header. Rows without any header are refused.

**Test.** `readers/test_table_guesses.py`.
