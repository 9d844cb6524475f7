# One header froze a craft

See [the account of long requests](bug-long-urls-pin-memory.md).
