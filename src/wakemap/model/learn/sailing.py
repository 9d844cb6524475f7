"""Tells a clock that has stepped back from older rows: after a step, the same vessels sail on."""

import numpy as np
from numpy.typing import NDArray

from wakemap.batch import Batch
from wakemap.model.settings import learn as settings
from wakemap.model.settings.present import SLACK_S

_FEWEST = 3
_FIRST_S = 60
"""Only a batch's first rows are asked, before other vessels have come."""
_NAMED = 100.0, 0.2, 0.5
_UNNAMED = 30.0, 0.05, 0.8
"""With ids and without: how far off its track a vessel may be, in metres and as a share of the way,
and the share of the vessels that must agree."""


def offset_s(atoms: NDArray[np.void], interval_s: float, rows: Batch, now: int) -> float | None:
    """What to add to the rows' times, if by their places most of them come soon after `now`."""
    early = rows.t <= rows.t.min() + min(_FIRST_S, np.inf if rows.track is not None else interval_s)
    rows = rows[early & (np.hypot(rows.vx, rows.vy) > 2 * settings.MOVING_M_S)]
    if rows.track is not None:  # A ferry is at the same place after each round of its timetable.
        row, atom = (rows.track[:, None] == atoms["track"]).nonzero()
        back = rows.vx[row] * atoms["z"][atom, 2] + rows.vy[row] * atoms["z"][atom, 3] < 0
        rows = rows[~np.isin(rows.track, rows.track[row[back]])]
    ago_s = now - atoms["last_t"]
    atoms = atoms[(atoms["live"] > 0) & (ago_s < settings.GAP_S) & (ago_s > -SLACK_S)]
    if rows.track is None:
        names, longest_s = np.arange(len(rows)), 4 * interval_s
        row, atom = np.indices((len(rows), len(atoms))).reshape(2, -1)
    else:
        names, longest_s = rows.track, settings.GAP_S
        row, atom = (names[:, None] == atoms["track"]).nonzero()
    least_m, share, agreeing = _UNNAMED if rows.track is None else _NAMED
    place, velocity = np.ascontiguousarray(atoms["last"][atom]).view(complex).T
    way, own = (rows.x + 1j * rows.y)[row] - place, (rows.vx + 1j * rows.vy)[row]
    speed = np.abs(own)
    sailed = way * own.conj() / (speed * speed)
    fits = np.abs(sailed.imag) * speed < least_m + share * np.abs(way)
    fits &= (np.abs(own - velocity) < 1 + 2 * share * speed) & (sailed.real < longest_s)
    t = atoms["last_t"][atom] + sailed.real
    fits &= (sailed.real > -SLACK_S / 2) & (t > now - SLACK_S)
    if not fits.any():
        return None
    offsets = (t - rows.t[row])[fits]
    middle = float(np.median(offsets))
    agree = np.abs(offsets - middle) < SLACK_S + share * sailed.real[fits]
    enough = max(_FEWEST, agreeing * len(np.unique(names)))
    return middle if len(np.unique(names[row[fits][agree]])) >= enough else None
