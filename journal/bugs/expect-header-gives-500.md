# An `Expect` header gave 500

See [the account of long requests](long-urls-pin-memory.md).
