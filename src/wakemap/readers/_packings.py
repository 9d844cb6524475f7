"""Opens a packed file by its ending. Damage anywhere in it is an error."""

import bz2
import gzip
import io
import lzma
import sys
import zipfile
import zlib
from collections.abc import Callable
from typing import IO, Any

from wakemap.readers.reports import SourceError

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

DAMAGE = (
    EOFError,
    zlib.error,
    zipfile.BadZipFile,
    gzip.BadGzipFile,
    lzma.LZMAError,
    zstd.ZstdError,
)


class _Streams(io.RawIOBase):
    """`bz2.open` and `lzma.open` end in silence at a later stream that begins with damage, or with
    the zeros that xz allows between streams."""

    def __init__(self, packed: IO[bytes], unpacker: Callable[[], Any]) -> None:
        self._packed, self._new, self._stream = packed, unpacker, unpacker()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while True:
            more = b""
            if self._stream.eof:
                more = self._stream.unused_data
                while not (more := more.lstrip(b"\0")):
                    if not (more := self._packed.read(io.DEFAULT_BUFFER_SIZE)):
                        return 0
                self._stream = self._new()
            elif self._stream.needs_input and not (more := self._packed.read(len(buffer))):
                raise EOFError("it ends within a stream")
            try:
                data = self._stream.decompress(more, len(buffer))
            except OSError as error:  # How bz2 says it.
                raise EOFError(error) from error
            if data:
                buffer[: len(data)] = data
                return len(data)


def _unzip(data: IO[bytes]) -> IO[bytes]:
    archive = zipfile.ZipFile(data)
    names = [n for n in archive.namelist() if not n.endswith("/") and "__MACOSX" not in n]
    if len(names) != 1:
        raise SourceError(f"the archive holds {len(names)} files: unpack it, and feed each")
    try:
        return archive.open(names[0])
    except RuntimeError as error:  # Deflate64, or a password.
        why = "it has a password" if "password" in str(error) else "its method is not read"
        raise SourceError(f"{why}: unpack it, and feed what it holds") from None


UNPACK: dict[str, Callable[[IO[bytes]], Any]] = {
    ".gz": gzip.open,
    ".bz2": lambda packed: io.BufferedReader(_Streams(packed, bz2.BZ2Decompressor)),
    ".xz": lambda packed: io.BufferedReader(_Streams(packed, lzma.LZMADecompressor)),
    ".zip": _unzip,
    ".zst": zstd.open,
}
