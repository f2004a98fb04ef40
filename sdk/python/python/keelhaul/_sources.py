"""Reads what is given to `put`: all of it, unchanged, and never only what a failed call has left."""

import inspect
import io
import mmap
import os
import stat
import weakref
import zlib
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Iterator
from contextlib import aclosing, asynccontextmanager, contextmanager
from typing import IO, Any, TypeAlias

from ._core import PIECE_BYTES, Buffer, frozen

Destination: TypeAlias = tuple[str, str, int]
"""A bucket, a name, and a part's number or 0. One stream may give several objects in turn."""

_SPENT = "an upload that failed has read from this source, which cannot seek: make a new one"

_spent: dict[tuple[int, Destination], tuple[object, "Reading | None"]] = {}
"""By id, the sources that a failed upload has read from, and could not put back. One that may start
anew has what it gave then."""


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
    """What an asynchronous iterable has given in one pass."""

    def __init__(self, is_rehearsal: bool = False) -> None:
        self.size, self.checksum, self.has_ended = 0, 0, False
        self.is_rehearsal = is_rehearsal

    def add(self, data: bytes) -> None:
        self.size, self.checksum = self.size + len(data), zlib.crc32(data, self.checksum)

    def expect(self, other: "Reading") -> None:
        if (self.size, self.checksum) != (other.size, other.checksum):
            raise ValueError(_SPENT)


@asynccontextmanager
async def once(
    source: AsyncIterable[Buffer], to: Destination
) -> AsyncIterator[AsyncIterator[bytes]]:
    """The pieces of `source`. If the block fails, a repeat must show that it has started anew."""

    async def pieces() -> AsyncGenerator[bytes]:
        async for piece in source:
            data = frozen(piece)
            if may_start_anew:
                reading.add(data)
            yield data
        if earlier and earlier.is_rehearsal:
            reading.expect(earlier)
        # One that had been read to its end has no rest to give. Its bytes may differ, as by a date.
        elif earlier and earlier.size != reading.size:
            raise ValueError(_SPENT)
        reading.has_ended = True

    may_start_anew = not isinstance(source, AsyncIterator)
    reading, (_, earlier) = Reading(), _spent.get((id(source), to), (None, None))
    if earlier is None:
        _expect_unspent(source, to)
    elif not earlier.has_ended:
        earlier = await _rehearse(source, earlier)
    try:
        async with aclosing(pieces()) as given:
            yield given
    except BaseException:
        if not may_start_anew:
            _spend(source, to)
        elif earlier or reading.size:
            _spend(source, to, earlier or reading)
        raise
    _spent.pop((id(source), to), None)


async def _rehearse(source: AsyncIterable[Buffer], start: Reading) -> Reading:
    """Reads all of `source`, which must begin as it did before.

    So may the rest of a body that repeats itself. But a source that only goes on has nothing left for
    the next pass.
    """
    whole = Reading(is_rehearsal=True)
    async for piece in source:
        data, left = frozen(piece), max(start.size - whole.size, 0)
        whole.add(data[:left])
        if whole.size == start.size:
            whole.expect(start)
        whole.add(data[left:])
    if whole.size < start.size:
        raise ValueError(_SPENT)
    whole.has_ended = True
    return whole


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


def _spend(source: object, to: Destination, given: Reading | None = None) -> None:
    key = id(source), to
    try:
        _spent[key] = weakref.ref(source, lambda _: _spent.pop(key, None)), given
    except TypeError:
        _spent[key] = source, given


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
