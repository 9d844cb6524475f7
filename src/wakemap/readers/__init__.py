"""Readers of AIS, radar and tables: a file or a live source in, reports out."""

from wakemap.readers.files import Reading, read_file
from wakemap.readers.options import FileOptions, TableOptions
from wakemap.readers.reports import Reports, Skipped, SourceError
from wakemap.readers.sectors import Sectors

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
