"""Tells whether a file is being closed by a job that has ended well.

Wrappers such as `TextIOWrapper` close what they wrap in just the same way after an exception, and
pass on nothing of it. So this looks for the exception where it can still be seen, and trusts no
`close` from a place where it could not be.
"""

import inspect
import opcode
import sys
import threading
import weakref
from collections.abc import Iterator
from contextvars import ContextVar
from types import FrameType

_ENDING_A_FAILED_BLOCK = opcode.opmap["WITH_EXCEPT_START"]

_probe: ContextVar[None] = ContextVar("keelhaul_probe")

Sighting = tuple[BaseException, int]
"""An exception, and the id of the frame whose `with` block it is ending, or else 0."""


class Lookout:
    """Made when a file is opened. What is under way by then is no failure of its writer's."""

    is_vouched_for = False
    """The writer's own `with` block has ended well, which is a sign wherever it was opened."""

    def __init__(self) -> None:
        self._opener = _Job()
        self._earlier = list(_sightings())

    def failure(self) -> BaseException | None:
        """Why a `close` that is under way must not save."""
        if (error := self._first_new(_sightings())) is not None:
            return error
        if self.is_vouched_for or self._opener.is_current():
            return None
        return self._first_new(self._opener.handling()) or RuntimeError(
            "close() cannot tell whether a job on another thread or task has ended well"
        )

    def _first_new(self, sightings: Iterator[Sighting]) -> BaseException | None:
        for error, place in sightings:
            if not any(error is it and place == at for it, at in self._earlier):
                return error
        return None


class _Job:
    """A thread, a task or one call in a pool: as far as one exception can be seen."""

    def __init__(self) -> None:
        self._token, self._call = _probe.set(None), _call_in_pool()
        self._thread = threading.current_thread()

    def is_current(self) -> bool:
        # A native library, such as Arrow, passes its files among threads that run no Python job.
        if _is_native(self._thread) and _is_native(threading.current_thread()):
            return True
        try:
            # Each thread and each task has a context of its own, and only that takes the token.
            _probe.reset(self._token)
        except ValueError:
            return False
        self._token = _probe.set(None)
        return self._call == _call_in_pool()

    def handling(self) -> Iterator[Sighting]:
        """What its thread is handling. A pool hands our refusal back to it, in place of that."""
        found: object = sys._current_exceptions().get(self._thread.ident or 0)
        # Before Python 3.12, it comes with its type and its traceback.
        error = found[1] if isinstance(found, tuple) else found
        if isinstance(error, Exception) and _call_in_pool():
            yield error, 0


def _is_native(thread: threading.Thread) -> bool:
    return isinstance(thread, threading._DummyThread)


def _call_in_pool() -> object:
    """The standard library's pools run all of a thread's calls in one context."""
    for frame in callers():
        match frame.f_globals.get("__name__"), frame.f_code.co_name:
            case "concurrent.futures.thread", "run" if "self" in frame.f_locals:
                return weakref.ref(frame.f_locals["self"])
            case "multiprocessing.pool", "worker":
                return frame.f_locals.get("job"), frame.f_locals.get("i")
    return None


def callers() -> Iterator[FrameType]:
    """The frames of this thread, innermost first."""
    frame: FrameType | None = sys._getframe(1)
    while frame is not None:
        yield frame
        frame = frame.f_back


def _sightings() -> Iterator[Sighting]:
    handled = sys.exception()
    if handled is not None:
        yield handled, 0
    for frame in callers():
        yield from given_to_exit(frame)
        # It may be an earlier exception, which the block has raised again.
        if handled is not None and frame.f_code.co_code[frame.f_lasti] == _ENDING_A_FAILED_BLOCK:
            yield handled, id(frame)


def given_to_exit(frame: FrameType) -> Iterator[Sighting]:
    """An `ExitStack` catches what one exit raises, and only passes it to the next as an argument."""
    code = frame.f_code
    if code.co_name in ("__exit__", "__aexit__"):
        count = code.co_argcount + bool(code.co_flags & inspect.CO_VARARGS)
        for name in code.co_varnames[:count]:
            value = frame.f_locals.get(name)
            values = value if type(value) is tuple else (value,)
            yield from ((it, 0) for it in values if isinstance(it, BaseException))
