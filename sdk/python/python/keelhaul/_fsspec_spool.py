"""A transaction may have more files than its client has slots, so most of them wait on the disk."""

import os
import tempfile
import threading
from collections.abc import Callable
from typing import Any, Self
from weakref import WeakSet, WeakValueDictionary

from . import _native

_MAX_STREAMING = 64

_streaming: WeakSet["_Turn"] = WeakSet()
_spools: WeakValueDictionary[int, "_Spool"] = WeakValueDictionary()
"""By process. Uploads share one, since each could not have a descriptor of its own."""


class _Turn:
    pass


class _Spool:
    def __init__(self) -> None:
        self._file, self._lock = tempfile.TemporaryFile(), threading.Lock()

    def add(self, data: bytes) -> tuple[int, int]:
        with self._lock:
            offset = self._file.seek(0, os.SEEK_END)
            self._file.write(data)
            self._file.flush()
        return offset, len(data)

    def read(self, offset: int, size: int) -> bytes:
        with self._lock:
            self._file.seek(offset)
            return self._file.read(size)

    def __del__(self) -> None:
        self._file.close()


class _SpooledUpload:
    """Stands in for an upload, and starts that only to finish it."""

    def __init__(self, start: Callable[[], _native.Upload]):
        self._start = start
        self._pieces: list[tuple[int, int]] = []
        self._spool: _Spool | None = _spools.get(os.getpid()) or _Spool()
        _spools[os.getpid()] = self._spool

    def write(self, data: bytes) -> Self:
        self._pieces.append(self._open_spool().add(data))
        return self

    def wait(self) -> None:
        pass

    def finish(self) -> Any:
        spool, upload = self._open_spool(), self._start()
        for piece in self._pieces:
            upload.write(spool.read(*piece)).wait()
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
