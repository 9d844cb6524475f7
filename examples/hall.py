"""Two cameras each learn half of a 20 m hall. Their maps are merged, and plotted.

It needs no fleet:

    python examples/hall.py hall.png
"""

import sys

import numpy as np
import pandas as pd

import wakemap

(picture,) = sys.argv[1:]

# Walkers go east, go west, or round the south-east corner. Each is seen 40 times.
rng = np.random.default_rng(0)
walks = []
for track in range(150):
    share, aside = np.linspace(0, 1, 40), rng.normal(0, 0.5)
    place = [
        20 * share + 1j * (13 + aside),
        20 * (1 - share) + 1j * (17 + aside),
        20 + (9 + aside) * np.exp(1j * np.pi * (1 - share / 2)),
    ][track % 3]
    t = 2 * track + share * abs(np.diff(place)).sum() / rng.normal(1.3, 0.12)
    velocity = np.gradient(place, t) + rng.normal(0, 0.06, (40, 2)) @ (1, 1j)
    columns = {"t": t, "x": place.real, "y": place.imag, "vx": velocity.real, "vy": velocity.imag}
    walks.append(pd.DataFrame(columns).assign(track=f"walker {track}"))
frame = pd.concat(walks)

west = wakemap.Map(scale=0.01).update(frame[frame.x < 10])
east = wakemap.Map(scale=0.01).update(frame[frame.x >= 10])
traffic = west.merge(east)

axes = traffic.plot()
axes.plot(frame.x, frame.y, ".", color="gainsboro", markersize=2, zorder=0)
axes.figure.savefig(picture)
print(f"{len(traffic.patterns())} patterns; {traffic.other} of {len(frame)} rows are in none")
