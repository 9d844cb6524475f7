# Odd requests gave 500, or no reply

See [the account of long requests](long-urls-pin-memory.md).
