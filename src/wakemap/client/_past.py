"""An operator's questions about past days. Only a station answers them."""

from collections.abc import Mapping
from datetime import date
from typing import Any, Literal, cast
from urllib.parse import urlencode

from numpy.typing import ArrayLike

from wakemap.past_replies import LoggedEvent, PastCells, PastGate, PastZone

Day = date | str
"""One of the fleet's civil days: a date, or as "2020-12-01"."""
By = Literal["day", "week", "month"] | None


def _path(call: str, first: Day, last: Day, by: By, whole: bool, **more: float) -> str:
    query = {"from": first, "to": last, "by": by, "whole": "true" if whole else None} | more
    return f"/v1/{call}?{urlencode({k: v for k, v in query.items() if v is not None})}"


class AsyncPast:
    """Both days are included. `by` adds `periods`. `whole` waits until nothing is `missing`, for as
    long as the session's patience lasts."""

    async def read(self, path: str, body: Mapping[str, Any] | None = None) -> dict[str, Any]:
        raise NotImplementedError

    async def events(self, since: int = 0) -> list[LoggedEvent]:
        """All of a station's that follow the one of this id, the oldest first. A station that has
        no such id gives all that it has."""
        events = list[LoggedEvent]()
        while more := (await self.read(f"/v1/events?since={since:d}"))["events"]:
            events, since = events + more, more[-1]["id"]
        return events

    async def past_gate(
        self, first: Day, last: Day, by: By = None, *, whole: bool = False, **line: ArrayLike
    ) -> PastGate:
        """The vessels an hour that crossed a line: `x=, y=` or `lon=, lat=`."""
        return cast(PastGate, await self.read(_path("gate", first, last, by, whole), line))

    async def past_zone(
        self, first: Day, last: Day, by: By = None, *, whole: bool = False, **corners: ArrayLike
    ) -> PastZone:
        """The vessels that were under way in a polygon, on average."""
        return cast(PastZone, await self.read(_path("zone", first, last, by, whole), corners))

    async def past_density(
        self, first: Day, last: Day, by: By = None, *, whole: bool = False, **cells: float
    ) -> PastCells:
        """Of the area, or of `west=, south=, east=, north=`, in `columns=` and `rows=`."""
        return cast(PastCells, await self.read(_path("density", first, last, by, whole, **cells)))
