# An `Expect` header gave 500

See [the account of long requests](bug-long-urls-pin-memory.md).
