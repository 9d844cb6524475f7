"""The bodies of the API's replies. `/openapi.json` is generated from these, docstrings included."""

from collections.abc import Sequence
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from wakemap import model
from wakemap.area import Area
from wakemap.replies import (
    Box,
    Count,
    FeatureCollection,
    FinishedByCraft,
    MapRead,
    Margin,
    MarginCause,
    Matrix,
    Pattern,
    Read,
    Share,
    Time,
    TimeMargin,
    Version,
)

Density = Annotated[float, Meta(ge=0, description="Moving vessels per square kilometre.")]
WatchedS = Annotated[float, Meta(ge=0, description="Seconds of watching, of all sensors together.")]


class Error(Struct):
    """`error` says what is wrong, and what to do."""

    error: str


class Behind(Error):
    """`waiting_for` names the craft that this one waits to hear from."""

    waiting_for: list[str]


class Gone(Error):
    """For a token, `lost` has the entries that no craft has any more. `token` covers the rest."""

    lost: dict[str, Count] | UnsetType = UNSET
    token: str | UnsetType = UNSET


class Unsaved(Error):
    """With `unknown`, `counted` is false if the call is not counted and never will be."""

    state: Literal["pending", "refused", "unknown", "invalid"]
    counted: bool | UnsetType = UNSET


class MeasuredFor(Struct):
    """A craft's number, and the last `generation` that this craft has given."""

    craft: Count
    generation: str


class Saved(Struct):
    """`n` is its place in the stream, or null if that is long forgotten. `token` covers it.
    `watch` is `assumed` if the batch had none, and its sensor was so taken to stand still.
    `ignored` names the columns that were not used. `generation` says which discards the craft
    knows of: state the latest with all rows that are measured from now on. State `measured_for`
    with them too, so that only this craft's discards can take them, wherever they are sent."""

    state: Literal["saved"]
    stream: str
    n: Count | None
    token: str
    generation: str
    measured_for: MeasuredFor
    watch: Literal["assumed"] | UnsetType = UNSET
    ignored: list[str] | UnsetType = UNSET
    outside: Count | UnsetType = UNSET
    """How many rows lay outside the `watch`, if any did."""
    dating: Literal["assumed"] | UnsetType = UNSET
    """The craft was discarded, and nothing proves on which side of that these rows lie."""


class HeldBack(Struct):
    holding_back: Count


class Feed(Struct):
    """`window` is how many of its calls may be in flight at once. The rest is as in `Saved`."""

    feed: str
    window: Count
    generation: str
    measured_for: MeasuredFor


class Place(Struct):
    """The fleet's id and area. Only a shore station has `no_batches`, which names craft to use."""

    fleet: str
    area: Area
    no_batches: str = ""


class RosterNews(Struct):
    """The signed `roster`, in base 64. The rest, by craft's ids, is for the administrator."""

    roster: str
    craft: Count
    silent: list[Count]
    heirs: list[tuple[Count, Count]]
    """Each is a retired craft, and one whose disk has all that it held."""
    apis: list[tuple[Count, str]]
    keepers: list[Count]
    """Those that acknowledged this craft's last save."""
    measurements: list[tuple[Count, Count]]
    """Each is a craft, and how many of its measurements this one counts."""
    formats: list[tuple[Count, Count, Count]]
    """Of each card: its craft, its epoch, and the newest format that the craft reads."""
    unaware: list[Count]
    """The craft that are not known to have heard of their last discard."""
    generation: Count | None
    """That in which this craft saves. Null while it refuses to, since it may have forgotten one."""
    t: float
    """This craft's clock, in Unix time."""


class RosterHeld(Struct):
    roster_version: Count
    bequest: list[bytes] | None
    """Of a retired craft, if asked: a share of what it hands over."""
    after: bytes
    """Asks for the next share, if there is one."""
    confirmation: tuple[Count, Sequence[tuple[Count, Count, Count]]] | None
    """Of a discard: its generation, and its latest feeds' last calls."""


class Health(Struct):
    """`refuses_batches` has the cause and the remedy, while it may have forgotten a discard."""

    ready: bool
    refuses_batches: str | UnsetType = UNSET


class Unready(Error):
    """`refuses_batches` is as in a 200."""

    refuses_batches: str | UnsetType = UNSET


class Event(Struct):
    """The entries that advanced. `token` covers them, if the call had a Wakemap-Token."""

    version: Version
    finished: FinishedByCraft | UnsetType = UNSET
    token: str | UnsetType = UNSET


class Status(Read):
    """Counts are exact, over the whole fleet. `craft` is the one that answered."""

    craft: str
    batches: Count
    measurements: Count
    streams: Count
    area: Area
    unreachable: list[str]
    retired: list[str]
    holding_back: Count
    """Streams whose newest batches are not yet published in full."""
    on_air: float
    """The share of the time since its boot for which this craft's radio has sent. 0 without one."""
    totals: model.Totals | None
    """The sums of all published statistics, once no stream holds any back."""
    off_map: dict[str, Count]
    """By craft, the rows that count in `other` since two of its summaries have not been merged.
    That takes seconds. It lasts while the partial sums are out of reach, or for good if lost."""
    coarse: list[str]
    """The craft of whose rows some detail was given up, since every disk that had it was lost."""
    left_out: list[str]
    """The craft of which a summary is not counted, since all copies of a list of boots are lost."""
    refuses_batches: str | UnsetType = UNSET
    """The cause and the remedy, while this craft may have forgotten a discard."""


SensorState = Literal["traffic", "quiet", "silent", "none", "unknown"]


class Member(Struct):
    """A craft. It is `reachable` if news of it came within 8 s, which is not `confirmed` while it
    may be due to a backlog, or to this craft's own absence. `last_t` is its newest measurement,
    `data_age_s` this craft's clock minus that, and `sector` the box around all its measurements;
    they are null if it has none. `news_age_s` is the time since news of it came, or at most since
    this craft started, and `api` where browsers find it. As of that news: `link_loss` is the share
    of packets that its typical link loses, `behind_s` the time since it last held all that a
    neighbour did, and `receiver_silent_s` the time since its live feed heard anything, if it has
    one. These three are coarse, and 0 while all is well. `saved_s_ago` is the time since a batch
    of it was counted here, unless that came in a backlog. It `moves` if it watches one place
    after another, and its `sector` then says little. With `watch_unsaid`, its rows show that it
    moves, but its batches do not say what was watched. `last_watched` is its newest row or watch.
    If it is out of reach or has no `sector`, `last_water` is the box around what it watched in the
    five minutes up to then.
    Its `sensor` has `traffic` if it sent rows within about two minutes. It is `quiet` if it sent
    none, but a batch or a receiver's line came, and `silent` if nothing did. It is `none` if
    nothing ever has, and `unknown` out of reach, or just after this craft's start. A shore
    `station` takes no batches."""

    name: str
    host: str | None
    reachable: bool
    confirmed: bool
    retired: bool
    last_t: float | None = None
    data_age_s: float | None = None
    sector: Box | None = None
    news_age_s: float | None = None
    saved_s_ago: float | None = None
    api: str | None = None
    link_loss: Share | None = None
    behind_s: float | None = None
    receiver_silent_s: float | None = None
    moves: bool = False
    watch_unsaid: bool = False
    last_watched: float | None = None
    last_water: Box | None = None
    sensor: SensorState = "none"
    station: bool = False


class BoxedArea(Box):
    lon: float
    lat: float
    width_m: float
    height_m: float


class Fleet(Read):
    """`sensors_silent_s` is the time since a batch was counted, or a receiver heard anything.
    `sensors_heard` is false if it may be longer, as after this craft's start. `now_t` is this
    craft's clock. `places_digest` changes when the named places do."""

    craft: list[Member]
    area: BoxedArea
    served_by: str
    now_t: float
    sensors_silent_s: float
    sensors_heard: bool
    time_zone: str
    places_digest: Count


class Patterns(MapRead):
    """The patterns' measurements and `other` sum to `measurements`."""

    patterns: list[Pattern]
    other: Count
    measurements: Count


class OnePattern(MapRead):
    pattern: Pattern


class Part(Struct, gc=False):
    """One Gaussian of a candidate's mixture."""

    weight: Share
    vx: float
    vy: float
    cov: Matrix


class Candidate(Struct, gc=False):
    """One pattern's traffic at a point; `pattern` is null for traffic that fits none. `weight` is
    its share of the moving traffic. `cov` is the covariance of one vessel's measured velocity, and
    `mean_cov` that of the estimate. Where one Gaussian describes it poorly it has `parts`, whose
    weights sum to its own."""

    pattern: str | None
    weight: Share
    vx: float
    vy: float
    cov: Matrix
    mean_cov: Matrix
    parts: list[Part] | UnsetType = UNSET


class Point(MapRead):
    """Candidates come heaviest first. There are none where the fleet knows nothing. Where
    `watched_s` is 0, so is `density`: the water is not known to be empty."""

    density: Density
    density_margin: Margin
    margin_cause: MarginCause
    watched_s: WatchedS
    last_watched: Time | None
    last_watched_margin: TimeMargin
    candidates: list[Candidate]


class Points(MapRead):
    """A density and a list of candidates for each point, in order."""

    points: list[list[Candidate]]
    densities: list[Density]
    density_margins: list[Margin]
    margin_causes: list[MarginCause]
    watched_s: list[WatchedS]
    last_watched: list[Time | None]
    last_watched_margins: list[TimeMargin]


class Columns(MapRead):
    """`Points` as one array for each field. `point` is the index of each candidate's point, and
    `part_candidate` that of each part's candidate. In MessagePack all but `pattern` and
    `margin_causes` are little-endian bytes: int32 for those two, and else float64, with NaN for
    null."""

    densities: list[Density]
    density_margins: list[Margin]
    margin_causes: list[MarginCause]
    watched_s: list[WatchedS]
    last_watched: list[Time | None]
    last_watched_margins: list[TimeMargin]
    point: list[int]
    pattern: list[str | None]
    weight: list[Share]
    vx: list[float]
    vy: list[float]
    cov: list[Matrix]
    mean_cov: list[Matrix]
    part_candidate: list[int]
    part_weight: list[Share]
    part_vx: list[float]
    part_vy: list[float]
    part_cov: list[Matrix]


class Cells(MapRead):
    """The water at the centres of a grid's cells: by rows from the south, each from the west."""

    lon: list[float]
    lat: list[float]
    densities: list[Density]
    density_margins: list[Margin]
    margin_causes: list[MarginCause]
    watched_s: list[WatchedS]
    last_watched: list[Time | None]
    last_watched_margins: list[TimeMargin]


class Flows(MapRead):
    """Each pattern as a GeoJSON feature."""

    flows: FeatureCollection
