"""What differs between two releases that run in one fleet. See journal/rolling-upgrades.md.

A release reads its own format and the one before, and writes the one that the roster names.
"""

from dataclasses import dataclass, field
from importlib.metadata import version

from wakemap.errors import WakemapError
from wakemap.roster import FIRST_FORMAT, FORMAT


@dataclass(frozen=True)
class Release:
    name: str = field(default_factory=lambda: version("wakemap"))
    """Digests include it, since another release may answer otherwise from the same summaries."""
    format: int = FORMAT
    """The newest that it reads."""

    def check(self, fleets_format: int) -> None:
        """Raises if it cannot read what the fleet writes."""
        if fleets_format > self.format:
            raise WakemapError(
                f"the fleet has gone on to format {fleets_format}, and release {self.name} reads"
                f" only up to {self.format}. Upgrade wakemap on this machine"
            )

    def check_writes(self, fleets_format: int) -> None:
        """Raises if it cannot take part in such a fleet."""
        self.check(fleets_format)
        if fleets_format < max(self.format - 1, FIRST_FORMAT):
            raise WakemapError(
                f"the fleet writes format {fleets_format}, which release {self.name} has left"
                f" behind. Install one of format {fleets_format + 1}, and run `wakemap upgrade`"
                " first. If the fleet has had that, install a current bundle"
            )

    def to_wire(self, message: bytes, fleets_format: int) -> bytes:
        """One of the core's datagrams or frames, as the fleet writes them.

        The first format has none before it, so there is nothing to convert yet.
        """
        return message

    def from_wire(self, message: bytes) -> bytes:
        """The inverse, for either format. Raises ValueError if it is malformed."""
        return message
