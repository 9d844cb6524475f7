"""Receivers that hear the same AIS, with the real rules of ownership and no network.

    python benchmarks/shared_ais_model.py lanes --craft 24 --motion roam --faults
    python benchmarks/shared_ais_model.py AIS_FILE --craft 6 --learn

Each hears 70 to 95% of the reports nearby, fades at a range that it does not know, and has a
shadow of 45 degrees. News takes 10 to 20 s. With --faults the fleet is split for the middle third,
and each craft is off for a minute in every twenty. A file gives one day for each seed.
"""

import json
import math
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import click
import numpy as np
from feeder.receivers import Receivers, lanes

from wakemap import model
from wakemap.area import KNOT_M_S
from wakemap.batch import MAX_ROWS, Batch, Watch
from wakemap.feeder import hearing
from wakemap.lab.accuracy import ahead, holdout
from wakemap.lab.accuracy.answers import from_map
