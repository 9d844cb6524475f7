"""`running.json`: where a fleet's craft are, and the keys to talk to them."""

from collections.abc import Sequence
from pathlib import Path

import msgspec

from wakemap.area import Area
from wakemap.credentials import read_json, write_json

RUNNING_FILE = "running.json"


class RunningCraft(msgspec.Struct, frozen=True):
    name: str
    pid: int
    """0 for a craft on another machine."""
    api: str
    peer: str
    data: str
    command: list[str]


class Running(msgspec.Struct, frozen=True):
    sensor_key: str
    operator_key: str
    craft: list[RunningCraft]
    area: Area = Area()
    ca: str | None = None
    shore: list[RunningCraft] = []
    """The stations, which are not in `craft`."""

    @property
    def members(self) -> list[RunningCraft]:
        return [*self.craft, *self.shore]

    @staticmethod
    def load(folder: Path | str) -> "Running":
        what = "the file that `wakemap up` writes once its fleet runs"
        running, ca = read_json(Path(folder) / RUNNING_FILE, Running, what), Path(folder) / "ca.pem"
        if running.ca and Path(running.ca).name == ca.name and ca.exists():  # It may have moved.
            return msgspec.structs.replace(running, ca=str(ca.resolve()))
        return running

    def save(self, folder: Path) -> None:
        write_json(folder / RUNNING_FILE, self)


def takes_no_batches(station: str, craft: Sequence[str]) -> str:
    such_as = f", such as {' or '.join(craft[:2])}" * bool(craft)
    return f"{station} is a shore station, which takes no batches; send them to a craft{such_as}"
