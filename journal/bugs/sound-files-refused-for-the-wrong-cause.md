# Sound files were refused, or for a cause that was not theirs

An independent model that fed inputs of kinds that people have found it. A log padded with zeros, a table with a hole of zeros and a `.tlog` that began in MAVLink 1 each lost all 876 rows. Gzip on standard input and an autopilot's own log were "not UTF-8", and an autopilot that sent only heartbeats was "silent".

**Cause.** Unwritten sectors counted as text, a log was known only by headers of MAVLink 2, and unwanted frames were not counted.

**Fix.** Runs of 512 bytes of 0x00 or 0xFF are left out. A `.tlog` is also known by its stamps, wherever it was cut. The other inputs are named for what they are.

**Test.** `readers/test_misread_tables.py` and `readers/test_mavlink.py`.
