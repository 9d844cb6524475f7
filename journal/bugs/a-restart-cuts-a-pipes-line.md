# A restart of the feeder cut one line of a named pipe

An independent model that tested `feed` found it, with a writer that fills blocks: 919 rows of 920. If the rest of the line could be read, it was saved with a cut time or id.

**Cause.** The part that had been read was only in memory.

**Fix.** It is kept beside the pipe's header. The next feeder goes on from it, unless its first line is a header, or a whole sentence or row, which shows a new writer.

**Cost.** One small write, with no sync, for each read that ends within a line.

**Left.** A line that is cut before its sentence begins is dated by what is left of it, and a frame of MAVLink is lost. Each has an expected failure beside the test below.

**Test.** `test_a_line_that_one_feeder_began_is_finished_by_the_next`, in `tests/feeder/test_pipes.py`.
