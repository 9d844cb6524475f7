"""Named places: the files that people have, and the same places at every craft."""

import json
import random
from functools import partial

import pyproj
import pytest
from admin.commands import run, save_lane
from calls import Caller, eventually

from wakemap import naming, places, rivals
from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.client import Operator
from wakemap.errors import WakemapError
from wakemap.lab.dst import toy
from wakemap.lab.dst.fleet import Fleet
from wakemap.labels import Label
from wakemap.node.api.place_reads import PlaceReads
from wakemap.places import Place
from wakemap.replication import Craft
from wakemap.roster import Roster

LINE = [[-4.0, 53.8], [-4.0, 53.81]]
RING = [[-4.0, 53.8], [-3.99, 53.8], [-3.99, 53.81], [-4.0, 53.8]]
GATE = Place("Bar", "gate", [-4.0, -4.0], [53.8, 53.81])
ZONE = Place("Bay", "zone", [-4.0, -3.99, -3.99], [53.8, 53.8, 53.81])


def feature(kind="LineString", coordinates=LINE, **properties):
    geometry = {"type": kind, "coordinates": coordinates} if kind else None
    return {"type": "Feature", "properties": properties or {"name": "Bar"}, "geometry": geometry}


def collection(*features, crs=None):
    named = {"crs": {"type": "name", "properties": {"name": crs}}} if crs else {}
    return {"type": "FeatureCollection", "name": "layer", **named, "features": [*features]}


def saved(folder, content, encoding="utf-8"):
    path = folder / "places.geojson"
    path.write_text(content if isinstance(content, str) else json.dumps(content), encoding)
    return path


def in_system(crs):
    to_it = pyproj.Transformer.from_crs(4326, crs, always_xy=True)
    line = [to_it.transform(*point) for point in LINE]
    return collection(feature(coordinates=line), crs=crs)


@pytest.fixture
def folder(tmp_path):
    return Authority.create(tmp_path / "fleet", 3, Area()).folder


@pytest.mark.parametrize(
    ("content", "meant"),
    [
        (collection(feature(), feature("Polygon", [RING], name="Bay", id=2)), [GATE, ZONE]),
        (feature(Name=" Bar "), [GATE]),
        (feature(name="Ba\u0308r"), [GATE._replace(name="B\u00e4r")]),
        (
            collection(feature("MultiLineString", [LINE]), crs="urn:ogc:def:crs:OGC:1.3:CRS84"),
            [GATE],
        ),
        (collection(feature("MultiPolygon", [[[[*p, 0] for p in RING]]], NAME="Bay")), [ZONE]),
        (feature(coordinates=[[lon + 360, lat] for lon, lat in LINE]), [GATE]),
        *((in_system(f"urn:ogc:def:crs:EPSG::{code}"), [GATE]) for code in (4326, 3857, 27700)),
        (in_system("urn:ogc:def:crs,crs:EPSG::32630,crs:EPSG::5701"), [GATE]),
        (in_system("urn:ogc:def:crs:ESRI::102013"), [GATE]),
        (in_system("http://www.opengis.net/def/crs/EPSG/0/4230"), [GATE]),
        (in_system("epsg:32630"), [GATE]),
        (in_system(4230) | {"crs": {"type": "EPSG", "properties": {"code": 4230}}}, [GATE]),
        (collection(), []),
    ],
)
def test_files_as_programs_save_them(folder, content, meant):
    said = run("places", folder, saved(folder, content, "utf-8-sig"), "--json")
    assert places.of_geojson(json.loads(said.stdout)) == meant
    assert places.of_roster(Authority(folder).roster()) == meant


def round_zone(name, corners):
    ring = pyproj.Geod(ellps="WGS84").fwd
    points = [ring(-4, 53.8, 360 * k / corners, 3000)[:2] for k in range(corners)]
    return feature("Polygon", [points], name=name)


@pytest.mark.parametrize(
    ("content", "why"),
    [
        ("<kml>", "is not GeoJSON"),
        ({"type": "LineString", "coordinates": LINE}, "no GeoJSON FeatureCollection"),
        (collection(feature(), feature(name=None)), "feature 2: it has no name"),
        (collection(7), "feature 1 is not valid"),
        (feature(name="a\x1b[2J"), "plain text"),
        (feature(coordinates=[["a", "b"], LINE[0]]), "'Bar' is not valid"),
        (feature(coordinates=[[float("nan"), 1], LINE[0]]), "not in degrees"),
        (feature(coordinates=[[4e5, 6e6], [5e5, 6e6]]), "not in degrees"),
        (collection(feature(), crs="EPSG:99"), "EPSG:99 is not known"),
        (collection(feature(), crs="https://example.org/grid"), "grid is not known"),
        (feature(coordinates=[point[::-1] for point in LINE]), "longitude comes first"),
        (feature(coordinates=[[-3.5, 53.8], [-3.5, 53.9]]), "outside the area"),
        (feature(coordinates=[LINE[0]] * 2), "no size"),
        (feature(coordinates=LINE * 17), "up to 32"),
        (feature("Point", LINE[0]), "neither a line"),
        (feature(None), "neither a line"),
        (feature("MultiLineString", [LINE, LINE]), "several parts"),
        (feature("Polygon", [RING, RING]), "a hole"),
        (feature("Polygon", [[*RING[:2], LINE[1], RING[2]]]), "crosses itself"),
        (collection(feature(), feature(name="BAR")), "two features"),
        (collection(*(feature(name=k) for k in range(51))), "50 at most"),
        (collection(*(round_zone(k, 201) for k in range(3))), "603 points"),
    ],
)
def test_a_bad_file_names_the_cause_and_changes_nothing(folder, content, why):
    before = (folder / "fleet.json").read_bytes()
    said = run("places", folder, saved(folder, content))
    assert (said.exit_code, why in said.output) == (1, True), said.output
    assert (folder / "fleet.json").read_bytes() == before


def most_places():
    draw = random.Random(0)
    return [
        Place(
            f"{draw.getrandbits(80):x}",
            "gate",
            *([round(draw.gauss(at, 0.1), 5) for _ in range(12)] for at in (-4, 53.8)),
        )
        for _ in range(places.MOST_PLACES)
    ]


def gates(*names):
    return [GATE._replace(name=str(name)) for name in names]


def holding(*held):
    return places.in_roster(Roster(1, (), format=9), [*held])


def posted(roster, given, read=None):
    """`read` is the roster that the caller's GeoJSON came from."""
    seen = {"seen": places.checksums(places.of_roster(read))} if read else {}
    return places.replaced(roster, places.geojson(given) | seen, Area(), seen.get("seen"))


def test_changes_that_were_made_apart_all_hold():
    (a, b, c, east, west), moved = gates(*"abc", "East", "West"), ZONE._replace(name="b")
    first = holding(a, b, c)
    one, other = posted(first, [b, c, east]), posted(first, [a, moved, c, west])
    assert places.of_roster(rivals.join(one, other)) == [moved, c, east, west]
    assert rivals.join(one, other) == rivals.join(other, one)


@pytest.mark.parametrize("text", ["{", '["bay","zone",[],[]]', '["Other","gate",[1,2],[3,4]]'])
def test_a_garbled_place_hides_no_other_and_can_be_drawn_again(text):
    roster = naming.labelled(holding(GATE), dict.fromkeys(holding(ZONE).values, text))
    assert places.of_roster(roster) == [GATE]
    assert places.of_roster(posted(roster, [GATE, ZONE])) == [GATE, ZONE]


def test_removed_places_never_fill_a_call_of_the_administrators():
    keys = [places._key(f"{'x' * 50} {k}") for k in range(19_999)]
    full = posted(Roster(1, (), format=9, values=dict.fromkeys(keys, Label(2, None))), [GATE])
    assert len(rivals.packed([], full.values)) < 300_000
    assert places.of_roster(posted(posted(full, []), [GATE])) == [GATE]
    with pytest.raises(WakemapError, match="20,000 names"):
        posted(full, [ZONE])


def test_places_keep_their_files_order():
    given = gates("m", "Z", "a")
    assert places.of_roster(roster := holding(*given)) == given
    assert places.of_roster(posted(roster, given[::-1])) == given[::-1]


def test_names_that_differ_only_in_capitals_are_one_place():
    (place,) = places.of_roster(rivals.join(holding(*gates("Bar")), holding(*gates("BAR"))))
    assert places.folded(place.name) == "bar"
    assert places.folded("BA\u0308R") == places.folded("b\u00e4r")


def test_a_join_may_pass_the_limit_and_can_then_be_read_and_changed_but_not_added_to():
    both = rivals.join(holding(*gates(*range(30))), holding(*gates(*range(30, 60))))
    held = places.of_geojson(places.geojson(places.of_roster(both)))
    assert len(held) == 60
    assert places.of_roster(posted(both, [ZONE, *held[2:]])) == [ZONE, *held[2:]]
    with pytest.raises(WakemapError, match="50 at most"):
        posted(both, [ZONE, *held])


def test_geojson_that_was_read_spares_what_others_have_changed_since():
    (a, b, east, west), moved = gates(*"ab", "East", "West"), ZONE._replace(name="b")
    read = holding(a, b)
    since = posted(read, [a, moved, east], read)
    assert places.of_roster(posted(since, [b, west], read)) == [moved, west, east]
    assert places.of_roster(posted(since, [b, west])) == [b, west]
    assert places.of_roster(posted(since, [a, b], read)) == [a, b]


def test_a_read_spares_others_changes_only_while_fresh_and_never_its_own_operators():
    now_s, seen, first = [0.0], {"a": 1}, {"a": 1, "b": 2}
    reads = PlaceReads(lambda: now_s[0])
    assert reads.view("ann", seen) is None
    reads.on_read(seen)
    reads.on_post("ann", seen, first)
    assert [reads.view(name, seen) for name in ("ann", "bo")] == [first, seen]
    reads.on_read(seen)
    assert reads.view("ann", seen) == seen
    now_s[0] = 301
    assert reads.view("bo", seen) is None and reads.view("ann", own := seen | {" call": 7}) == own


def test_the_places_of_format_8_stay_until_each_is_changed_and_a_late_gate_joins_them():
    a, b, late, new = gates("b", "a", "late", "new")
    old = places.in_roster(Roster(1, ()), [a, b])
    upgraded = Roster(2, (), format=9, values=rivals.converted(old, prevails=True))
    assert places.of_roster(upgraded) == [a, b]
    both = rivals.join(posted(upgraded, [b, new]), posted(old, [a, b, late]))
    assert places.of_roster(both) == [b, late, new]


def test_the_most_places_take_under_6_kb_and_cross_a_line_of_radios():
    most = most_places()
    values = holding(*most).values
    assert len(rivals.packed([], values)) < 6000
    fleet = Fleet(6, 0, None, lambda a, b: abs(a - b) <= 2)
    fleet.settle()
    signed = rivals.packed([toy.sign_roster(fleet.roster)], values)
    fleet.hosts[0].step(partial(Craft.offer_roster, signed=signed))
    faces = [host.craft.face for host in fleet.hosts]
    assert fleet.clock.run_until(lambda: all(places.of_roster(f.roster) == most for f in faces), 30)


@pytest.mark.long
def test_every_craft_has_them_through_a_partition_and_a_restart(make_fleet, tmp_path):
    fleet = make_fleet(3, shore=1, cuttable=True)
    running, key = fleet.running, fleet.running.operator_key
    save_lane(Caller(running, 0), 3000.0)
    lon, lat = (its.round(5).tolist() for its in running.area.to_lonlat([6000] * 2, [2000, 4000]))
    gate = Place("Berths 1, 2 <b>", "gate", lon, lat)

    def everywhere(*meant):
        for member in running.members:
            with Operator(member.api, key) as operator:
                eventually(lambda: operator.places() == [*meant], 60)

    assert run("keys", fleet.folder, "--add-operator", "ann").exit_code == 0
    assert run("places", fleet.folder, saved(tmp_path, places.geojson([ZONE]))).exit_code == 0
    everywhere(ZONE)
    fleet.partition([[0, 1, 2], [3]])
    rename = "rename", "--places", saved(tmp_path, places.geojson([gate, ZONE]))
    rename += "--api", running.craft[0].api, "--key"
    assert "own key" in run(*rename, key).output
    assert run(*rename, (fleet.folder / "operators/ann.key").read_text().strip()).exit_code == 0
    fleet.kill(0)
    fleet.start(0)
    fleet.heal()
    fleet.wait_ready([0])
    everywhere(gate, ZONE)
    assert run("places", fleet.folder).stdout == f"gate  {gate.name}\nzone  Bay\n"

    def ask(*words):
        return run(*words, "--period", "all", "--fleet", fleet.folder, "--craft", "craft-001")

    def rightward(*words):
        return json.loads(ask("gate", *words, "--json").stdout)["rightward"]

    positions = [*map("{},{}".format, lon, lat)]
    eventually(lambda: rightward("berths 1,", "2 <B>") == rightward(*positions) > 0, 60)
    assert ask("zone", "Bay").exit_code == 0
    assert "is a zone" in ask("gate", "Bay").output
    assert "Named: 'Bay'" in ask("zone", "Bat").output
