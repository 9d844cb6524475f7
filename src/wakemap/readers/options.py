"""What a user may say about a source."""

from collections.abc import Mapping
from dataclasses import dataclass, field


@dataclass(frozen=True, slots=True)
class TableOptions:
    """Needed only where the table itself leaves something open."""

    columns: Mapping[str, str] = field(default_factory=dict)
    time_format: str | None = None
    speed_unit: str | None = None
    negative_course: str | None = None
    raw_ais: bool = False
    positions_only: bool = False
    """Velocities come from each track's positions, as they do in a table that has no others."""
    ais: bool | None = None
    """Whether the rows are AIS reports. By default, those are that have an MMSI."""
    rest_m_s: float = 0.0
    """A slower report that has no course is taken to be at rest, and not skipped."""
    is_counted: bool = True
    """Whether its vessels go into a map, which must know what kind of sensor saw them."""


@dataclass(frozen=True, slots=True)
class FileOptions:
    table: TableOptions = field(default_factory=TableOptions)
    start_t: float | None = None
    """When an NMEA log without times began."""
    radar_at: tuple[float, float] | None = None
    """The longitude and latitude of a radar that does not move."""
    radar_reference: str | None = None
    """`true` or `relative`, for a radar that does not say which its bearings and courses are."""
    baud: int = 38400
    """Of a serial port."""
    mavlink_system: int | None = None
    """The craft's, on a link that carries several vehicles."""
