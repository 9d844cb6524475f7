"""Finds the damage in a backlog that an ended run has left, and keeps all that is sound."""

import sqlite3
import zlib
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any

import msgspec

from wakemap.feeder.parcel import unpacked

CONTENT = {"spool": "entry", "kept": "span", "batches": "columns"}
"""Each table's column that has a checksum."""


def mend(db: sqlite3.Connection) -> bool:
    """Whether it was damaged. It is then written anew, in one transaction."""
    with _passing_damage():
        for table, column in CONTENT.items():
            for (data,) in db.execute(f"SELECT {column} FROM {table}"):
                unpacked(data)
        if db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]:
            return False
    with closing(sqlite3.connect("")) as sound:
        sound.execute(f"PRAGMA page_size = {db.execute('PRAGMA page_size').fetchone()[0]}")
        sound.execute(f"PRAGMA user_version = {db.execute('PRAGMA user_version').fetchone()[0]}")
        for (statement,) in db.execute(
            "SELECT sql FROM sqlite_master WHERE name NOT GLOB 'sqlite*'"
        ):
            sound.execute(statement)
        for table in "label", "syncs", *CONTENT:
            rows = _sound(db, table) if table in CONTENT else db.execute(f"SELECT * FROM {table}")
            for row in rows:
                sound.execute(f"REPLACE INTO {table} VALUES ({', '.join('?' * len(row))})", row)
        sound.commit()
        sound.backup(db)
    return True


def _sound(db: sqlite3.Connection, table: str) -> Iterator[list[Any]]:
    """It passes a bad page in growing strides."""
    query = f"SELECT {CONTENT[table]}, * FROM {table} WHERE id > ? ORDER BY id LIMIT 1"
    after = found = 0
    while after < 1 << 62:
        asked, after = after, after + 1 + (after - found) // 1000
        with _passing_damage():
            if not (rows := db.execute(query, (asked,)).fetchall()):
                return
            [(data, *row)] = rows
            if row[0] > asked:
                after = found = row[0]
                unpacked(data)
                yield row


@contextmanager
def _passing_damage() -> Iterator[None]:
    """An error of the disk is none: it may pass."""
    try:
        yield
    except sqlite3.OperationalError:
        raise
    except (sqlite3.DatabaseError, zlib.error, msgspec.DecodeError, TypeError):
        pass
