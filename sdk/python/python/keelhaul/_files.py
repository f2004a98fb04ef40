"""Objects as blocking binary files."""

import inspect
import io
import os
import warnings
import zlib
from collections.abc import Callable, Iterator
from types import TracebackType
from typing import IO, Any, NoReturn, Self

from . import _core, _native
from ._core import PIECE_BYTES, Buffer, ObjectInfo, Written
from ._vetoes import Vetoes

_BUFFER_BYTES = 32 << 10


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
        # A large read takes the GIL once, and not for each batch that arrives.
        read = _native.Download.read_fully if len(view) > _BUFFER_BYTES else _native.Download.read
        piece = self._next(lambda download: read(download, min(len(view), PIECE_BYTES)))
        view[: len(piece)] = piece
        return len(piece)

    def readall(self) -> bytes:
        return self._next(lambda download: download.read_fully(_core.ALL_BYTES))

    def close(self) -> None:
        self._hang_up()
        super().close()

    def _next(self, read: "Callable[[_native.Download], _native.Call[bytes]]") -> bytes:
        if self._position >= self.info.size:
            return b""
        if self._download is None:
            reopen = self._pool.get(self._at, self._position, None, self.info.version, 0)
            self._download = reopen.wait()
        try:
            piece = read(self._download).wait()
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
        super().__init__(raw, buffer_size=_BUFFER_BYTES)
        self.info = raw.info


class Writer(io.BufferedIOBase):
    """An upload, as a file. Only `commit()`, or the clean end of its own `with` block, saves it.

    An exception, whether in a write or in the `with` block, aborts it. So does dropping it.
    """

    written: Written | None = None
    """The result, once it is saved."""

    def __init__(self, upload: _native.Upload, live: bool = False):
        self._upload, self._gatherer, self._size = upload, _core.Gatherer(live), 0
        self._failure: BaseException | None = None
        self._is_entered, self._has_ended, self._vetoes = False, False, Vetoes()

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


def save_all(writer: Writer, file: IO[bytes]) -> Written:
    with writer:
        for piece in _pieces(file):
            writer.write(piece)
        return writer.commit()


def _pieces(file: IO[bytes]) -> Iterator[bytes]:
    """What is left in `file`. If its bytes are on a disk, they are read twice and must agree."""
    stamp = _stamp(file)
    origin, checksum = file.tell() if stamp else 0, 0
    # Not `while piece`: a file that would block gives None, and that is not its end.
    while (piece := file.read(PIECE_BYTES)) != b"":
        yield piece
        checksum = zlib.crc32(piece, checksum) if stamp else 0
    if stamp:
        end, again = file.tell(), 0
        # Not through `file`, whose buffer may still hold what it has read.
        for at in range(origin, end, PIECE_BYTES):
            again = zlib.crc32(os.pread(file.fileno(), min(PIECE_BYTES, end - at), at), again)
        if again != checksum or _stamp(file) != stamp:
            raise OSError("the file changed while it was being read")


def _stamp(file: IO[bytes]) -> tuple[int, int] | None:
    """Its size and time, unless it is a pipe or a decoder, or is in /proc and says it is empty."""
    # A decoder may pass on every other attribute of its file, and `tempfile` wraps even this one.
    reader: Any = getattr(inspect.unwrap(file.read), "__self__", None)
    raw = reader.raw if type(reader) in (io.BufferedReader, io.BufferedRandom) else reader
    if type(raw) is not io.FileIO or not raw.seekable():
        return None
    file.flush()
    found = os.fstat(raw.fileno())
    return (found.st_size, found.st_mtime_ns) if found.st_size else None
