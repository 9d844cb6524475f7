"""Reads what releases 0.1.0 and 0.2.0 stored."""

from wakemap.model.publish.body import patch


def upgrade(whole: bytes) -> bytes:
    """The body of a whole summary of format 1."""
    return patch(b"", whole)
