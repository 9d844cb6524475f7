"""Counts against the truth, over random traffic and random ways to observe it.

python benchmarks/counting.py FIRST_SEED SEEDS

An answer is wrong if it is over a quarter off, and its margin misses the truth too.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import chain

from wakemap.lab.accuracy import sweep

if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with ProcessPoolExecutor() as pool:
        found = list(chain(*pool.map(sweep.answers, range(first, first + count))))
    for by in ("sensors", "when"), ("what",), ():
        print(sweep.table(found, by), end="\n\n")
