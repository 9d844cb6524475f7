"""Refuses a file of which so much is skipped that the rest would give a wrong map.

Rows that are far away, repeated, or of no vessel cost the map nothing, however many they are.
"""

from wakemap.readers import ais, nmea
from wakemap.readers._rows import WRONG_CELLS
from wakemap.readers.reports import NO_DATE, TOO_FAST, UNREADABLE, Skipped, SourceError

_DAMAGED = nmea.DAMAGED, nmea.WRONG_LENGTH, WRONG_CELLS, UNREADABLE, NO_DATE, TOO_FAST
_MOST_DAMAGED, _MOST_LACKING = 0.1, 0.5
_LEAST_DAMAGED, _LEAST_LACKING = 5, 20
"""A short file may end in a cut line and a footer, or have one transponder that gives no speed."""


def check(skipped: Skipped, kept: int) -> None:
    """`kept` is the number of rows that were not skipped."""
    lost = skipped.counts - skipped.harmless
    total = kept + skipped.counts.total() - skipped.counts[nmea.NO_REPORT]
    total -= skipped.harmless[nmea.DAMAGED]
    damaged = sum(count for reason, count in lost.items() if reason.startswith(_DAMAGED))
    lacking = sum(count for reason, count in lost.items() if reason.endswith(ais.NOT_AVAILABLE))
    for count, least, most, fault in (
        (damaged, _LEAST_DAMAGED, _MOST_DAMAGED, "are damaged"),
        (damaged + lacking, _LEAST_LACKING, _MOST_LACKING, "lack a time, a position or a velocity"),
    ):
        if count >= least and count > most * total:
            cause = (
                f"{count:,} of its {total:,} rows {fault}, which is over {most:.0%}, so the rest "
                "could give a wrong map. Mend those rows, or take them out. Skipped:"
            )
            raise SourceError("\n".join([cause, *skipped.lines()]))
