"""How a file that fsspec has opened fetches its bytes: as one download, while it is read in order."""

import errno
import io
import os
from typing import Any, cast
from weakref import WeakKeyDictionary

from fsspec.caching import ReadAheadCache, register_cache
from fsspec.spec import AbstractBufferedFile

from . import _core, _native
from ._files import KeepsFailing

_MAX_PAUSED = 32
"""A download holds a slot between reads, and a program may have more files open than it has slots."""

_LARGE_READ_BYTES = 64 << 10

_paused: WeakKeyDictionary["Ranges", tuple[int, _native.Download]] = WeakKeyDictionary()
"""The downloads that are between two reads, each with the offset of its next byte."""

os.register_at_fork(after_in_child=_paused.clear)


class Ranges:
    """Fetches ranges of one version. Threads can share it, and a forked child can go on with it."""

    def __init__(self, pool: _native.Client, at: tuple[str, str], version: int, size: int):
        self._pool, self._at, self._version, self._size = pool, at, version, size
        self._last_end, self._kept = 0, pool.keep_version(at, version)

    def fetch(self, start: int, end: int) -> bytes:
        if start >= (end := min(end, self._size)):
            return b""
        is_in_order, self._last_end = start == self._last_end, end
        offset, download = _paused.pop(self, (0, None))
        if download is None or offset != start:
            if not is_in_order or end == self._size or len(_paused) >= _MAX_PAUSED:
                return _core.whole(self._pool.fetch(self._at, start, end, self._version, 0).wait())
            download = self._pool.get(self._at, start, None, self._version, 0).wait()
        piece = download.read_fully(end - start).wait()
        if end < self._size and len(_paused) < _MAX_PAUSED:
            _paused[self] = end, download
        return piece

    def end_download(self) -> None:
        _paused.pop(self, None)

    def close(self) -> None:
        self.end_download()
        self._kept = None


class SmallReadCache(ReadAheadCache):  # type: ignore[misc]
    """fsspec's usual cache, but a large read goes past it, and so is not copied again."""

    name = "keelhaul"

    def _fetch(self, start: int | None, end: int | None) -> bytes:
        start, end = start or 0, self.size if end is None else min(end, self.size)
        if end - start < _LARGE_READ_BYTES:
            return cast(bytes, super()._fetch(start, end))
        held: bytes = (
            self.cache[start - self.start : end - self.start] if start >= self.start else b""
        )
        rest: bytes = self.fetcher(start + len(held), end)
        return held + rest


register_cache(SmallReadCache, clobber=True)


class PinnedFile(KeepsFailing, AbstractBufferedFile):  # type: ignore[misc]
    """Reads every range from the version that was there when it was opened."""

    def __init__(
        self,
        fs: Any,
        path: str,
        mode: str,
        block_size: object,
        version: int | None = None,
        **options: Any,
    ):
        self.details = found = fs.info(path, version=version)
        if found["type"] != "file":
            raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), path)
        self._ranges = Ranges(fs.client._pool, fs._split(path), found["version"], found["size"])
        # `open_parquet_file` brings bytes that it has fetched by name, of one version or several.
        if options.get("cache_type", "parts") == "parts":
            options |= {"cache_type": SmallReadCache.name, "cache_options": None}
        # The base class keeps `version` among the options that a pickled file is reopened with.
        options |= {"version": found["version"], "size": found["size"]}
        super().__init__(fs, path, mode, block_size, **options)

    @_native.AbortsOnError
    def read(self, length: int | None = -1) -> bytes:
        self._expect_place()
        return cast(bytes, super().read(length))

    def tell(self) -> int:
        self._expect_place()
        return cast(int, super().tell())

    def seek(self, loc: int, whence: int = io.SEEK_SET) -> int:
        if whence == io.SEEK_CUR:
            self._expect_place()
        place, self._failure = super().seek(loc, whence), None
        return cast(int, place)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._ranges.fetch(start, end)

    def abort(self) -> None:
        self._ranges.end_download()

    def close(self) -> None:
        self._ranges.close()
        super().close()
