"""What AIS values mean, whether they come in a sentence or in a table."""

from typing import Any

import numpy as np

from wakemap.area import Floats

NOT_AVAILABLE = "not available"
NO_POSITION = f"position {NOT_AVAILABLE}"
NO_SPEED = f"speed {NOT_AVAILABLE}"
NO_COURSE = f"course {NOT_AVAILABLE}"
NO_LONGITUDE = 181
MMSI_BITS = 30

_SPEED_CEILING_KN = 102.15
"""102.2 means "this or more", and 102.3 "not available"."""
_COURSE_FIELD_DEG = 409.6
"""Twelve bits of tenths. Older Marine Cadastre files read them as a signed number."""

# The tests below take a number or an array. NaN fails each of them.


def is_position(lon: Any, lat: Any) -> Any:
    return (abs(lon) <= 180) & (abs(lat) <= 90)


def is_speed(speed_kn: Any) -> Any:
    return (speed_kn >= 0) & (speed_kn < _SPEED_CEILING_KN)


def is_course(course_deg: Any) -> Any:
    return (course_deg >= 0) & (course_deg < 360)


def is_ship(mmsi: Any) -> Any:
    """MIDxxxxxx, where MID is a country's code."""
    return _is_country(mmsi // 1_000_000)


def _is_country(mid: Any) -> Any:
    return (mid >= 201) & (mid <= 775)


def is_other_station(mmsi: Any) -> Any:
    """Shore stations 00MIDxxxx, aircraft 111MIDxxx, buoys 99MIDxxxx and beacons 97xxxxxxx.

    The country code MID must be a real one: ships do sail as 111111111 or 999999999.
    """
    return (
        _is_country(mmsi // 10_000)
        | _is_country(mmsi // 1000 - 111_000)
        | _is_country(mmsi // 10_000 - 99_000)
        | (mmsi // 10_000_000 == 97)
    )


def unsigned_course(course_deg: Floats) -> Floats:
    wrapped = (course_deg < 0) & (course_deg > -_COURSE_FIELD_DEG / 2 - 0.05)
    return np.where(wrapped, np.round(course_deg + _COURSE_FIELD_DEG, 3), course_deg)
