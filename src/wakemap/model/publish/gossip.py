"""The coarse body: what of a fine body is worth every craft's radio bytes."""


def publish(coarse: bytes, fine: bytes) -> bytes:
    """The coarse body that follows `coarse`, once the stream has reached `fine`."""
    return fine
