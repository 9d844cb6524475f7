"""Zones and gates against the truth, over random traffic and random ways to observe it.

python benchmarks/counting.py FIRST_SEED SEEDS
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import chain

from wakemap.lab.accuracy import sweep

if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with ProcessPoolExecutor() as pool:
        print(sweep.table(list(chain(*pool.map(sweep.answers, range(first, first + count))))))
