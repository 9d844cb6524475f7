# Five spellings of times and ids were misread, with exit 0

An independent model that fed tables as programs save them found these.

| How it showed | Cause | Fix |
|---|---|---|
| `06:30:00 EST-0500` was ten hours off | After a zone's name, dateutil takes the sign of POSIX | The name is dropped. `CET+1` may mean either, and is unreadable |
| With AM and PM in a column of their own, or nowhere, a gate read 12 for 6 | The afternoon was put on the morning | Such a column refuses the file. So does a vessel that sails on from 12:59 to 1:00, if no time shows 24 hours |
| Two AIS files with ids like `367000001.000000` were averaged | Only one zero was taken for a fraction, so the ids were names | They show AIS by their values. A first fix made them numbers, which changed their fingerprints: an export that overlapped one of 0.7.0 gave 6,381 rows for 4,786 |
| A time with the date 1970-01-01, beside a `date` column, was saved as 1970 | The time seemed to have its own date | It is refused |
| `26-Jan-14` and `26-Jan-15` were two days a year apart | A date with a month's name begins with its day | It is refused if that gives more years than days |

The same model then found that `T11-30-00` kept a few misdated rows, and `Etc/GMT-1` was two hours off. The first is now read, and the second is unreadable.

**Left.** One such date alone still begins with its day, as spreadsheets and databases write it. A refusal would hit every such export of one day. An afternoon's times without PM anywhere cannot be told from a morning's.

**Cost.** A table with dates like `14-Jan-26` is read once more.

**Tests.** `tests/readers/test_misread_tables.py`.
