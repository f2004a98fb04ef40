"""The files that fsspec writes to. Its users end one with `close()`, so that has to save."""

import sys
from collections.abc import Callable
from contextlib import suppress
from typing import IO, Any

from fsspec.compression import compr, register_compression

from . import _native
from ._core import Buffer, Options, Written, frozen
from ._files import Writer
from ._fsspec_job import Job
from ._fsspec_layers import expect_codec_is_closed_with
from ._fsspec_transactions import closed_in_blocks
from ._stack import is_in

_NATIVE = (
    "native code, such as DuckDB, closes a file in the same way after a failure: "
    "call it in `with fs.transaction`"
)
_PASSED_ON = (
    "a wrapper closes its file in the same way after a failure: "
    "use it inside `with fs.open(...)`, or call the file's commit()"
)


class File(Writer):
    """`close()` saves, if it comes from the job that opened the file, and nothing vetoes it."""

    def __init__(self, upload: _native.Upload, at: tuple[str, str]):
        super().__init__(upload)
        self.at, self._opener, self._is_wrapped, self._is_text = at, Job(), False, False
        self._awaits_block, self._is_under_codec, self._was_asked_readable = False, False, False

    def readable(self) -> bool:
        self._was_asked_readable = True
        return False

    def writable(self) -> bool:
        # The wrappers of `io` and Arrow ask this as they take a file, and their `close` would pass for
        # the job's own. A `TextIOWrapper` asks `readable` first. It is straight on this file, and so
        # can hide nothing. The writers of pandas and pyarrow never close a file that they were given.
        asker = sys._getframe().f_back
        self._is_text |= self._was_asked_readable
        self._is_wrapped |= asker is None or not is_in(asker, "pandas", "pyarrow")
        return True

    def close(self) -> None:
        if self._awaits_block and not self._has_ended:
            self._heed_vetoes()
            self._on_close()
        else:
            super().close()

    def discard(self) -> None:
        self.abort()

    def _on_close(self) -> None:
        if self._is_under_codec:
            self._stop_writing()
        elif self._opener.is_one_native_call():
            self._on_native_close()
        elif not self._opener.is_current():
            reason = "close() cannot tell whether a job on another thread or task has ended well"
            self._refuse(RuntimeError(reason))
        elif self._opener.is_closing(self._is_wrapped and not self._is_text):
            self._awaits_block = False
            self._on_clean_end()
        elif self._is_entered or self._opener.is_in_block():
            closed_in_blocks[self.at] = self
            self._awaits_block = not self._is_entered
            self._stop_writing()
        else:
            self._refuse(RuntimeError(_PASSED_ON))

    def _on_native_close(self) -> None:
        self._refuse(RuntimeError(_NATIVE))


class DeferredFile(File):
    """In a transaction, which commits or discards it later."""

    in_doubt_at: tuple[str, str] | None = None
    """Its bucket and name, once native code has closed it. DuckDB then removes it if it is a part."""

    def __init__(self, upload: _native.Upload, at: tuple[str, str], is_taken: Callable[[], bool]):
        super().__init__(upload, at)
        self._is_taken = is_taken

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
