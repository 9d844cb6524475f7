"""Forms that are known but not read, each with a way to feed what it holds."""

import re

_SIGNAL_K = (
    "cut -d';' -f3- FILE | jq -Rnr '\"time,mmsi,lon,lat,speed_mps,course\", (inputs | fromjson? | "
    '(.context // empty | split(":mmsi:")[1] // empty) as $id | .updates[] | .timestamp as $t | '
    ".values // empty | map({(.path): .value}) | add | [$t, $id, "
    '(."navigation.position" // empty | .longitude, .latitude), ."navigation.speedOverGround", '
    '(."navigation.courseOverGroundTrue" // empty) * 57.29578] | @csv)\''
)
_CANBOAT = (
    'analyzerjs < FILE | jq -nr \'"time,mmsi,lon,lat,speed_mps,course", (inputs | '
    'select(.pgn | IN(129038, 129039, 129040)) | [.timestamp, (.fields | ."User ID", .Longitude, '
    ".Latitude, .SOG, (.COG // empty) * 57.29578)] | @csv)'"
)
_JSON = (
    "jq -rs 'flatten | map(.features[]? // . | (.properties // .) + (.geometry.coordinates // null "
    "| if . then {lon: .[0], lat: .[1]} else {} end) | map_values(scalars)) | "
    "(map(keys) | add | unique) as $names | $names, (.[] | [.[$names[]]]) | @csv' FILE"
)
_THEN = "> ais.csv && wakemap feed ais.csv"
_FORMS = {
    r'^(\d+;\w+;)?\{.*"updates": ?\[': (
        "this is Signal K's log of deltas. Feed its AIS as a table, less the craft's own MMSI:"
        f"\n{_SIGNAL_K} {_THEN}"
    ),
    r'^\{"class": ?"(TPV|VERSION|SKY|AIS", ?"device": ?"(/|\w+:))': (
        "this is gpsd's JSON, which does not tell the craft from other vessels. Record with "
        "`gpspipe -r`, or feed gpsd itself: wakemap feed tcp://localhost:2947"
    ),
    r"^[^,\n]+,\d,\d{5,6},\d+,\d+,\d+(,[0-9a-fA-F]{2}){8}": (
        "this is NMEA 2000 in canboat's plain form. Feed its AIS as a table, by canboatjs:"
        f"\n{_CANBOAT} {_THEN}"
    ),
    r"\bAIS_VESSEL\.lat\b": (
        "this is MAVLink through mavlogdump, in 1e-7 degree and with the autopilot's repeats. "
        "Feed the log itself: wakemap feed FILE.tlog"
    ),
    r'(?is)\A\s*\[?\s*\{(?=\s*").*?"(lat\w*|coordinates|y)"\s*:': (
        "this is JSON, which is read only for the NMEA sentences in it. Feed it as a table:"
        f"\n{_JSON} {_THEN}"
    ),
}
_BINARY_FORMS = {
    rb"\x1f\x8b\x08|BZh\d1AY|\xfd7zXZ|PK\x03\x04|\x28\xb5\x2f\xfd": (
        "this is packed, or a workbook. Unpack it, as with zcat, or feed the file itself under its "
        "packing's ending. Save a workbook as CSV"
    ),
    rb"\xa3\x95\x80": (
        "this is an autopilot's own log, which is not read. Feed the ground station's .tlog"
    ),
}


def binary_advice(start: bytes) -> str:
    return next((why for form, why in _BINARY_FORMS.items() if re.match(form, start)), "")


def advice(start: str) -> str:
    """For a source that begins with this text. Empty if it is none of these."""
    found = (why for form, why in _FORMS.items() if re.search(form, start[:4096], re.MULTILINE))
    return next(found, "")
