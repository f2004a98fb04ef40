"""The job that has opened one of fsspec's files. Only its own `close()` is a sign to save."""

import sys
import threading
import weakref
from collections.abc import Iterable
from contextvars import ContextVar
from itertools import dropwhile
from types import FrameType

from ._stack import callers, from_frame, is_in

_PASSING_ON = "keelhaul", "fsspec", "contextlib"

_ENTER = "fsspec.core", "OpenFile.__enter__"
_OPENERS = {("pandas.io.common", "_get_filepath_or_buffer")}
_CLOSERS = {
    ("fsspec.core", "OpenFile.close"),
    ("pandas.io.common", "IOHandles.close"),
    ("pyarrow.parquet.core", "ParquetWriter.close"),
    ("pyarrow.parquet.core", "write_metadata"),
    ("pyarrow.fs", "copy_files"),
}
"""These close a file that they have opened for the job, and leave any exception in sight."""

_probe: ContextVar[None] = ContextVar("keelhaul_probe")


class Job:
    """A thread, a task or one call in a pool: as far as one exception can be seen."""

    def __init__(self) -> None:
        self._token, self._call = _probe.set(None), _call_in_pool()
        self._thread, frames = threading.get_ident(), _outer_callers()
        self._places = _places(frames)
        is_copy = [it.f_code.co_name for it in frames[:2]] == ["open_output_stream", "copy_files"]
        self._is_arrows = _is_arrows(frames) or is_copy
        self._functions, names = {id(it.f_code) for it in frames}, _nearest_callers()
        is_bare = ("fsspec.core", "OpenFile.open") in names
        self._has_block = bool(names & _OPENERS), _ENTER in names and not is_bare

    def is_in_block(self) -> bool:
        """Whether one of `_CLOSERS` is sure to close the file. No block outlasts its function."""
        by_pandas, is_entered = self._has_block
        running = [it[:2] for it in _places(callers())]
        return by_pandas or (is_entered and all(it[:2] in running for it in self._places[:1]))

    def is_closing(self, is_wrapped: bool) -> bool:
        """Whether this `close` is the job's own, and not one that a wrapper has passed on."""
        frames = _outer_callers()
        if _nearest_callers() & _CLOSERS or (self._is_arrows and not frames):
            return True
        # Each line at a prompt, and each cell of a notebook, is a module's code of its own.
        codes = [it.f_code for it in frames[:1] if not is_wrapped]
        return any(id(it) in self._functions or it.co_name == "<module>" for it in codes)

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


def is_native_thread() -> bool:
    """Whether this is a thread of DuckDB's or Arrow's, which runs no Python job."""
    frames = _outer_callers()
    return not frames or _is_arrows(frames)


def _is_arrows(frames: list[FrameType]) -> bool:
    return [it.f_code.co_name for it in frames[-1:]] == ["open_output_stream"]


def _nearest_callers() -> set[tuple[object, str]]:
    """The modules and names of the callers, up to the first of `_outer_callers`."""
    names: set[tuple[object, str]] = set()
    for frame in callers():
        names.add((frame.f_globals.get("__name__"), frame.f_code.co_qualname))
        if not is_in(frame, *_PASSING_ON):
            break
    return names


def _outer_callers() -> list[FrameType]:
    return list(dropwhile(lambda it: is_in(it, *_PASSING_ON), callers()))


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
