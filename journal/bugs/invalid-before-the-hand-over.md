# A retired craft's call was `invalid`, and then counted

A craft with a higher `--max-rows` took 500 rows, and was retired. Another called the repeat `invalid`, so the sensor cut it up, and the rows counted twice. An independent model that tested the core showed two ways.

- **Only the retired craft's own disk had the call.** We had awaited every craft but that one. The reply is now `pending` until it has handed over, or is retired with `--stolen`, and an heir finishes such a save at once.
- **A newcomer took the keepers' old cards for news.** It gets every card at its first pull, so all craft seemed to have been heard since the retirement. Only news that follows other news now counts.

The cost is that a call which really is invalid stays `pending` for as long. `tests/replication/test_replies.py` shows both.
