"""One batch on its way to a fleet."""

import math
import zlib
from dataclasses import dataclass, replace
from typing import Any

import msgspec
import numpy as np

from wakemap.batch import ONLY_COUNTED
from wakemap.client._arrays import has_age, older, oldest_s
from wakemap.feeder.ages import BOOT, age_s, stamp

_WHOLE = {"watch", "heard", "generation", "measured_for", "waited_s"}
"""The fields of a body that are no columns."""
GUESSED_S = 1e9
"""The wait of a batch whose ages span a reboot, so that only its generation dates it."""
_STEP_S = 10.0
"""A replay's batch has no ages, and holds what came in so long at most."""
OWNS_S = 30.0
"""An older batch no longer says which water its feed owns."""


@dataclass(slots=True, eq=False)
class Parcel:
    """`feed` and `number` are set while a call to `craft` may have counted it. Otherwise `craft`
    is only where it would best go. `body` is that of the call; a live one's ages are as of its
    stamp `heard`. A file's has eight bytes of `fingerprints` and of `keys` for each row, and
    the `version` of the file that it was cut from."""

    craft: str
    body: dict[str, Any]
    fingerprints: bytes | None = None
    keys: bytes | None = None
    version: int | None = None
    id: int = 0
    """0 until it is stored."""
    api: str = ""
    feed: str | None = None
    number: int = 0
    token: str | None = None
    """Once it has been saved."""
    is_settled: bool = False
    """Or it is divided."""

    def __len__(self) -> int:
        return len(self.body["t"])

    @property
    def hours(self) -> tuple[float, float]:
        """The first and last time of its rows and its watch."""
        t = np.asarray(self.body["t"], float)
        if watch := self.body.get("watch"):
            t = np.r_[t, watch["t"] - watch["seconds"], watch["t"]]
        return float(t.min()), float(t.max())

    @property
    def counts_nothing(self) -> bool:
        return not (len(self) or self.body["watch"]["seconds"])

    @property
    def waited_s(self) -> float:
        return age_s(self.body["heard"], stamp()) if "heard" in self.body else 0.0

    @property
    def began_s(self) -> float:
        """The uptime at which a live batch's oldest row or watch was heard."""
        return float(
            self.body["heard"][1] - (oldest_s(self.body) if has_age(self.body) else _STEP_S)
        )

    def to_send(self) -> dict[str, Any]:
        body, waited_s = dict(self.body), self.waited_s
        body.pop("heard", None)
        if waited_s > OWNS_S and (squares := body.get("watch", {}).get("squares")):
            unowned = {name: squares[name] for name in ("column", "row")}
            body["watch"] = body["watch"] | {"squares": unowned}
        if heard := self.body.get("heard"):
            is_guess = body.setdefault("generation", None) and heard[0] != BOOT
            body["waited_s"] = GUESSED_S if is_guess else body.get("waited_s", 0.0)
        return older(body, waited_s) if waited_s else body

    def only_counted(self) -> "Parcel":
        """A file's, with nothing for the map."""
        body: dict[str, Any] = self.body | {"track": [ONLY_COUNTED] * len(self)}
        body |= {"watch": body["watch"] | {"seconds": 0}} if "watch" in body else {}
        return replace(self, body=body)

    def emptied(self) -> "Parcel":
        """A live one's, with no rows, no time and no claim to its water."""
        watch = self.body["watch"] | {"seconds": 0}
        if squares := watch.get("squares"):
            watch["squares"] = {name: squares[name] for name in ("column", "row")}
        whole = {name: its for name, its in self.body.items() if name in _WHOLE}
        return Parcel("", dict.fromkeys(("t", "x", "y", "vx", "vy"), ()) | whole | {"watch": watch})

    def with_rows(self, which: Any, of: "Parcel") -> "Parcel":
        """A live one's watch, with some rows of another or of its own."""
        rows = {name: np.asarray(of.body[name])[which] for name in of.body.keys() - _WHOLE}
        return Parcel("", self.body | rows)

    def cut(self, most_rows: int) -> list["Parcel"]:
        """Its parts share the watched time, one after another."""
        count, parts = max(math.ceil(len(self) / most_rows), 1), []
        if watch := self.body.get("watch"):
            ends_s = np.linspace(watch["seconds"], 0, count + 1)
            if "age_s" not in watch:  # A recording's rows may be hours apart.
                t = np.maximum.accumulate(self.body["t"])[most_rows - 1 : -1 : most_rows]
                ends_s[1:-1] = np.clip(watch["t"] - t, 0, watch["seconds"])
        for index in range(count):
            rows, body = slice(index * most_rows, (index + 1) * most_rows), dict(self.body)
            body |= {name: body[name][rows] for name in body.keys() - _WHOLE}
            if watch:
                began_s, early_s = ends_s[index : index + 2].tolist()
                part = {"seconds": began_s - early_s, "t": max(watch["t"] - early_s, 0)}
                part |= {"age_s": watch["age_s"] + early_s} if "age_s" in watch else {}
                body["watch"] = watch | part
            held = slice(8 * rows.start, 8 * rows.stop)
            prints, keys = (names and names[held] for names in (self.fingerprints, self.keys))
            parts.append(Parcel(self.craft, body, prints, keys, self.version))
        return parts


def encoded(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=lambda array: array.tolist())


def packed(value: object, level: int = 1) -> bytes:
    """At level 0, it only gains a checksum."""
    return zlib.compress(encoded(value), level)


def unpacked(data: bytes) -> Any:
    return msgspec.msgpack.decode(zlib.decompress(data))
