# Real AIS was refused when its times were cut to the minute

An independent model that tested the new checks of motion found it. Four of New York's seven days were refused, as a spreadsheet saves them. Release 0.7.0 took all.

**Cause.** A part of a file was condemned if its legs missed by 14%. A leg of one or two minutes between such times can miss by half.

**Fix.** Where all times are whole minutes, a leg must miss by half. The cost is that a mild fault in only a part of such a file passes. The whole file is still judged as before.

**Test.** `readers/test_motion.py`, the test of times that are cut to the minute.
