"""Readers of AIS, radar and tables: a file or a live source in, reports out."""

from wakemap.readers.files import FileOptions, Reading, read_file
from wakemap.readers.reports import Reports, Skipped, SourceError
from wakemap.readers.sectors import Sectors
from wakemap.readers.table import TableOptions

__all__ = [
    "FileOptions",
    "Reading",
    "Reports",
    "Sectors",
    "Skipped",
    "SourceError",
    "TableOptions",
    "read_file",
]
