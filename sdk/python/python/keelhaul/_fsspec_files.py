"""The files that fsspec writes to. Its users end one with `close()`, so that has to save."""

import sys
import threading
import weakref
from collections.abc import Callable, Iterable
from contextlib import suppress
from contextvars import ContextVar
from itertools import dropwhile
from types import FrameType
from typing import IO, Any

from fsspec import transaction
from fsspec.compression import compr, register_compression

from . import _native
from ._core import Written
from ._files import Writer
from ._fsspec_layers import expect_codec_is_closed_with
from ._stack import callers, from_frame, is_in

_probe: ContextVar[None] = ContextVar("keelhaul_probe")


class File(Writer):
    """`close()` saves, if it comes from the job that opened the file, and nothing vetoes it."""

    def __init__(self, upload: _native.Upload):
        super().__init__(upload)
        self._opener = _Job()

    def discard(self) -> None:
        self.abort()

    def _on_close(self) -> None:
        if self._opener.is_one_native_call():
            return self._on_native_close()
        if not self._opener.is_current():
            reason = "close() cannot tell whether a job on another thread or task has ended well"
            self._refuse(RuntimeError(reason))
        self._on_clean_end()

    def _on_native_close(self) -> None:
        reason = "native code, such as DuckDB, closes a file in the same way after a failure"
        self._refuse(RuntimeError(f"{reason}: call it in `with fs.transaction`"))


class DeferredFile(File):
    """In a transaction, which commits or discards it later."""

    in_doubt_at: tuple[str, str] | None = None
    """Its bucket and name, once native code has closed it. DuckDB then removes it if it is a part."""

    def __init__(self, upload: _native.Upload, at: tuple[str, str]):
        super().__init__(upload)
        self._at = at

    @_native.AbortsOnError
    def commit(self) -> Written:
        # A wrapper that is still open may hold the last bytes.
        if not self.closed:
            raise ValueError("a file must be closed before its transaction is committed")
        return super().commit()

    def _on_clean_end(self) -> None:
        self._stop_writing()

    def _on_native_close(self) -> None:
        self.in_doubt_at = self._at
        self._stop_writing()


class Transaction(transaction.Transaction):  # type: ignore[misc]
    """Older base classes never end if a commit fails, so no later file would be saved."""

    def complete(self, commit: bool = True) -> None:
        try:
            super().complete(commit)
        finally:
            if self.fs is not None:
                super().complete(commit=False)


class _CompressingFile(File):
    """A codec and the upload under it, as one file. Most codecs leave open what they write to."""

    def __init__(self, file: File, codec: Callable[[File], IO[bytes]]):
        super().__init__(file._upload)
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

    @_native.AbortsOnError
    def commit(self) -> Written:
        self._end_codec()
        self.written = self._file.commit()
        self.abort()
        return self.written

    @_native.AbortsOnError
    def _on_clean_end(self) -> None:
        self._end_codec()
        self._file._on_clean_end()
        # In a transaction, the upload has yet to be committed.
        self.written, self._has_ended = self._file.written, True
        self._stop_writing()

    def _end_codec(self) -> None:
        # Some codecs close what they write to, and this job has the right to end it.
        self._file._opener = _Job()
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


class _Job:
    """A thread, a task or one call in a pool: as far as one exception can be seen."""

    def __init__(self) -> None:
        self._token, self._call = _probe.set(None), _call_in_pool()
        self._thread, frames = threading.get_ident(), _outer_callers()
        self._places = _places(frames)
        self._is_arrows = [it.f_code.co_name for it in frames[-1:]] == ["open_output_stream"]

    def is_current(self) -> bool:
        # Arrow passes its files among threads that run no Python job.
        if self._is_arrows and not _outer_callers():
            return True
        try:
            # Each thread and each task has a context of its own, and only that takes the token.
            _probe.reset(self._token)
        except ValueError:
            return False
        self._token = _probe.set(None)
        return self._call == _call_in_pool()

    def is_one_native_call(self) -> bool:
        """Whether native code has both opened the file and come to close it, as DuckDB does.

        It uses its own threads, which run no Python job, and that of its caller.
        """
        if self._is_arrows or not self._places:
            return not self._is_arrows
        if closer := list(dropwhile(lambda it: is_in(it, "keelhaul"), callers())):
            return self._places == _places(closer) and self._call == _call_in_pool()
        waiting = _places(from_frame(sys._current_frames().get(self._thread)))
        return self._places == waiting[-len(self._places) :]


def _outer_callers() -> list[FrameType]:
    return list(dropwhile(lambda it: is_in(it, "keelhaul", "fsspec"), callers()))


def _places(frames: Iterable[FrameType]) -> list[tuple[int, ...]]:
    """To hold the frames themselves would keep a dropped file from being aborted."""
    return [(id(it), id(it.f_code), it.f_lasti) for it in frames]


def _call_in_pool() -> object:
    """The standard library's pools run all of a thread's calls in one context."""
    for frame in callers():
        match frame.f_globals.get("__name__"), frame.f_code.co_qualname:
            case "concurrent.futures.thread", "_WorkItem.run":
                return weakref.ref(frame.f_locals["self"])
            case "multiprocessing.pool", "worker":
                return frame.f_locals.get("job"), frame.f_locals.get("i")
    return None
