"""Changes the names in a roster, for the administrator or for an operator."""

import re
import unicodedata
from collections.abc import Mapping

from msgspec import UNSET
from msgspec.structs import replace

from wakemap import labels
from wakemap.errors import WakemapError
from wakemap.labels import Label
from wakemap.roster import Roster

MOST_NAMES = 100
LONGEST_NAME = 60
TRIES = 5
"""Of a command, at one craft. On a slow radio, three disks take longer than one call waits."""
_MOST_LABELS = 20_000
"""With the removed ones. They take a quarter of the largest call, so no command is held up."""
_PATTERN_ID = re.compile(r"[a-z2-7]{8}")


def named(roster: Roster, pattern: str, name: str | None) -> Roster:
    """None takes its name away."""
    names = roster.pattern_names
    if not _PATTERN_ID.fullmatch(pattern):
        raise WakemapError(f"{pattern!r:.100} is no pattern's id; `wakemap patterns` lists them")
    if name is None and pattern not in (roster.values or names):  # A removal may be repeated.
        raise WakemapError(f"{pattern} has no name")
    name = None if name is None else plain(name)
    if name and pattern not in names and len(names) >= MOST_NAMES:
        raise WakemapError(f"{MOST_NAMES} patterns have names; --remove one first")
    return labelled(roster, {pattern: name})


def plain(name: str) -> str:
    if not 0 < len(name := " ".join(name.split())) <= LONGEST_NAME or any(
        unicodedata.category(letter) in ("Cc", "Cs") for letter in name
    ):
        raise WakemapError(f"a name is 1 to {LONGEST_NAME} characters of plain text")
    return name


def labelled(roster: Roster, texts: Mapping[str, str | None]) -> Roster:
    """None takes a label away. A repeat changes nothing, so that it can be confirmed."""
    if roster.format >= labels.FORMAT:
        held, unused = roster.values or {}, Label(0, None)
        changed = (key for key in texts if key not in held or held[key].text != texts[key])
        new = {key: Label(held.get(key, unused).changes + 1, texts[key]) for key in changed}
        if len({*held, *new}) > _MOST_LABELS and any(new[k].text for k in new.keys() - held):
            raise WakemapError(f"a fleet can use {_MOST_LABELS:,} names in all; reuse an old one")
        return replace(roster, values=labels.join(held, new) or UNSET)
    old, namings = roster.all_labels, roster.namings or {}
    namings = namings | {key: namings.get(key, 0) + 1 for key in texts}
    kept = {key: its for key, its in {**old, **texts}.items() if its}
    return replace(roster, labels=kept or UNSET, namings=namings)
