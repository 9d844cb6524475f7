"""Gives a pattern a name in a roster, for the administrator or for an operator."""

import re
import unicodedata

from msgspec import UNSET
from msgspec.structs import replace

from wakemap.errors import WakemapError
from wakemap.roster import Roster

MOST_NAMES = 100
LONGEST_NAME = 60
_PATTERN_ID = re.compile(r"[a-z2-7]{8}")


def named(roster: Roster, pattern: str, name: str | None) -> Roster:
    """None takes its name away."""
    names, namings = dict(roster.pattern_names), roster.namings or {}
    if not _PATTERN_ID.fullmatch(pattern):
        raise WakemapError(f"{pattern!r:.100} is no pattern's id; `wakemap patterns` lists them")
    if name is None:
        if names.pop(pattern, None) is None:
            raise WakemapError(f"{pattern} has no name")
    elif not 0 < len(name := " ".join(name.split())) <= LONGEST_NAME or any(
        unicodedata.category(letter) in ("Cc", "Cs") for letter in name
    ):
        raise WakemapError(f"a name is 1 to {LONGEST_NAME} characters of plain text")
    elif pattern not in names and len(names) >= MOST_NAMES:
        raise WakemapError(f"{MOST_NAMES} patterns have names; --remove one first")
    else:
        names[pattern] = name
    namings = namings | {pattern: namings.get(pattern, 0) + 1}
    return replace(roster, labels=names or UNSET, namings=namings)
