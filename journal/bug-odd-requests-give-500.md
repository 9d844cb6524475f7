# Odd requests gave 500, or no reply

See [the account of long requests](bug-long-urls-pin-memory.md).
