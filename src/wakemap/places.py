"""The fleet's named gates and zones: from GeoJSON, to GeoJSON, and as the roster holds them.

Each is a label of its own, under a hash of its name without capitals. One more has their order.
Format 8 has one label for all. That stays, for the places that have not changed since.
"""

import json
import math
import re
import unicodedata
import zlib
from collections.abc import Iterable
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path
from typing import Any, Literal, NamedTuple, NotRequired, TypedDict

import msgspec
import numpy as np

from wakemap import labels, naming
from wakemap.area import MARGIN_M, Area, Floats
from wakemap.errors import WakemapError
from wakemap.roster import PLACES, Roster

MOST_PLACES, MOST_POINTS = 50, 600
"""In all, since a craft that has been away may need them all by radio. A join may pass these."""
MOST_POINTS_OF = {"gate": 32, "zone": 256}
_EACH, _ORDER = f"{PLACES}/", f"{PLACES} in order"


class Place(NamedTuple):
    name: str
    kind: Literal["gate", "zone"]
    lon: list[float]
    lat: list[float]

    @property
    def points(self) -> dict[str, Any]:
        """As `gate` and `zone` take them."""
        return {"lon": self.lon, "lat": self.lat}

    def shape(self, area: Area) -> Any:
        """A line or a polygon of shapely's, in metres."""
        import shapely

        made = shapely.LineString if self.kind == "gate" else shapely.Polygon
        return made(np.column_stack(area.to_xy(self.lon, self.lat)))


class Features(TypedDict):
    """GeoJSON. Each feature is a line, for a gate, or a polygon, and has a property `name`."""

    type: Literal["FeatureCollection"]
    features: list[Any]
    crs: NotRequired[Any]
    seen: NotRequired[dict[str, int]]
    edits: NotRequired[dict[str, int]]
    if_edits: NotRequired[dict[str, int]]


def folded(name: str) -> str:
    """Places are told apart by this."""
    return unicodedata.normalize("NFC", " ".join(name.split())).casefold()


def _key(name: str) -> str:
    """It outlasts its place, so it is short."""
    return _EACH + blake2b(folded(name).encode(), digest_size=8).hexdigest()


def of_roster(roster: Roster) -> list[Place]:
    texts, values = roster.all_labels, roster.values or {}
    old = {
        folded(its.name): its for its in _read(texts.get(PLACES)) if _key(its.name) not in values
    }
    own = ((k, its) for k in texts if k.startswith(_EACH) for its in _read(f"[{texts[k]}]"))
    found = old | dict(sorted((folded(its.name), its) for k, its in own if _key(its.name) == k))
    in_order = dict.fromkeys([*texts.get(_ORDER, "").split("\n"), *found])
    return [found[name] for name in in_order if name in found]


def _read(text: str | None) -> list[Place]:
    """What a faulty member has garbled is no place, and so stops no read and no new file."""
    with suppress(msgspec.DecodeError):
        places = msgspec.json.decode(text or "[]", type=list[Place])
        return [place for place in places if len(place.lon) == len(place.lat) > 1]
    return []


def in_roster(roster: Roster, places: list[Place]) -> Roster:
    """They replace all that it had. Only the labels of those that differ are changed."""
    if roster.format < labels.FORMAT:
        return naming.labelled(roster, {PLACES: _text(places)})
    old, new = ({folded(its.name): its for its in each} for each in (of_roster(roster), places))
    changed = (name for name in old | new if old.get(name) != new.get(name))
    roster = naming.labelled(roster, {_key(name): _text(new.get(name)) for name in changed})
    is_in_order = of_roster(roster) == places
    return roster if is_in_order else naming.labelled(roster, {_ORDER: "\n".join(new)})


def _text(places: Place | list[Place] | None) -> str | None:
    return msgspec.json.encode(places).decode() if places else None


def checksums(places: list[Place]) -> dict[str, int]:
    return {folded(place.name): zlib.crc32(msgspec.json.encode(place)) for place in places}


def digest(roster: Roster) -> int:
    """It changes with the places, and is 0 without any."""
    return zlib.crc32((_text(of_roster(roster)) or "").encode())


def geojson(places: list[Place]) -> dict[str, Any]:
    def feature(place: Place) -> dict[str, Any]:
        line = [*zip(place.lon, place.lat, strict=True)]
        geometry: dict[str, Any] = {"type": "LineString", "coordinates": line}
        if place.kind == "zone":
            geometry = {"type": "Polygon", "coordinates": [[*line, line[0]]]}
        properties = {"name": place.name, "kind": place.kind}
        return {"type": "Feature", "properties": properties, "geometry": geometry}

    return {"type": "FeatureCollection", "features": [*map(feature, places)]}


def load(path: Path) -> dict[str, Any]:
    try:
        return dict(json.loads(path.read_bytes()))
    except (ValueError, TypeError, RecursionError) as error:
        raise WakemapError(f"{path} is not GeoJSON ({error}); save it as that, in UTF-8") from None


def of_geojson(given: dict[str, Any], most: float = math.inf) -> list[Place]:
    """Only their form is checked. See `replaced`."""
    features = [given] if given.get("type") == "Feature" else given.get("features")
    if not isinstance(features, list):
        raise WakemapError("that is no GeoJSON FeatureCollection; give features with a `name`")
    if len(features) > most:
        raise WakemapError(f"that is {len(features)} places; a fleet has {MOST_PLACES} at most")
    places = []
    for number, feature in enumerate(features, 1):
        called = f"feature {number}"
        try:
            called = repr(name := _name(feature))
            kind, points = _outline(feature.get("geometry"))
            places.append(Place(name, kind, *_degrees(points, given.get("crs")).T.tolist()))
        except (ValueError, TypeError, LookupError, AttributeError, OverflowError):
            raise WakemapError(f"{called} is not valid GeoJSON") from None
        except WakemapError as error:
            raise WakemapError(f"{called}: {error}") from None
    return places


def _name(feature: dict[str, Any]) -> str:
    for key, name in (feature.get("properties") or {}).items():
        if key.lower() == "name" and isinstance(name, str | int) and name != "":
            return naming.plain(unicodedata.normalize("NFC", str(name)))  # As it is typed.
    raise WakemapError("it has no name; give it a property `name`")


def _outline(geometry: Any) -> tuple[Literal["gate", "zone"], Floats]:
    match geometry:
        case {"type": "MultiLineString" | "MultiPolygon" as kind, "coordinates": [part]}:
            return _outline({"type": kind.removeprefix("Multi"), "coordinates": part})
        case {"type": "MultiLineString" | "MultiPolygon", "coordinates": [_, _, *_]}:
            raise WakemapError("it has several parts; make each a feature with a name of its own")
        case {"type": "LineString", "coordinates": [_, _, *_] as line}:
            return "gate", np.array([(x, y) for x, y, *_ in line], float)
        case {"type": "Polygon", "coordinates": [[_, _, _, *_] as ring]}:
            ring = ring[:-1] if ring[0] == ring[-1] else ring
            return "zone", np.array([(x, y) for x, y, *_ in ring], float)
        case {"type": "Polygon", "coordinates": [_, _, *_]}:
            raise WakemapError("it has a hole; delete that, or split the polygon")
    raise WakemapError("it has neither a line, for a gate, nor a polygon, for a zone")


def _system(crs: Any) -> str:
    """GeoJSON of 2008 gives a name or a link, and its drafts a code."""
    match crs:
        case {"type": str(kind), "properties": {"code": code}}:
            return f"{kind}:{code}"
        case {"properties": {"name": name}} | {"properties": {"href": name}} | name:
            return str(name)


def _degrees(points: Floats, crs: object) -> Floats:
    """To about a metre. QGIS saves a layer in its own system, and names that first."""
    if crs:
        import pyproj

        try:
            if not re.fullmatch(r"[\w:/.,# -]{1,200}", system := _system(crs)):
                raise pyproj.ProjError("a definition, which may name files")
            to_degrees = pyproj.Transformer.from_crs(system, 4326, always_xy=True)
        except pyproj.ProjError:
            raise WakemapError(f"{system:.200} is not known; save it in EPSG:4326") from None
        points = np.column_stack(to_degrees.transform(*points.T))
    if not (abs(points) <= (360, 90)).all():
        raise WakemapError("it is not in degrees of longitude, latitude; save it in EPSG:4326")
    return (points - 360 * np.round(points / 360)).round(5)


def replaced(
    roster: Roster, given: dict[str, Any], area: Area, seen: dict[str, int] | None = None
) -> Roster:
    """Some GeoJSON replaces the places, but for those that its sender has not `seen` so."""
    held = of_roster(roster)
    most_places, most_points = max(MOST_PLACES, len(held)), max(MOST_POINTS, _points(held))
    wanted = {folded(its.name): its for its in _checked(of_geojson(given, most_places), area)}
    own = checksums([*wanted.values()])
    if seen is not None and own != given.get("seen"):  # Else a read is being put back, unedited.
        for place, (name, checksum) in zip(held, checksums(held).items(), strict=True):
            if checksum != seen.get(name) and own.get(name) in (None, seen.get(name)):
                wanted[name] = place
    if len(wanted) > most_places:
        raise WakemapError(f"others have added places meanwhile; a fleet has {MOST_PLACES} at most")
    if (count := _points(wanted.values())) > most_points:
        raise WakemapError(f"the places have {count:,} points; simplify them to {MOST_POINTS}")
    return in_roster(roster, [*wanted.values()])


def _points(places: Iterable[Place]) -> int:
    return sum(len(place.lon) for place in places)


def _checked(places: list[Place], area: Area) -> list[Place]:
    """If `gate` and `zone` can answer for every one."""
    import shapely

    water = shapely.box(0, 0, area.width_m, area.height_m)
    names = [folded(place.name) for place in places]
    for place in places:
        most, why = MOST_POINTS_OF[place.kind], ""
        if names.count(folded(place.name)) > 1:
            why = "is the name of two features; rename one"
        elif not (place.kind == "zone") + 2 <= len(place.lon) <= most:
            why = f"has {len(place.lon)} points; draw a {place.kind} with up to {most}"
        elif area.distance_m(*area.to_xy(place.lon, place.lat)).max() > MARGIN_M or (
            (shape := place.shape(area)).is_valid and not shape.intersects(water)
        ):
            why = f"lies outside the area around {area.lon:g},{area.lat:g}; longitude comes first"
        elif not shape.is_valid or (shape.length if place.kind == "gate" else shape.area) < 1:
            why = "crosses itself, or has no size; draw it again"
        if why:
            raise WakemapError(f"{place.name!r} {why}")
    return places
