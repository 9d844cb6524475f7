"""Reads the bodies of release 0.8.0. They have today's layout, but other differences."""

from functools import cache

from wakemap.kernels import codec
from wakemap.model.publish import body as bodies
from wakemap.model.publish import priors

FORMAT = 5


@cache
def coder() -> codec.Codec:
    extras, fields = bodies.EXTRAS.values(), bodies.FIELDS.values()
    return bodies.make_codec((FORMAT, 2, 2), extras, fields, priors.TABLE)
