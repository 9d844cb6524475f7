"""Takes a craft's files out of the fleet's folder, so that its first data folder is used once."""

import io
import shutil
import sqlite3
import tarfile
from contextlib import closing
from pathlib import Path

from wakemap.admin.authority import Authority
from wakemap.credentials import Bundle, sync, write_private
from wakemap.errors import WakemapError
from wakemap.node.storage import database
from wakemap.node.storage.store import RESTORED


def _is_in_use(data: Path) -> bool:
    """A craft locks its ledger, however it was started."""
    ledger = f"{(data / database.NAME).resolve().as_uri()}?mode=ro"
    try:
        with closing(sqlite3.connect(ledger, timeout=0, uri=True)) as db:
            db.execute("PRAGMA schema_version")
    except sqlite3.Error as error:
        return error.sqlite_errorcode == sqlite3.SQLITE_BUSY
    return False


def awaited(authority: Authority, name: str) -> Path:
    """The file that says where a `replace` is to pack that craft."""
    return authority.folder / f"replacing-{name}.json"


def pack(authority: Authority, craft: int, archive: Path) -> bool:
    """Whether the archive has the craft's data.

    The archive gets its name only once that data is gone here. A second call finishes one that was
    cut short.
    """
    name, data = authority.name(craft), authority.data_folder(craft)
    if craft not in authority.serving():
        raise WakemapError(f"{name} is retired; `wakemap add` makes a new craft")
    if _is_in_use(data):
        raise WakemapError(f"a craft is running on {data}; stop that first")
    if archive.exists():
        raise WakemapError(f"{archive} exists, and may have a craft's only first data; use that")
    fleet = Bundle.load(authority.bundle_folder(craft)).fleet
    data.mkdir(0o700, parents=True, exist_ok=True)
    if authority.has_copied_data(craft) and any(data.iterdir()):
        write_private(data / RESTORED, b"")
    if not (draft := archive.with_name(f"{archive.name}.{fleet}-{craft}.part")).exists():
        with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w") as files:
            for folder in authority.bundle_folder(craft), data:
                files.add(folder, folder.relative_to(authority.folder))
            files.add(authority.ca, authority.ca.name)
        try:
            write_private(draft, packed.getvalue())
        except OSError as error:
            raise WakemapError(f"cannot write {archive}: {error.strerror}") from error
    shutil.rmtree(data)
    data.mkdir(0o700)
    sync(data.parent)
    draft.replace(archive)
    sync(archive.parent)
    awaited(authority, name).unlink(missing_ok=True)
    with tarfile.open(archive) as files:
        return any(each.startswith(f"data/{name}/") for each in files.getnames())
