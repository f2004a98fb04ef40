"""Objects as blocking binary files."""

import io
import warnings
from types import TracebackType
from typing import Any

from . import _core, _native
from ._core import PIECE_BYTES, Buffer, ObjectInfo, Written
from ._unwinding import Lookout


class _RawReader(io.RawIOBase):
    def __init__(self, pool: _native.Client, at: tuple[str, str], download: _native.Download):
        self._pool, self._at = pool, at
        self._download: _native.Download | None = download
        self._position = download.start
        self.info = _core.object_info(download.info)

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        position = offset + (0, self._position, self.info.size)[whence]
        if position < 0:
            raise ValueError("negative seek position")
        if position != self._position:
            self._hang_up()
        self._position = position
        return position

    def readinto(self, buffer: Any) -> int:
        view = memoryview(buffer).cast("B")
        piece = self._next(len(view))
        view[: len(piece)] = piece
        return len(piece)

    def readall(self) -> bytes:
        whole = io.BytesIO()
        while piece := self._next(PIECE_BYTES):
            whole.write(piece)
        return whole.getvalue()

    def close(self) -> None:
        self._hang_up()
        super().close()

    def _next(self, limit: int) -> bytes:
        if self._position >= self.info.size:
            return b""
        if self._download is None:
            reopen = self._pool.get(self._at, self._position, None, self.info.version, 0)
            self._download = reopen.wait()
        try:
            piece = self._download.read(limit).wait()
        except BaseException:
            # The piece may have been taken and lost, so a later read starts from our position.
            self._hang_up()
            raise
        self._position += len(piece)
        return piece

    def _hang_up(self) -> None:
        if self._download is not None:
            self._download.close()
        self._download = None


class Reader(io.BufferedReader):
    """One version of an object, as a seekable file. Only verified bytes come out of it.

    It may be read as slowly as you like, and holds back no other stream meanwhile.
    """

    info: ObjectInfo

    def __init__(self, pool: _native.Client, at: tuple[str, str], download: _native.Download):
        raw = _RawReader(pool, at, download)
        super().__init__(raw, buffer_size=32 << 10)
        self.info = raw.info


class Writer(io.BufferedIOBase):
    """An upload, as a file. Nothing is saved until it is closed or committed.

    An exception, whether in a write or in the `with` block, aborts it. So does dropping it.
    """

    written: Written | None = None
    """The result, once it is saved."""

    def __init__(self, upload: _native.Upload):
        self._upload, self._gatherer, self._size = upload, _core.Gatherer(), 0
        self._failure: BaseException | None = None
        self._lookout = Lookout()

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._size

    @_native.AbortsOnError
    def write(self, data: Buffer, /) -> int:
        if self.closed:
            raise ValueError("write to a closed upload")
        data = _core.frozen(data)
        self._send(data)
        self._size += len(data)
        return len(data)

    @_native.AbortsOnError
    def commit(self) -> Written:
        """Ends the body, and waits until the object is durable."""
        if self.written is None:
            if rest := self._gatherer.take():
                self._upload.write(rest).wait()
            self.written = _core.written(self._upload.finish().wait())
            self.abort()
        return self.written

    def abort(self) -> None:
        """Closes it without saving. After a commit, it does nothing."""
        self._upload.close()
        super().close()

    def close(self) -> None:
        """Commits; but while an exception is on its way out, aborts and raises that again.

        `TextIOWrapper`, `GzipFile` and `finally` close a file whether or not all was written.
        It also aborts and raises outside the thread or task that opened it, where no exception of
        that one could be seen.
        """
        failure, self._failure = self._failure, None
        if failure is not None and self.written is None:
            raise failure
        if self.closed:
            return
        if (error := self._lookout.failure()) is not None:
            self.abort()
            error.add_note(
                "An upload was closed meanwhile, and is aborted. commit() would save it."
            )
            raise error
        self._close_cleanly()

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if error is None:
            self._lookout.is_vouched_for = True
            self.close()
        else:
            self.abort()

    def __del__(self) -> None:
        if not self.closed:
            self.abort()
            warnings.warn("an upload was dropped unclosed, and is aborted", RuntimeWarning, 2)

    def _dealloc_warn(self, _wrapper: object) -> None:
        # A wrapper from `io` calls this when it is dropped, just before it closes us.
        self.__del__()

    def _send(self, data: bytes) -> None:
        if piece := self._gatherer.add(data):
            self._upload.write(piece).wait()

    def _close_cleanly(self) -> None:
        self.commit()
