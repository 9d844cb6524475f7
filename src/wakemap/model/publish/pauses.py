"""The longest pauses in each component's traffic, by their dates, so that later rows can fill them.

Of a component they are (MAX_PAUSES, 2) starts and ends. Zeros are none.
"""

import numpy as np

from wakemap.area import Floats
from wakemap.model.publish.watched import Watched
from wakemap.model.settings import present as settings

MAX_PAUSES = 6


def lengths_s(pauses: Floats, last_t: Floats, busy: Floats, watched: Watched) -> Floats:
    """Of (..., k, 2) pauses: the time watched in each, less what the traffic since has taken off.
    `busy` is the share of the time in which there was any."""
    since_s = watched.since(pauses)
    forgotten_s = (since_s[..., 1] - watched.since(last_t)[..., None]) * busy[..., None]
    return (since_s[..., 0] - since_s[..., 1] - forgotten_s / settings.FORGETTING).clip(0)


def between(t: Floats) -> Floats:
    """Those of traffic that was seen at these times, in order."""
    at = np.flatnonzero(np.diff(t) > settings.GAP_S)
    return np.column_stack([t[at], t[at + 1]])


def of_both(lives: Floats, pauses: list[Floats], watched: Watched) -> Floats:
    """Those of two flows together. `lives` has each one's first and last time."""
    first_t, last_t = lives[:, 0].min(), lives[:, 1].max()
    own, other = (
        np.vstack([its, (first_t, life[0]), (life[1], last_t)])
        for life, its in zip(lives, pauses, strict=True)
    )
    starts = np.maximum.outer(own[:, 0], other[:, 0]).ravel()
    ends = np.minimum.outer(own[:, 1], other[:, 1]).ravel()
    both = np.column_stack([starts, ends])[ends - starts > settings.GAP_S]
    lengths = lengths_s(both, np.array(last_t), np.array(0.5), watched)
    kept = both[np.lexsort((-both[:, 1], -lengths))[:MAX_PAUSES]]
    return np.pad(kept, ((0, MAX_PAUSES - len(kept)), (0, 0)))
