"""Makes AIS files of invented harbours, for `interfaces.py`. It imports nothing of wakemap.

Traffic is uneven: a route's share of the voyages falls as one over its rank, few vessels sail at
night, and half of the reports come from berths. Files have the flaws of real ones: values that are
not available, bad fixes, repeats, names with commas, and messages that give no position.
"""

from pathlib import Path

import numpy as np

LON, LAT, START_T, DAY_S, KNOT_M_S = -70.9, 42.3, 1_709_510_400, 86_400, 1852 / 3600
ROW = np.dtype([("mmsi", int), ("t", int), *((it, float) for it in ("lat", "lon", "sog", "cog"))])
_VESSELS, _BERTHS, _ROUTES, _PAUSE_S = 140, 14, 24, 14_000
_HEADER = "MMSI,BaseDateTime,LAT,LON,SOG,COG"
_MORE = (
    ",Heading,VesselName,IMO,CallSign,VesselType,Status,Length,Width,Draft,Cargo,TransceiverClass"
)


def harbour(seed, days, number=0):
    """About 25,000 rows a day, in time order. Harbour 0 is at LON, LAT, and the others far away."""
    rng = np.random.default_rng([seed, number])
    berths = rng.normal(0, 6000, (_BERTHS, 2)).clip(-17_000, 17_000) @ (1, 1j)
    ends = np.array([rng.choice(berths, 2, replace=False) for _ in range(_ROUTES)])
    bends, shares = rng.normal(0, 0.12, _ROUTES), 1 / np.arange(1, _ROUTES + 1)
    routes, parts = rng.choice(_ROUTES, _VESSELS, p=shares / shares.sum()), []
    for vessel, route in enumerate(routes):
        (a, b), bend, speed = ends[route], bends[route], rng.uniform(3, 9)
        t = rng.uniform(0, DAY_S / 2)
        while t < days * DAY_S:
            took_s = max(abs(b - a), 1500) / speed
            when = np.cumsum(rng.uniform(61, 71, int(took_s / 66))).round()
            along = when / took_s
            side = 1j * (4 * bend + rng.normal(0.03, 0.01)) * (b - a)
            at = a + (b - a) * along + side * along * (1 - along)
            velocity = (b - a + side * (1 - 2 * along)) / took_s
            moored = when[-1] + np.cumsum(rng.uniform(175, 185, int(rng.exponential(25)))).round()
            when, at = np.r_[when, moored], np.r_[at, np.full(len(moored), at[-1])]
            velocity = np.r_[velocity, np.zeros(len(moored))]
            parts.append(np.c_[np.full(len(when), vessel), round(t) + when, at, velocity])
            t += when[-1] + rng.exponential(_PAUSE_S)
            t += 5 * 3600 * (t % DAY_S < 5 * 3600 and rng.random() < 0.8)
            a, b, bend = b, a, -bend
    vessel, t, at, velocity = np.concatenate(parts).T
    n = len(t)
    at = at + rng.normal(0, 4, (n, 2)) @ (1, 1j) + 3000 * (rng.random(n) < 2e-5)
    velocity = velocity + rng.normal(0, 0.15, (n, 2)) @ (1, 1j) * (velocity != 0)
    rows = np.zeros(n, ROW)
    rows["mmsi"], rows["t"] = 367_000_000 + 1000 * number + vessel.real, START_T + t.real
    rows["lat"] = LAT - 3 * (number % 5) + at.imag / 111_080
    rows["lon"] = LON - 4 * (number // 5) + at.real / 111_500 / np.cos(np.radians(rows["lat"]))
    rows["sog"] = np.where(rng.random(n) < 0.003, 102.3, abs(velocity) / KNOT_M_S)
    rows["cog"] = (90 - np.angle(velocity, deg=True)).round(1) % 360
    rows["cog"][(velocity == 0) & (rng.random(n) < 0.3)] = 360
    rows = np.repeat(rows, (t.real < days * DAY_S) * (1 + (rng.random(n) < 2e-4)))
    return rows[np.argsort(rows["t"], kind="stable")]


def country(seed, harbours):
    """A week of so many harbours."""
    rows = np.concatenate([harbour(seed, 7, number) for number in range(harbours)])
    return rows[np.argsort(rows["t"], kind="stable")]


def write_csv(path: Path, rows, is_wide=False):
    """A wide one has all 17 of Marine Cadastre's columns."""

    def more(mmsi):
        name = '"MARY, JANE"' if mmsi % 9973 == 0 else f"VESSEL {mmsi % 1000}"
        size = ",," if mmsi % 3 else "208,30,8.5"
        return f",{511 - mmsi % 2 * 300}.0,{name},,WD{mmsi % 9999},70,0,{size},,{'AB'[mmsi % 2]}"

    tails = {mmsi: more(mmsi) * is_wide for mmsi in np.unique(rows["mmsi"]).tolist()}
    with path.open("w") as file:
        print(_HEADER + _MORE * is_wide, file=file)
        for some in np.array_split(rows, len(rows) // 100_000 + 1):
            times = np.datetime_as_string(some["t"].astype("M8[s]")).tolist()
            file.writelines(
                f"{mmsi},{time},{lat:.5f},{lon:.5f},{sog:.1f},{cog:.1f}{tails[mmsi]}\n"
                for time, (mmsi, _, lat, lon, sog, cog) in zip(times, some.tolist(), strict=True)
            )


def _payloads(rows, *fields):
    """Each field is its values and its number of bits."""
    whole = [np.broadcast_to(np.rint(values).astype(int), len(rows)) for values, _ in fields]
    widths = [width for _, width in fields]
    bits = [its[:, None] >> np.arange(n)[::-1] & 1 for its, n in zip(whole, widths, strict=True)]
    six = np.hstack(bits).reshape(len(rows), -1, 6) @ (1 << np.arange(6)[::-1])
    return (six + 48 + 8 * (six > 39)).astype(np.uint8).view("S28").ravel()


def _checked(text):
    return b"%s*%02X" % (text, np.bitwise_xor.reduce(np.frombuffer(text, np.uint8)))


def write_nmea(path: Path, rows):
    """Class A and B, with tag blocks. One report in thirty is followed by a ship's particulars."""
    speed, course = (rows["sog"] * 10, 10), (rows["cog"] * 10, 12)
    place = (0, 1), (rows["lon"] * 6e5, 28), (rows["lat"] * 6e5, 27)
    ship, rest = ((0, 2), (rows["mmsi"], 30)), ((511, 9), (rows["t"] % 60, 6))
    a = _payloads(rows, (1, 6), *ship, (128, 12), speed, *place, course, *rest, (0, 25))
    b = _payloads(rows, (18, 6), *ship, (0, 8), speed, *place, course, *rest, (0, 29))
    payloads = np.where(rows["mmsi"] % 4, a, b).tolist()
    with path.open("wb") as file:
        for at, (t, payload) in enumerate(zip(rows["t"].tolist(), payloads, strict=True)):
            bodies = [b"AIVDM,1,1,,%c,%s,0" % (b"AB"[at % 2], payload)]
            if at % 30 == 0:
                bodies.append(b"AIVDM,2,1,%d,A,5%s,0" % (at % 10, payload[1:7].ljust(59, b"0")))
                bodies.append(b"AIVDM,2,2,%d,A,00000000000,2" % (at % 10))
            tag = _checked(b"s:shore%d,c:%d" % (payload[6] % 3, t))
            file.writelines(b"\\%s\\!%s\n" % (tag, _checked(body)) for body in bodies)
