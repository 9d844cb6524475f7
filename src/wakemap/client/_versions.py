"""What a read's `version` and `finished` say about one stream."""

from collections.abc import Mapping
from typing import Any


def is_finished(reply: Mapping[str, Any], stream: str) -> bool:
    """Whether the read counts every saved batch of the stream, which has left its `version`."""
    craft, round_ = stream.partition("-")[0], int(stream.partition(".")[2] or 0)
    return bool(round_ < reply.get("finished", {}).get(craft, {"before": 0})["before"])


def reflects(reply: Mapping[str, Any], stream: str, n: int) -> bool:
    """Whether the read counts the batch that was saved as number `n` of this stream."""
    return bool(reply.get("version", {}).get(stream, 0) >= n) or is_finished(reply, stream)
