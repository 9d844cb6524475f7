# A discard took another file's watch, and 20 vessels read 72,000

It was suspected from reading the ledger, and then shown on three real craft. Two AIS files of one hour were fed with one ledger to two craft, and the first craft was discarded. The second file's 20 vessels read 71,981 in 0.7.0.

**Cause.** A ledger states each water and hour once, so only the first craft had a watch. Cells that nobody has watched are divided by their stream's whole watch, which here was one second.

**What failed.** [A patch](../patches/a-life-for-a-lost-watch.patch) put each piece's life in place of that second. All time was then right, but the present read a fifth of the truth, since its sums had not faded over that life.
It also looked only at streams that state a file or nothing, so 20 s of a live sensor's watch left 1,871 for 10.

**Fix.** A piece cannot have more vessels at once than it has ever had. If it would have twice as many, in water that nobody has watched, its vessel time counts only by its stream's watch over its own life. That scales the present too, and changes no answer that could have been right.
The real craft now read 20.0 for both periods. A gate there says that it was not watched, as it did before.

**Left.** If that craft has watched other water for minutes, its present reads 2.4 for 10. After 20 minutes the bound is not reached, and all time reads three times too high. A piece's life also includes any gaps between its files, or within one: two hours that lie a day apart read 0.8 for 10.
For a right answer, a stream would have to keep the hours that it leaves to another to state. Feeding both files `--again`, after discarding both craft, avoids all this.

**Tests.** The first three of `tests/model/test_discarded_watches.py`. The second and third are expected failures.
