# Commands failed on a narrow link

Found by an independent model that tested the operator's tools. With twenty craft behind 64 kbit/s, three of four commands said that no craft took the roster, and a thief could not be retired. The run of [a thousand craft](../a-thousand-craft.md) had shown the same cause.

**Cause.** A command opened up to 256 connections at once. A handshake counts as silence, so all missed their 4 s together.

| Option | Verdict |
|---|---|
| A longer timeout | Not enough. The time grows with the fleet, and the craft end handshakes and challenges after a minute |
| A few calls at a time | Each craft that is off would hold its place for 4 s, and a third are off |
| Asking one craft only | Any may alone have the newest roster |
| **A bare TCP connection to all, and a window for those that take it** | Chosen. It begins at four calls, and follows their times (`client/_window.py`) |

`status`, `settle` and `backup` use the same window. After 20 s, a command skips the craft that those which answered can hear. A craft no longer sends a roster that the command already has.
The sensors' and operators' clients still call all at once.

**Cost.** Each call takes one more TCP connection. On that link all four commands now succeed, in about 33 s each on a busy machine. 300 craft on a narrow link were not run.

**Tests.** `tests/client/test_many_craft.py`.
