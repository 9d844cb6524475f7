# A discard took the name of a lane that stayed

Found by an independent model that tested the stations. Two craft found one lane during a partition, and it was named on one side. When that side's craft was discarded, the lane stayed without its name.

**Cause.** A name is kept under the id that it was given to. That id resolved only through the discarded rows.

**Fix.** `discard` first notes all ids of each named pattern. Afterwards it moves a name whose id has gone to the one that is left. That also covers a lane whose listed id goes, which copying names at each merge would not. If no craft answers reads, the discard goes ahead with a warning. A command that is killed between the two steps leaves the name in the list, under the old id.

**Test.** `tests/admin/test_labels.py`.
