"""The replies about past days, whose types a station and the Python client share."""

from collections.abc import Iterable
from datetime import date
from typing import Annotated, Literal, NotRequired, TypedDict

from msgspec import Meta

from wakemap.replies import (
    Count,
    FinishedByCraft,
    Margin,
    MarginCause,
    Share,
    Time,
    TimeMargin,
    Version,
)


class Misdirected(TypedDict):
    """`error` says what is wrong. A craft that is asked about past days names the `stations`."""

    error: str
    stations: NotRequired[list[str]]


class Missing(TypedDict):
    """The answer may lack up to so many `rows` of that craft and day, or some of its watch."""

    craft: str
    day: str
    rows: Count
    last_day: NotRequired[Annotated[str, Meta(description="In a long list, a range's last day.")]]
    other_craft: NotRequired[Annotated[int, Meta(description="`rows` is also of so many others.")]]
    unheard: NotRequired[Annotated[bool, Meta(description="Not heard since the day ended.")]]


def lacked_days(missing: Iterable[Missing]) -> list[str]:
    """Each day that some entry covers, in order."""
    spans = {(its["day"], its.get("last_day", its["day"])) for its in missing}
    ends = ([date.fromisoformat(end).toordinal() for end in span] for span in spans)
    days = {day for first, last in ends for day in range(first, last + 1)}
    return [str(date.fromordinal(day)) for day in sorted(days)]


_Dates = TypedDict("_Dates", {"from": str, "to": str})


class _Days(_Dates):
    hours: Annotated[float, Meta(ge=0, description="Those watched, in whole or in part.")]
    missing: list[Missing]


class _PlacesDays(_Days):
    watched: Share
    watched_s: Annotated[float, Meta(ge=0, description="By all sensors, added up.")]
    last_watched: Time | None
    last_watched_margin: TimeMargin


class GateDays(_PlacesDays):
    """Vessels an hour, in the `hours` of those days."""

    rightward: float
    leftward: float
    margins: dict[Literal["rightward", "leftward"], Margin]
    margin_causes: dict[Literal["rightward", "leftward"], MarginCause]


class ZoneDays(_PlacesDays):
    """The vessels under way, on average over the `hours` of those days."""

    vessels: float
    margin: Margin
    margin_cause: MarginCause


class CellsDays(_Days):
    """Means over each cell, by rows from the south. `hours` is that of the watched cells."""

    densities: list[float]
    density_margins: list[Margin]
    margin_causes: list[MarginCause]
    watched_s: list[float]
    last_watched: list[Time | None]
    last_watched_margins: list[TimeMargin]


class _PastRead(TypedDict):
    version: Version
    finished: FinishedByCraft
    repeats: Count
    token: str
    digest: str
    left_out: NotRequired[list[str]]
    time_zone: str
    measured: NotRequired[Annotated[list[str], Meta(description="The first and the last day.")]]
    note: NotRequired[Annotated[str, Meta(description="Why `hours` is 0.")]]
    short_of_room: NotRequired[Annotated[list[str], Meta(description="Their disks are.")]]


class PastGate(GateDays, _PastRead):
    periods: NotRequired[list[GateDays]]


class PastZone(ZoneDays, _PastRead):
    periods: NotRequired[list[ZoneDays]]


class PastCells(CellsDays, _PastRead):
    lon: list[float]
    lat: list[float]
    periods: NotRequired[list[CellsDays]]


EventKind = Literal["stopped", "closed", "opened", "leapt", "silent", "heard"]


class LoggedEvent(TypedDict):
    """`t` is when it was logged. It is of a `place` and a `day`, or else of a `craft`."""

    id: int
    t: Time
    kind: EventKind
    text: str
    place: NotRequired[str]
    day: NotRequired[str]
    craft: NotRequired[str]


class LoggedEvents(TypedDict):
    events: list[LoggedEvent]
