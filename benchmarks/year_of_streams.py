"""How many streams a year of reboots leaves at each craft, by the rules of `origin` and `overlay`.

An abstract model. At each boot a craft takes an old stream whose three keepers are all up, or else
makes one with the first three craft that are up, those of its other streams last.
"""

import numpy as np

CRAFT, BOOTS = 300, 3650
random = np.random.default_rng(1)
at_km = random.uniform(0, 40, (CRAFT, 2))
apart_km = np.linalg.norm(at_km - at_km[:, None], axis=2)


def streams(me, near, regional, share):
    order = [
        c for c in (np.argsort(apart_km[me]) if near else random.permutation(CRAFT)) if c != me
    ]
    made, down_count = [], round(share * CRAFT)
    for _ in range(BOOTS):
        centre = random.integers(CRAFT)
        down = np.argsort(apart_km[centre]) if regional else random.permutation(CRAFT)
        down = set(down[:down_count].tolist())
        if me not in down and not any(map(down.isdisjoint, made)):
            in_use = {keeper for keepers in made for keeper in keepers}
            made.append(sorted((c for c in order if c not in down), key=in_use.__contains__)[:3])
    return len(made)


for regional in (False, True):
    for near in (False, True):
        means = [
            np.mean([streams(me, near, regional, share) for me in range(0, CRAFT, 10)])
            for share in (0.02, 0.1, 0.25)
        ]
        print(
            "regional" if regional else "scattered",
            "near" if near else "random",
            np.round(means, 1),
        )
