"""Runs a craft that can be partitioned without a firewall, and so without root.

    python -m wakemap.lab.commands._cuttable SIDES.json node ...

The file maps peer addresses to sides. The craft's socket drops what it sends to another side.
"""

import json
import sys
import time
from functools import lru_cache
from pathlib import Path

from wakemap import cli


def main() -> None:
    path = Path(sys.argv.pop(1))
    me = sys.argv[sys.argv.index("--peer") + 1]
    cli.use_one_blas_thread()
    from wakemap.node.links.direct import Direct

    emit = Direct._emit

    @lru_cache(1)
    def sides(tenth_of_a_second: int) -> dict[str, int]:
        return json.loads(path.read_bytes())

    def emit_within_side(link: Direct, address: str, packet: bytes) -> None:
        side = sides(int(time.monotonic() * 10))
        if me not in side or side.get(address, side[me]) == side[me]:
            emit(link, address, packet)

    Direct._emit = emit_within_side  # type: ignore[method-assign,assignment]
    cli.main()


if __name__ == "__main__":
    main()
