from wakemap.model import Candidates

def write(
    found: Candidates, first: int, last: int, heads: list[bytes], texts: list[bytes], msgpack: bool
) -> bytes: ...
