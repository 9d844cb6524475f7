"""Raises the format that the fleet writes, once every serving craft's card says that it reads it.

Cards outlast an absence, so the craft need never be up together.
"""

from collections.abc import Iterable

from wakemap.admin.authority import Authority
from wakemap.errors import WakemapError

_HANDS_OVER_DAYS = 9


def check_hands_over(authority: Authority, crafts: Iterable[int]) -> None:
    """Before a retirement. A craft of release 0.9.0 would leave its days on its own disk."""
    formats, serving = authority.newest_formats, authority.crafts()
    old = (craft for craft in crafts if formats.get(craft, _HANDS_OVER_DAYS) < _HANDS_OVER_DAYS)
    names = [
        authority.name(its) for its in old if its in serving and authority.measurements.get(its)
    ]
    if names:
        raise WakemapError(
            f"nothing is changed: these last ran a release that hands over no past days:"
            f" {', '.join(names)}. Upgrade each and let it run once in reach of the fleet, and then"
            " retire it. If one is gone for good, retire it with --stolen"
        )


def upgrade(authority: Authority) -> bool:
    """By one format. False if the fleet has the newest that the command's release knows."""
    now = authority.roster().format
    wanted, formats = min(now + 1, authority.release.format), authority.newest_formats
    if wanted > now and not authority.reached:
        raise WakemapError("nothing is changed: no craft is known to run. Give one as --api")
    serving = authority.serving()
    if behind := [name for craft, name in serving.items() if formats.get(craft, now) < wanted]:
        raise WakemapError(
            f"nothing is changed: these are not known to read format {wanted}: {', '.join(behind)}."
            " Upgrade each and let it run once in reach of the fleet. If one is gone for good,"
            " retire it with --stolen"
        )
    if wanted > now:
        authority.set_format(wanted)
    return wanted > now
