"""The numbers that `scripts/fit_questions.py` fits, and keeps in `fitted.json`."""

from importlib import resources

import msgspec


class Helm(msgspec.Struct, frozen=True):
    """How a particle sails. Shares and chances are for one step."""

    blur_m: float
    blur_m_s: float
    blur_along: float
    blur_across: float
    """How loosely a cell may suit it: in place, in velocity, and as shares of the cell's speed."""
    own_way: float
    """The odds of following no cell."""
    look_s: float
    """It chooses a cell for where it will be so much later."""
    trend_s: float
    """The track's last change of velocity goes on for so long."""
    rudder: float
    throttle: float
    """The shares that it makes up of its difference from the cell, in course and in speed."""
    sheer: float
    surge: float
    """How much it draws of the cell's own spread, in course and in speed."""
    piece_bend: float
    cell_bend: float
    """How much it takes on of the acceleration in the piece's linear field, and in the cell's."""
    slow_m_s: float
    slow_share: float
    """It may stop under about this speed, plus this share of its track's highest."""
    stop: float
    leave: float
    """The chances that a slow one stops, and that a stopped one leaves."""


class Network(msgspec.Struct, frozen=True):
    """The weights of `weighing`: from the signs to the hidden units, and from both to the end."""

    hidden: list[list[float]]
    output: list[list[float]]
    direct: list[list[float]]


class Tails(msgspec.Struct, frozen=True):
    """For each reason of `matching`, the surprise that one ordinary voyage in 400 reaches, and
    the further surprise that is e times rarer."""

    limit: list[float]
    scale: list[float]


class Fitted(msgspec.Struct, frozen=True):
    helm: Helm
    network: Network
    tails: Tails


FILE = resources.files(__package__) / "fitted.json"
FITTED = msgspec.json.decode(FILE.read_bytes(), type=Fitted)
