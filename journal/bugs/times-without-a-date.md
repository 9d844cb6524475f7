# Times from midnight or a recording's start were given dates

An independent model that fed inputs of kinds that people have found it. Milliseconds of video became ten days of 1970, with every vessel at rest. Another model found that seconds since midnight became the years 2037 to 2047.

**Cause.** Small numbers fell back on Unix seconds, and 30,000 to 80,000 on a spreadsheet's days.

**Fix.** Numbers before 1990 need `--time-format`, unless the column is the API's own `t`. A spreadsheet's days must lie in the past and move in steps under 13 minutes, so an hourly table in days now needs the option too.

**Test.** `readers/test_table_guesses.py`.
