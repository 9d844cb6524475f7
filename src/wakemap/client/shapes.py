"""The keys of the replies that come as plain dictionaries, for editors and type checkers.

`/openapi.json` says what they mean, under the same names. A test holds the two together.
"""

from typing import Literal, NotRequired, TypedDict

State = Literal["active", "dormant", "unlisted"]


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


class Box(TypedDict):
    x0: float
    y0: float
    x1: float
    y1: float
    west: float
    south: float
    east: float
    north: float


class Position(TypedDict):
    x: float
    y: float
    lon: float
    lat: float


class Pattern(TypedDict):
    id: str
    name: str | None
    state: State
    measurements: int
    vessels: float
    aliases: list[str]
    craft: list[str]
    extent: Box
    centre: Position
    speed: float
    course: float
    first_seen: float
    last_seen: float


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
    watched_s: float
    last_watched: float | None
    candidates: list[Candidate]


class Points(MapRead):
    points: list[list[Candidate]]
    densities: list[float]
    watched_s: list[float]
    last_watched: list[float | None]


class MultiLineString(TypedDict):
    type: Literal["MultiLineString"]
    coordinates: list[list[list[float]]]


class FlowProperties(TypedDict):
    pattern: str
    name: str | None
    state: State
    measurements: int
    speed_m_s: float
    course_deg: float
    first_seen: float
    last_seen: float
    line_speeds_m_s: list[float]


class Feature(TypedDict):
    type: Literal["Feature"]
    id: str
    geometry: MultiLineString
    properties: FlowProperties


class FeatureCollection(TypedDict):
    type: Literal["FeatureCollection"]
    features: list[Feature]


class Flows(MapRead):
    flows: FeatureCollection
