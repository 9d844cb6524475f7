# The page kept old shading while its next read hung

An independent model that tested the page found it. One connection went dead with a read of the density on it, and the lane was then discarded. After 90 s the page said "Live" and listed no pattern, but still shaded that lane.

**Cause.** The last grid stayed until the next read had ended, which may take two minutes.

**Fix.** Once a read has taken 20 s, the water is chequered and called "Not read yet".

**Cost.** On a link where each grid takes longer, the water is chequered for the rest of each read.

**Test.** `test_the_last_water_goes_while_the_next_read_hangs`, in `tests/map/test_water.py`.
