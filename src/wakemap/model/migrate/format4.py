"""Reads the bodies of release 0.7.0. They have today's layout, with no timetables."""

from functools import cache

from wakemap.kernels import codec
from wakemap.model.publish import body as bodies
from wakemap.model.publish import hours, priors

FORMAT = 4


@cache
def coder() -> codec.Codec:
    extras, steps = bodies.EXTRAS | {"hours": (0, hours.HOURS)}, (0, hours.MOST_STEPS)
    entries = *bodies.ENTRIES[: -len(hours.LIMITS)], (0, hours.HOURS - 1), steps, steps
    return bodies.make_codec(
        (FORMAT, 1, 2), extras.values(), bodies.FIELDS.values(), priors.TABLE, entries=entries
    )
