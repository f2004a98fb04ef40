"""Reads what is given to `put`: all of it, unchanged, and never only what a failed call has left."""

import inspect
import io
import mmap
import os
import stat
import weakref
import zlib
from collections.abc import AsyncIterable, AsyncIterator, Iterator
from contextlib import contextmanager
from typing import IO, Any, TypeAlias

from ._core import PIECE_BYTES, Buffer

Destination: TypeAlias = tuple[str, str, int]
"""A bucket, a name, and a part's number or 0. One stream may give several objects in turn."""

_SPENT = "an upload that failed has read from this source, which cannot seek: make a new one"

_spent: dict[tuple[int, Destination], tuple[object, int | None]] = {}
"""By id, the sources that a failed upload has read from, and could not put back. Each has its
size, if it was read to its end."""


def is_file(data: object) -> bool:
    """An `mmap` has a position too, but every other call takes it for a buffer."""
    return hasattr(data, "read") and not isinstance(data, mmap.mmap)


@contextmanager
def repeatable(file: IO[bytes], to: Destination) -> Iterator[Iterator[bytes]]:
    """What is left in `file`. If the block fails, a repeat gets the same bytes, or is refused."""
    _expect_unspent(file, to)
    origin = file.tell() if _can_seek(file) else None
    try:
        yield _pieces(file)
    except BaseException:
        _spend(file, to)
        if origin is not None and _goes_back(file, origin):
            del _spent[id(file), to]
        raise


class Reading:
    """How far an upload has read an asynchronous iterable, which may or may not start anew."""

    def __init__(self, size: int | None):
        self.size, self.taken = size, 0

    def end(self) -> None:
        if self.size not in (None, self.taken):
            raise ValueError(_SPENT)
        self.size = self.taken


@contextmanager
def once(pieces: AsyncIterable[Buffer], to: Destination) -> Iterator[Reading]:
    """If the block fails, a repeat with the same `pieces` must show by its size that it is whole."""
    size = None if isinstance(pieces, AsyncIterator) else _spent.get((id(pieces), to), (0, None))[1]
    if size is None:
        _expect_unspent(pieces, to)
    reading = Reading(size)
    try:
        yield reading
    except BaseException:
        if reading.taken or isinstance(pieces, AsyncIterator):
            _spend(pieces, to, reading.size)
        raise
    _spent.pop((id(pieces), to), None)


def _can_seek(file: IO[bytes]) -> bool:
    try:
        return file.seekable()
    except AttributeError:  # it need have only `read`
        return False


def _goes_back(file: IO[bytes], origin: int) -> bool:
    """A decoder says that it can seek even if it reads a pipe."""
    try:
        file.seek(origin)
        return file.tell() == origin
    except (OSError, ValueError, AttributeError):
        return False


def _spend(source: object, to: Destination, size: int | None = None) -> None:
    key = id(source), to
    try:
        _spent[key] = weakref.ref(source, lambda _: _spent.pop(key, None)), size
    except TypeError:
        _spent[key] = source, size


def _expect_unspent(source: object, to: Destination) -> None:
    if (id(source), to) in _spent:
        raise ValueError(_SPENT)


def _pieces(file: IO[bytes]) -> Iterator[bytes]:
    """What is left in `file`. If its bytes are on a disk, they are read twice and must agree."""
    stamp = _stamp(file)
    origin, checksum = file.tell() if stamp else 0, 0
    # Not `while piece`: a file that would block gives None, and that is not its end.
    while (piece := file.read(PIECE_BYTES)) != b"":
        yield piece
        checksum = zlib.crc32(piece, checksum) if stamp else 0
    # What is in /proc says that it is empty, and is made anew for each reader.
    if stamp and ((stamp[0] and _checksum(file, origin) != checksum) or _stamp(file) != stamp):
        raise OSError("the file changed while it was being read")


def _checksum(file: IO[bytes], origin: int) -> int:
    end, checksum = file.tell(), 0
    # Not through `file`, whose buffer may still hold what it has read.
    for at in range(origin, end, PIECE_BYTES):
        checksum = zlib.crc32(os.pread(file.fileno(), min(PIECE_BYTES, end - at), at), checksum)
    return checksum


def _stamp(file: IO[bytes]) -> tuple[int, int] | None:
    """Its size and time, unless it is a pipe, a device or a decoder."""
    # A decoder may pass on every other attribute of its file, and `tempfile` wraps even this one.
    reader: Any = getattr(inspect.unwrap(file.read), "__self__", None)
    raw = reader.raw if type(reader) in (io.BufferedReader, io.BufferedRandom) else reader
    if type(raw) is not io.FileIO or not raw.seekable():
        return None
    file.flush()
    found = os.fstat(raw.fileno())
    return (found.st_size, found.st_mtime_ns) if stat.S_ISREG(found.st_mode) else None
