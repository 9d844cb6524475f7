"""Notices damage in what is stored, and reads what is left of a damaged database."""

import sqlite3
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

# "Read-only" for a file that can be written means a damaged header.
_DAMAGE = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_READONLY,
    sqlite3.SQLITE_TOOBIG,  # No record is; its length has been damaged.
)
_UNREADABLE = sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS
_MOST_MISSES = 640  # In a row. Each 16 double the stride, so these pass any number of rows.
_ROWS_AT_ONCE = 64


class Damaged(Exception):
    pass


@contextmanager
def noticing_damage() -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError as error:
        raise Damaged(error) from error
    except sqlite3.Error as error:
        if error.sqlite_errorcode & 0xFF in _DAMAGE or error.sqlite_errorcode in _UNREADABLE:
            raise Damaged(error) from error
        raise


def sealed(data: bytes, key: bytes = b"") -> bytes:
    return zlib.crc32(data, zlib.crc32(key)).to_bytes(4) + data


def unchecked(data: bytes, key: bytes = b"") -> bytes:
    if data != sealed(data[4:], key):
        raise Damaged("a checksum does not match")
    return data[4:]


def readable_rows(db: sqlite3.Connection, table: str) -> Iterator[tuple[Any, Any]]:
    """The `name` and `data` of each. It strides past a damaged part by the rows' numbers, and holds
    no lock while the caller has a row."""
    query = f"SELECT CAST(name AS BLOB), CAST(data AS BLOB), rowid FROM {table} WHERE rowid >= ?"
    last = misses = 0
    at_once = _ROWS_AT_ONCE
    while misses < _MOST_MISSES:
        try:
            rows = db.execute(f"{query} LIMIT {at_once}", (last + 1,)).fetchall()
        except (sqlite3.Error, UnicodeDecodeError, OverflowError) as error:
            if getattr(error, "sqlite_errorcode", 0) == sqlite3.SQLITE_BUSY:
                raise
            last, misses, at_once = last + (at_once == 1) * (1 << misses // 16), misses + 1, 1
            continue
        if not rows:
            return
        yield from (row[:2] for row in rows)
        newest = max(row[2] for row in rows)
        last, misses = (newest, 0) if newest > last else (last + (1 << misses // 16), misses + 1)
        at_once = min(2 * at_once, _ROWS_AT_ONCE)
