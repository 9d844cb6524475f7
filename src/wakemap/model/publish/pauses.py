"""When each component was seen: its *life*, and the longest *pauses* in that.

They are kept by their dates, so that later rows can fill them. Of a component they are
(1 + MAX_PAUSES, 2) starts and ends, the life first. NaN is none.
"""

import numpy as np

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints, starts
from wakemap.model.publish.spans import Spans
from wakemap.model.settings import present as settings

MAX_PAUSES = 6


def never(components: int) -> Floats:
    return np.full((components, 1 + MAX_PAUSES, 2), np.nan)


def note(seen: Floats, ids: Ints, first_t: Floats, last_t: Floats, watched: Spans) -> Ints:
    """Adds stretches in which these components were seen. Returns those whose pauses may have
    changed."""
    order = ids.argsort(kind="stable")
    own = ids[order][at := starts(ids[order])]
    began, ended = np.minimum.reduceat(first_t[order], at), np.maximum.reduceat(last_t[order], at)
    was_first_t, was_last_t = seen[own, 0].T
    unusual = np.fmax(np.fmax(ended - was_last_t, was_last_t - began), ended - began)
    for key in (changed := own[unusual > settings.GAP_S]).tolist():
        stretches = np.transpose([first_t[ids == key], last_t[ids == key]])[:, None, None]
        seen[key] = of_all([seen[key, None], *stretches], watched)[0]
    seen[own, 0] = np.transpose([np.fmin(was_first_t, began), np.fmax(was_last_t, ended)])
    return changed


def lengths_s(pauses: Floats, last_t: Floats, busy: Floats | float, watched: Spans) -> Floats:
    """Of (n, k, 2) pauses: the time watched in each, less what the traffic since has taken off.
    `busy` is the share of the time in which there was any."""
    since_s = watched.since(pauses)
    forgotten_s = (since_s[..., 1].T - watched.since(last_t)) * busy / settings.FORGETTING
    return np.fmax(since_s[..., 0] - since_s[..., 1] - forgotten_s.T, 0)


def of_all(seen: list[Floats], watched: Spans) -> Floats:
    """Those of several (n, k, 2) together. With k = 1 there is no pause."""
    lives = np.hstack([each[:, :1] for each in seen])
    paused = np.hstack([each[:, 1:] for each in seen])
    # Traffic pauses where the i-th stretch to end does so before the next one starts.
    begins, ends = (np.sort(np.hstack([lives[..., k], paused[..., 1 - k]])) for k in (0, 1))
    gaps = np.stack([ends[:, :-1], begins[:, 1:]], axis=-1)
    gaps[~(gaps[..., 1] - gaps[..., 0] > settings.GAP_S)] = np.nan
    found = never(len(lives))
    found[:, 0, 0], found[:, 0, 1] = begins[:, 0], np.fmax.reduce(ends, axis=1)
    order = np.lexsort((-gaps[..., 1], -lengths_s(gaps, found[:, 0, 1], 0.5, watched)))
    kept = np.take_along_axis(gaps, order[:, :MAX_PAUSES, None], 1)
    found[:, 1 : 1 + kept.shape[1]] = kept
    return found
