# One header froze a craft

See [the account of long requests](long-urls-pin-memory.md).
