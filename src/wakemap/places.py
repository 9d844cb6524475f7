"""The fleet's named gates and zones: from GeoJSON, to GeoJSON, and as the roster holds them."""

import json
import re
import unicodedata
from pathlib import Path
from typing import Any, Literal, NamedTuple, NotRequired, TypedDict

import msgspec
import numpy as np

from wakemap import naming
from wakemap.area import MARGIN_M, Area, Floats
from wakemap.errors import WakemapError
from wakemap.roster import PLACES, Roster

MOST_PLACES, MOST_POINTS = 50, 600
"""In all, since every change of the roster crosses the radios with them."""
MOST_POINTS_OF = {"gate": 32, "zone": 256}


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


def of_roster(roster: Roster) -> list[Place]:
    return msgspec.json.decode(roster.all_labels.get(PLACES, "[]"), type=list[Place])


def in_roster(roster: Roster, places: list[Place]) -> Roster:
    """They replace all that it had."""
    return naming.labelled(roster, PLACES, msgspec.json.encode(places).decode() if places else None)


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


def of_geojson(given: dict[str, Any]) -> list[Place]:
    """Only their form is checked. See `checked`."""
    features = [given] if given.get("type") == "Feature" else given.get("features")
    if not isinstance(features, list):
        raise WakemapError("that is no GeoJSON FeatureCollection; give features with a `name`")
    if len(features) > MOST_PLACES:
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


def _degrees(points: Floats, crs: object) -> Floats:
    """To about a metre. QGIS saves a layer in its own system, and names that first."""
    if code := re.search(r"(EPSG|ESRI):(?:[\d.]*:)?(\d+)", str(crs)):
        import pyproj

        system = ":".join(code.groups())
        try:
            to_degrees = pyproj.Transformer.from_crs(system, 4326, always_xy=True)
        except pyproj.ProjError:
            raise WakemapError(f"{system} is not known; save it in EPSG:4326") from None
        points = np.column_stack(to_degrees.transform(*points.T))
    if not (abs(points) <= (360, 90)).all():
        raise WakemapError("it is not in degrees of longitude, latitude; save it in EPSG:4326")
    return (points - 360 * np.round(points / 360)).round(5)


def checked(given: dict[str, Any], area: Area) -> list[Place]:
    """The places of some GeoJSON, if `gate` and `zone` can answer for every one."""
    import shapely

    places, water = of_geojson(given), shapely.box(0, 0, area.width_m, area.height_m)
    names = [place.name.casefold() for place in places]
    for place in places:
        most, why = MOST_POINTS_OF[place.kind], ""
        if names.count(place.name.casefold()) > 1:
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
    if (count := sum(len(place.lon) for place in places)) > MOST_POINTS:
        raise WakemapError(f"the places have {count:,} points; simplify them to {MOST_POINTS}")
    return places
