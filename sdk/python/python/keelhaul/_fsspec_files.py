"""The files that fsspec writes to. Its users end one with `close()`, so that has to save."""

from collections.abc import Callable
from contextlib import suppress
from typing import IO, Any

from fsspec.compression import compr, register_compression

from . import _native
from ._core import Buffer, Options, Written, frozen
from ._files import Writer
from ._fsspec_job import Job
from ._fsspec_layers import expect_codec_is_closed_with, is_block_ending
from ._fsspec_signs import Noted, is_end_mark
from ._fsspec_transactions import closed_in_blocks

_NATIVE = (
    "native code, such as DuckDB, closes a file in the same way after a failure: "
    "call it in `with fs.transaction`"
)
_PASSED_ON = (
    "a wrapper closes its file in the same way after a failure, and so does Arrow: "
    "write inside `with fs.open(...)`, or call the file's commit()"
)


class File(Writer):
    """`close()` saves, if it comes from the job that opened the file, and nothing vetoes it."""

    __enter__, __exit__ = Noted(Writer.__enter__), Noted(Writer.__exit__)

    def __init__(self, upload: _native.Upload, at: tuple[str, str]):
        super().__init__(upload)
        self.at, self._opener, self._is_wrapped, self._is_text = at, Job(), False, False
        self._is_under_codec, self._was_asked_readable = False, False
        self._short_write, self._has_end_mark, self._flushed_at = b"", False, -1
        self._fetched: set[str] = set()

    def readable(self) -> bool:
        self._was_asked_readable = True
        return False

    def writable(self) -> bool:
        # The wrappers of `io` and Arrow ask this as they take a file, and their `close` would pass for
        # the job's own. A `TextIOWrapper` asks `readable` first. It is straight on this file, and so
        # can hide nothing.
        self._is_wrapped |= not self._was_asked_readable
        self._was_asked_readable, self._flushed_at = False, -1
        return True

    def flush(self) -> None:
        super().flush()
        self._flushed_at = self._size

    def discard(self) -> None:
        self.abort()

    def _send(self, data: bytes) -> None:
        # A writer that is dropped, or whose block fails, writes its mark too.
        self._has_end_mark = is_end_mark(self._short_write, data) and self._vetoes.find() is None
        self._short_write = data if len(data) < 256 else b""
        super()._send(data)

    def _on_close(self) -> None:
        if self._is_under_codec:
            self._stop_writing()
        elif self._opener.is_ended_by_arrow():
            self._on_clean_end()
        elif self._opener.is_one_native_call():
            self._on_native_close()
        elif not self._opener.is_current():
            reason = "close() cannot tell whether a job on another thread or task has ended well"
            self._refuse(RuntimeError(reason))
        elif self._is_whole():
            self._on_clean_end()
        elif self._is_entered and self._fetched != {"__enter__"}:
            closed_in_blocks[self.at] = self
            self._stop_writing()
        else:
            self._refuse(RuntimeError(_PASSED_ON))

    def _is_whole(self) -> bool:
        """Whether this close is one that no failed job's wrapper could have made."""
        # A file that was opened as text passes on the job's own `writable`, and flushes as it closes.
        is_plain = not self._is_wrapped or (self._is_text and self._flushed_at == self._size)
        is_vouched = is_plain or self._has_end_mark or is_block_ending("OpenFile", "OpenFiles")
        return is_vouched and not self._opener.is_closing_another_file()

    def _on_native_close(self) -> None:
        self._refuse(RuntimeError(_NATIVE))


class DeferredFile(File):
    """In a transaction, which commits or discards it later."""

    in_doubt_at: tuple[str, str] | None = None
    """Its bucket and name, once native code has closed it. DuckDB then removes it if it is a part."""

    def __init__(
        self,
        upload: _native.Upload,
        slot: object,
        at: tuple[str, str],
        is_taken: Callable[[], bool],
    ):
        super().__init__(upload, at)
        self._slot, self._is_taken = slot, is_taken

    def abort(self) -> None:
        super().abort()
        self._slot = None

    def _finish(self) -> Written:
        # A wrapper that is still open may hold the last bytes.
        if not self.closed:
            raise ValueError("a file must be closed before its transaction is committed")
        return super()._finish()

    def _on_clean_end(self) -> None:
        self._stop_writing()

    @_native.AbortsOnError
    def _on_native_close(self) -> None:
        # DuckDB removes a part only if there was nothing in its place.
        if self._is_taken():
            raise RuntimeError(
                f"{'/'.join(self.at)} exists, and this close may be a failed job's: write to a new "
                "name and move that, as DuckDB does with USE_TMP_FILE, or remove the object first"
            )
        self.in_doubt_at = self.at
        self._stop_writing()


class DeferredBytes:
    """What `pipe` was given in a transaction. It holds no stream until the commit."""

    def __init__(
        self, pool: _native.Client, at: tuple[str, str], data: Buffer, how: dict[str, Any]
    ):
        self._pool, self.at, self._data, self._how = pool, at, frozen(data), Options(**how)

    def commit(self) -> None:
        self._pool.put(self.at, self._data, self._how).wait()

    def discard(self) -> None:
        pass

    def _raise_failure(self) -> None:
        pass


class _CompressingFile(File):
    """A codec and the upload under it, as one file. Most codecs leave open what they write to."""

    def __init__(self, file: File, codec: Callable[[File], IO[bytes]]):
        super().__init__(file._upload, file.at)
        self._file = file
        self._codec = codec(file)

    def abort(self) -> None:
        self._file.abort()
        super().abort()
        # Or else it would try to write its trailer when it is collected.
        with suppress(Exception):
            self._codec.close()

    def _send(self, data: bytes) -> None:
        self._codec.write(data)

    def _finish(self) -> Written:
        self._end_codec()
        return self._file.commit()

    def _on_clean_end(self) -> None:
        self._hand_over(self._file._on_clean_end)

    def _on_native_close(self) -> None:
        self._hand_over(self._file._on_native_close)

    @_native.AbortsOnError
    def _hand_over(self, end: Callable[[], None]) -> None:
        with self._turn:
            self._expect_whole_writes()
            self._end_codec()
            end()
            # In a transaction, the upload has yet to be committed.
            self.written, self._has_ended = self._file.written, True
            self._stop_writing()

    def _end_codec(self) -> None:
        # Some codecs close what they write to.
        self._file._is_under_codec = True
        self._codec.close()


class Codec:
    """Stands in for one of fsspec's codecs, and acts differently only on our files.

    fsspec wraps a file in its codec after we have handed it over, so its table of codecs is the one
    place where the two can be joined.
    """

    def __init__(self, codec: Callable[..., IO[bytes]]):
        self._codec = codec

    def __call__(self, file: Any, *arguments: object, **options: object) -> IO[bytes] | File:
        def wrap(file: object) -> IO[bytes]:
            return self._codec(file, *arguments, **options)

        expect_codec_is_closed_with(file)
        return _CompressingFile(file, wrap) if isinstance(file, File) else wrap(file)

    @classmethod
    def register(cls) -> None:
        for name, codec in list(compr.items()):
            if name is not None and not isinstance(codec, cls):
                register_compression(name, cls(codec), [], force=True)
