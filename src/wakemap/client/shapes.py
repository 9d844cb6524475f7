"""The keys of the replies that come as plain dictionaries, for editors and type checkers.

`/openapi.json` says what they mean, under the same names. A test holds the two together.
"""

from typing import Literal, NotRequired, TypedDict

from wakemap.replies import FeatureCollection, MarginCause, Pattern


class Finished(TypedDict):
    before: int
    batches: int


class Read(TypedDict):
    version: dict[str, int]
    finished: dict[str, Finished]
    repeats: int
    token: str
    digest: str


class MapRead(Read):
    left_out: NotRequired[list[str]]
    period: Literal["present", "all"]
    at: NotRequired[float]


class Area(TypedDict):
    lon: float
    lat: float
    width_m: float
    height_m: float


class Totals(TypedDict):
    cells: list[float]
    untracked: list[float]


class Status(Read):
    craft: str
    batches: int
    measurements: int
    streams: int
    area: Area
    unreachable: list[str]
    retired: list[str]
    holding_back: int
    on_air: float
    totals: Totals | None
    off_map: dict[str, int]
    coarse: list[str]
    left_out: list[str]
    refuses_batches: NotRequired[str]


class Patterns(MapRead):
    patterns: list[Pattern]
    other: int
    measurements: int


class OnePattern(MapRead):
    pattern: Pattern


class Part(TypedDict):
    weight: float
    vx: float
    vy: float
    cov: list[list[float]]


class Candidate(Part):
    pattern: str | None
    mean_cov: list[list[float]]
    parts: NotRequired[list[Part]]


class Point(MapRead):
    density: float
    density_margin: list[float]
    margin_cause: MarginCause
    watched_s: float
    last_watched: float | None
    last_watched_margin: list[float | None]
    candidates: list[Candidate]


class Points(MapRead):
    points: list[list[Candidate]]
    densities: list[float]
    density_margins: list[list[float]]
    margin_causes: list[MarginCause]
    watched_s: list[float]
    last_watched: list[float | None]
    last_watched_margins: list[list[float | None]]


class Flows(MapRead):
    flows: FeatureCollection
