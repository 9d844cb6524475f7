"""The numbers that `scripts/fit_questions.py` fits, and keeps in `fitted.json`."""

from importlib import resources

import msgspec


class Network(msgspec.Struct, frozen=True):
    """The weights of `weighing`: from the signs to the hidden units, and from both to the end."""

    hidden: list[list[float]]
    output: list[list[float]]
    direct: list[list[float]]


class Tails(msgspec.Struct, frozen=True):
    """For each reason of `matching`, the surprise that has a rarity of 0.01, and the further
    surprise that is e times rarer."""

    limit: list[float]
    scale: list[float]


class Fitted(msgspec.Struct, frozen=True):
    network: Network
    tails: Tails


FILE = resources.files(__package__) / "fitted.json"
FITTED = msgspec.json.decode(FILE.read_bytes(), type=Fitted)
