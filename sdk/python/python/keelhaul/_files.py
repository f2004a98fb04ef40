"""Objects as blocking binary files."""

import io
import threading
import warnings
from collections.abc import Callable, Iterable
from contextlib import suppress
from types import TracebackType
from typing import IO, Any, NoReturn, Self

from . import _core, _native
from ._core import PIECE_BYTES, Buffer, ObjectInfo, Written
from ._sources import Destination, repeatable
from ._vetoes import Vetoes

_BUFFER_BYTES = 32 << 10


class KeepsFailing:
    """A wrapper drops what it has gathered when a read fails, so no later read may go on from there.

    `AbortsOnError` notes the failure. Only a seek to a place that the caller names can end it.
    """

    _failure: BaseException | None = None

    def _expect_place(self) -> None:
        if isinstance(self._failure, Exception):
            raise self._failure
        if self._failure is not None:
            raise ValueError("a read was interrupted, and bytes may have been lost")


class _RawReader(KeepsFailing, io.RawIOBase):
    def __init__(self, pool: _native.Client, at: tuple[str, str], download: _native.Download):
        self._pool, self._at = pool, at
        self._download: _native.Download | None = download
        self._position = download.start
        self._kept: object = None
        self.info = _core.object_info(download.info)

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        self._expect_place()
        return self._position

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        if whence == io.SEEK_CUR:
            self._expect_place()
        position = offset + (0, self._position, self.info.size)[whence]
        if position < 0:
            raise ValueError("negative seek position")
        if position != self._position:
            self._rest()
        self._position, self._failure = position, None
        return position

    @_native.AbortsOnError
    def readinto(self, buffer: Any) -> int:
        view = memoryview(buffer).cast("B")
        # A large read takes the GIL once, and not for each batch that arrives.
        read = _native.Download.read_fully if len(view) > _BUFFER_BYTES else _native.Download.read
        piece = self._next(lambda download: read(download, min(len(view), PIECE_BYTES)))
        view[: len(piece)] = piece
        return len(piece)

    @_native.AbortsOnError
    def readall(self) -> bytes:
        return self._next(lambda download: download.read_fully(_core.ALL_BYTES))

    def close(self) -> None:
        self.abort()
        self._kept = None
        super().close()

    def _next(self, read: "Callable[[_native.Download], _native.Call[bytes]]") -> bytes:
        self._expect_place()
        if self._position >= self.info.size:
            return b""
        if self._download is None:
            reopen = self._pool.get(self._at, self._position, None, self.info.version, 0)
            self._download = reopen.wait()
        piece = read(self._download).wait()
        self._position += len(piece)
        if self._position >= self.info.size:
            self._rest()
        return piece

    def _rest(self) -> None:
        """Ends the download. A seek may start another, so its version is still kept."""
        self.abort()
        # A client that has been closed starts no other.
        with suppress(ValueError):
            self._kept = self._kept or self._pool.keep_version(self._at, self.info.version)

    def abort(self) -> None:
        if self._download is not None:
            self._download.close()
        self._download = None


class Reader(io.BufferedReader):
    """One version of an object, as a seekable file. Only verified bytes come out of it.

    It may be read as slowly as you like, and holds back no other stream meanwhile. Once a read has
    failed, so does every other, until a `seek` from the start or the end.
    """

    info: ObjectInfo

    def __init__(self, pool: _native.Client, at: tuple[str, str], download: _native.Download):
        raw = _RawReader(pool, at, download)
        super().__init__(raw, buffer_size=_BUFFER_BYTES)
        self.info = raw.info


class Writer(io.BufferedIOBase):
    """An upload, as a file. Only `commit()`, or the clean end of its own `with` block, saves it.

    An exception, whether in a write or in the `with` block, aborts it. So does dropping it.
    Threads can share it, and the bytes of each write stay together.
    """

    written: Written | None = None
    """The result, once it is saved."""

    def __init__(self, upload: _native.Upload, live: bool = False):
        self._upload, self._gatherer, self._size = upload, _core.Gatherer(live), 0
        self._failure: BaseException | None = None
        self._is_entered, self._has_ended, self._vetoes = False, False, Vetoes()
        self._turn, self._is_writing = threading.RLock(), False

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._size

    @_native.AbortsOnError
    def write(self, data: Buffer, /) -> int:
        data = _core.frozen(data)
        with self._turn:
            if self.closed:
                raise ValueError("write to a closed upload")
            self._expect_whole_writes()
            self._is_writing = True
            self._send(data)
            self._size, self._is_writing = self._size + len(data), False
        return len(data)

    @_native.AbortsOnError
    def writelines(self, lines: Iterable[Buffer], /) -> None:
        for line in lines:
            self.write(line)

    @_native.AbortsOnError
    def commit(self) -> Written:
        """Ends the body, and waits until the object is durable."""
        with self._turn:
            if self.written is None:
                self._expect_whole_writes()
                self.written = self._finish()
                self.abort()
            return self.written

    def abort(self) -> None:
        """Closes it without saving. After a commit, it does nothing."""
        self._upload.close()
        self._has_ended = True
        self._stop_writing()

    def close(self) -> None:
        """Ends the writing, and leaves it to the writer's own `with` block to save.

        With no such block it aborts and raises, since `TextIOWrapper`, `finally` and most libraries
        close a file whether or not all was written. After a commit or an abort, it does nothing.
        """
        self._raise_failure()
        if not self.closed:
            self._heed_vetoes()
            self._on_close()

    def __enter__(self) -> Self:
        self._is_entered = True
        return super().__enter__()

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if error is not None:
            return self.abort()
        self._raise_failure()
        if not self._has_ended:
            self._heed_vetoes()
            self._on_clean_end()

    def __del__(self) -> None:
        if not self._has_ended and self.written is None:
            self._failure = RuntimeError("an upload was dropped unsaved, and is aborted")
            self.abort()
            warnings.warn(str(self._failure), RuntimeWarning, 2)

    def _dealloc_warn(self, _wrapper: object) -> None:
        # A wrapper from `io` calls this when it is dropped, just before it closes us.
        self.__del__()

    def _send(self, data: bytes) -> None:
        if piece := self._gatherer.add(data):
            self._upload.write(piece).wait()

    def _finish(self) -> Written:
        if rest := self._gatherer.take():
            self._upload.write(rest).wait()
        return _core.written(self._upload.finish().wait())

    def _expect_whole_writes(self) -> None:
        """Another thread's may just have failed, or a signal's handler may have interrupted ours."""
        if self._is_writing and not self._has_ended:
            raise RuntimeError("an earlier write has not ended")

    def _on_close(self) -> None:
        if not self._is_entered:
            self._refuse(RuntimeError("close() does not save: use commit(), or `with writer`"))
        self._stop_writing()

    def _on_clean_end(self) -> None:
        self.commit()

    def _stop_writing(self) -> None:
        super().close()

    def _heed_vetoes(self) -> None:
        if (veto := self._vetoes.find()) is not None:
            self._refuse(veto)

    def _refuse(self, error: BaseException) -> NoReturn:
        self._failure = error
        self.abort()
        error.add_note("An upload was closed meanwhile, and is aborted. commit() would save it.")
        raise error

    def _raise_failure(self) -> None:
        """Even one that the job has caught: it is about to take its bytes for saved."""
        if self._failure is not None and self.written is None:
            raise self._failure


def save_all(writer: Writer, file: IO[bytes], to: Destination) -> Written:
    with writer, repeatable(file, to) as pieces:
        for piece in pieces:
            writer.write(piece)
        return writer.commit()
