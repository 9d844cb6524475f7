"""Raises the format that the fleet writes, once every serving craft's card says that it reads it.

Cards outlast an absence, so the craft need never be up together.
"""

from wakemap.admin.authority import Authority
from wakemap.errors import WakemapError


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
            " Upgrade each and let it run once in reach of the fleet, or retire it"
        )
    if wanted > now:
        authority.set_format(wanted)
    return wanted > now
