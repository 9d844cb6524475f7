# One day of `26/01/19` was read as 2019

An independent model that tested the readers found it. It had been left so, to keep daily `DD/MM/YY` files working.

**Cause.** The year was taken to be last unless something spoke against it.

**Fix.** Where every date can be read both ways, something must speak for it: two days of one month. A daily file of 2026 is then refused on days 1 to 25, with the option to give;
with slashes it already was on days 1 to 12. Choosing the reading that is nearer to today was rejected: an archive of 2019 has days that look like last week's.
A logger's date beside a better clock is not refused, since it then only shows how time passes.

**Checked with it.** Positions may show that `1200` is `hhmm`. A median ratio of speeds from 0.1 to 20 was enough for that, and a moored vessel's jitter passed. Now most legs must fit.
And one `9999` no longer turns a column of `hhmm` into `hhmmss`.

**Daylight saving** was tried in both directions. Beside a GPS that is read every 10 to 900 s, or with offsets, every row was right. A local clock alone was read as UTC with no word on its leap.
It is refused if three vessels, and most that have such a gap then, sail on through it. With fewer it is a warning, since an hourly ferry that is heard again on its next round looks the same.

**Tests.** The last ones of `sensors/test_misread_tables.py`.
