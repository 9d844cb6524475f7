# A pipe's road was chosen before its dates were known

An independent model that tested the feeders found these.

| How it showed | Cause | Fix |
|---|---|---|
| A piped log of 2023 got today's date, and counted again as a file | Its only clock was a base station or `--start-time`, which the live decoder ignores | Such a text is judged with a log's clock |
| 2,400 old rows, piped twice, counted as 4,800 | The first came 7 s after the header, and 5 s without a row made any pipe live | Only a row does, or a receiver that goes on talking |
| For 90 s a feeder sent none of 51 waiting rows, and said nothing | It awaited its pipe's first byte | It relays while it waits, also before a named pipe has a writer |

**Tests.** `tests/feeder/test_one_text.py`. [The design](../one-record-for-each-text.md) says what is left of the guess.
