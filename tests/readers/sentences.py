"""NMEA sentences for tests."""

from functools import reduce

from pyais import encode_dict

T = 1706709900
"""2024-01-31 14:05:00 UTC."""


def framed(body, start="$"):
    return f"{start}{body}*{reduce(int.__xor__, body.encode()):02X}"


def payload(**fields):
    report = dict(type=1, mmsi=367000001, lon=-4.0, lat=53.8, speed=10, course=90, heading=511)
    return "".join(part.split(",")[5] for part in encode_dict(report | fields))


def vdm(address="AIVDM", channel="A", **fields):
    return framed(f"{address},1,1,,{channel},{payload(**fields)},0", "!")


def tagged(sentence, t=T):
    return "\\" + framed(f"s:mast,c:{t}", "") + "\\" + sentence
