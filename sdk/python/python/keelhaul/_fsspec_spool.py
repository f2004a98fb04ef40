"""A transaction may have more files than its client has slots, so most of them wait on the disk."""

import os
import tempfile
import threading
from collections.abc import Callable, Iterator
from typing import Any, Self
from weakref import WeakSet, WeakValueDictionary

from . import _native
from ._core import _GATHER_BYTES, PIECE_BYTES

_MAX_STREAMING = 64

_streaming: WeakSet["_Turn"] = WeakSet()
_spools: WeakValueDictionary[int, "_Spool"] = WeakValueDictionary()
"""By process. Uploads share one, since each could not have a descriptor of its own."""


class _Turn:
    pass


class _Spool:
    def __init__(self) -> None:
        self._file = tempfile.TemporaryFile(buffering=0)
        self._lock, self._size = threading.Lock(), 0

    def add(self, data: bytes) -> tuple[int, int]:
        with self._lock:
            offset, self._size = self._size, self._size + len(data)
        written = 0
        while written < len(data):
            written += os.pwrite(self._file.fileno(), data[written:], offset + written)
        return offset, offset + written

    def read(self, offset: int, end: int) -> Iterator[bytes]:
        while offset < end:
            piece = os.pread(self._file.fileno(), min(end - offset, PIECE_BYTES), offset)
            if not piece:
                raise OSError("the transaction's temporary file has been cut short")
            offset += len(piece)
            yield piece

    def __del__(self) -> None:
        self._file.close()


class _SpooledUpload:
    """Stands in for an upload, and starts that only to finish it."""

    def __init__(self, start: Callable[[], _native.Upload]):
        self._start, self._tail = start, b""
        self._extents: list[tuple[int, int]] = []
        self._spool: _Spool | None = _spools.get(os.getpid()) or _Spool()
        _spools[os.getpid()] = self._spool

    def write(self, data: bytes) -> Self:
        spool, self._tail = self._open_spool(), self._tail + data
        # A file's last bytes come only during the commit, which must not fail for lack of room.
        if len(data) >= _GATHER_BYTES:
            self._extents.append(spool.add(self._tail))
            self._tail = b""
        return self

    def wait(self) -> None:
        pass

    def finish(self) -> Any:
        spool, upload = self._open_spool(), self._start()
        for extent in self._extents:
            for piece in spool.read(*extent):
                upload.write(piece).wait()
        upload.write(self._tail).wait()
        return upload.finish()

    def close(self) -> None:
        self._spool = None

    def _open_spool(self) -> _Spool:
        if self._spool is None:
            raise ValueError("the upload is closed")
        return self._spool


def deferred(start: Callable[[], _native.Upload]) -> tuple[Any, object]:
    """An upload that may rest for any time, and its turn, which is to be dropped when it ends."""
    if len(_streaming) >= _MAX_STREAMING:
        return _SpooledUpload(start), None
    _streaming.add(turn := _Turn())
    return start(), turn
