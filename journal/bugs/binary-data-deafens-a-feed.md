# One binary message made a serial feed deaf until its restart

Two independent models found it, one that read the code and one that tried real kinds of input. After a u-blox message on a port of 9,600 baud, 0 of 76 AIS reports were read, and `feed` exited 0.

**Cause.** Ten bytes that looked like a MAVLink header, with no checksum, switched the source to MAVLink. The way back needed a whole sentence in one read of pure ASCII, and a slow port gives 20 bytes at a time.

**Fix.** There is no mode. Every byte goes to both parsers, and only checksums decide. A header still has one effect: for 10 s, text without a sentence is not listed as a damaged line,
or an autopilot's frames would all be.

**Cost.** Each read is searched twice. It was not timed.

**Test.** `test_sentences_and_frames_are_both_read_whatever_binary_data_lies_between`, in `tests/readers/test_mavlink.py`.
