"""The `wakemap` command of a release with a later format, none of whose messages today's can read.

python tests/later_release.py node ...
"""

import logging
from functools import cache

from wakemap import cli
from wakemap.release import Release
from wakemap.roster import FORMAT

MARK = b"\xc1" * 4
"""No datagram or frame of today begins so."""


@cache
def _log_once(format_):
    logging.getLogger(__name__).info("read a message of format %d", format_)


class Later(Release):
    def to_wire(self, message, fleets_format):
        return MARK + message[::-1] if fleets_format == self.format else message

    def from_wire(self, message):
        is_later = message.startswith(MARK)
        _log_once(FORMAT + is_later)
        return message.removeprefix(MARK)[::-1] if is_later else message


LATER = Later("later", FORMAT + 1)

if __name__ == "__main__":
    cli.main(LATER)
