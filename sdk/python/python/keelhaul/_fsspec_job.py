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

_probe: ContextVar[None] = ContextVar("keelhaul_probe")


class Job:
    """A thread, a task or one call in a pool: as far as one exception can be seen."""

    def __init__(self) -> None:
        self._token, self._call = _probe.set(None), _call_in_pool()
        self._thread, frames = threading.get_ident(), _outer_callers()
        self._places = _places(frames)
        # `copy_files` may open on its caller's thread, and drops whatever a close raises.
        is_copy = [it.f_code.co_name for it in frames[:2]] == ["open_output_stream", "copy_files"]
        self._is_arrows = is_copy or _is_arrows(frames)

    def is_ended_by_arrow(self) -> bool:
        """Arrow passes the files that it opens among threads that run no Python job."""
        return self._is_arrows and not _outer_callers()

    def is_closing_another_file(self) -> bool:
        """Whether a stage of the job's passes this close on. What is above it may hide a failure."""
        # A `close` that has opened the file is a job of its own.
        earlier = {it[:2] for it in self._places}
        frames = [it for it in _outer_callers() if (id(it), id(it.f_code)) not in earlier]
        closing = (it.f_locals.get("self") for it in frames if it.f_code.co_name == "close")
        # No wrapper of `io` takes an object that lacks `writable`.
        return any(hasattr(it, "writable") for it in closing)

    def is_current(self) -> bool:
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
