"""Tells whether a file is being closed by a job that has ended well.

Wrappers such as `TextIOWrapper` close what they wrap in just the same way after an exception, and
pass on nothing of it. So this looks for the exception where it can still be seen, and trusts no
`close` from a place where it could not be.
"""

import gc
import inspect
import opcode
import sys
import threading
import weakref
from collections.abc import Iterator, Sequence
from contextvars import ContextVar
from itertools import pairwise
from types import FrameType, TracebackType
from typing import TypeVar

_ENDING_A_FAILED_BLOCK = opcode.opmap["WITH_EXCEPT_START"]
# The end of a `finally`, and a bare `raise`. Neither adds to the traceback.
_RAISING_AGAIN = [bytes([opcode.opmap[it], 0]) for it in ("RERAISE", "RAISE_VARARGS")]

_probe: ContextVar[None] = ContextVar("keelhaul_probe")

_Kind = TypeVar("_Kind")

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
        if _has_set_aside_exception():
            return RuntimeError("a wrapper has failed, and has closed its file all the same")
        if self._opener.finalizer != finalizer():
            return RuntimeError("a finalizer cannot tell whether the job has ended well")
        if self._opener.is_interrupted():
            return RuntimeError("a signal's handler cannot tell whether the job has ended well")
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
        self._thread, self.finalizer = threading.current_thread(), finalizer()
        self._calls = {_name_call(*it) for it in pairwise(callers())}
        self._is_arrows = _is_native(self._thread) and _is_called_by_arrow()

    def is_current(self) -> bool:
        # Arrow passes its files among threads that run no Python job.
        if self._is_arrows and _is_native(threading.current_thread()):
            return True
        try:
            # Each thread and each task has a context of its own, and only that takes the token.
            _probe.reset(self._token)
        except ValueError:
            return False
        self._token = _probe.set(None)
        return self._call == _call_in_pool()

    def is_interrupted(self) -> bool:
        """Whether a signal's handler is running, which did not open the file itself.

        It may have been replaced by now, or have dropped its arguments. But the interpreter holds
        those in a tuple until it returns: the signal's number, and the frame that was interrupted.
        """
        if threading.get_ident() != threading.main_thread().ident:
            return False
        frames = [it for inner, it in _shared_callers() if _name_call(inner, it) not in self._calls]
        found = _holders(tuple, frames)
        for arguments in found:
            is_like = len(arguments) == 2 and type(arguments[0]) is int
            if is_like and not _is_kept(arguments, found):
                return True
        return False

    def handling(self) -> Iterator[Sighting]:
        """What its thread is handling. A pool hands our refusal back to it, in place of that."""
        found: object = sys._current_exceptions().get(self._thread.ident or 0)
        # Before Python 3.12, it comes with its type and its traceback.
        error = found[1] if isinstance(found, tuple) else found
        if isinstance(error, Exception) and _call_in_pool():
            yield error, 0


def _name_call(inner: FrameType, caller: FrameType) -> tuple[int, ...]:
    """To hold the frames themselves would keep a dropped writer from being aborted."""
    return id(inner), id(inner.f_code), id(caller), caller.f_lasti


def _is_kept(arguments: object, found: object) -> bool:
    """Whether the program holds it, as it does if an earlier handler has queued its arguments."""
    if any(it is not found for it in gc.get_referrers(arguments)):
        return True
    # The collector does not see the variables of a function that is running.
    return id(arguments) in {
        id(it)
        for frame in callers()
        if frame.f_globals is not globals()
        for it in frame.f_locals.values()
    }


def _is_native(thread: threading.Thread) -> bool:
    return isinstance(thread, threading._DummyThread)


def _is_called_by_arrow() -> bool:
    """Whether this thread has entered Python only to open a file for Arrow."""
    return [it.f_code.co_name for it in callers()][-1] == "open_output_stream"


def _call_in_pool() -> object:
    """The standard library's pools run all of a thread's calls in one context."""
    for frame in callers():
        match frame.f_globals.get("__name__"), frame.f_code.co_qualname:
            case "concurrent.futures.thread", "_WorkItem.run":
                return weakref.ref(frame.f_locals["self"])
            case "multiprocessing.pool", "worker":
                return frame.f_locals.get("job"), frame.f_locals.get("i")
    return None


def finalizer() -> int | None:
    """Names the finalizer or exit handler that is running. These run however a job has ended."""
    hook = getattr(sys.excepthook, "__code__", None)
    for frame in callers():
        name = frame.f_code.co_qualname
        if name.endswith("__del__") or name == "finalize.__call__" or frame.f_code is hook:
            return id(frame)
    # Not `is_alive`: a Ctrl-C within that marks the main thread as ended, for good.
    is_exiting = vars(threading)["_SHUTTING_DOWN"]
    return 0 if is_exiting and threading.get_ident() == threading.main_thread().ident else None


def _has_set_aside_exception() -> bool:
    """`TextIOWrapper.close` holds its flush's exception in C, while it closes what is under it.

    If Python code raised that, its traceback ends in a frame that the closing one has called.
    """
    # That frame refers to its caller.
    closing = [frame for inner, frame in _shared_callers() if inner.f_code.co_name == "close"]
    # A search takes longer for each thing that it looks for, and a job may keep thousands of errors.
    reached = {it.tb_next.tb_frame for it in _holders(TracebackType, closing) if it.tb_next}
    left = [it for it in _holders(FrameType, closing) if it not in reached and _raised(it)]
    traces = list(filter(_may_have_left, _holders(TracebackType, left)))
    # It is no longer set aside once it has reached the caller, or another has taken its place.
    later = _holders(BaseException, _holders(BaseException, traces))
    over = {it.__context__.__traceback__ for it in later if it.__context__ is not None}
    return not over.issuperset(traces)


def _shared_callers() -> list[tuple[FrameType, FrameType]]:
    """The callers that something refers to, each after the frame that it has called.

    The heap need be searched only for these, and there are usually none.
    """
    # A list that held this function's own frame would keep them all until a collection.
    frames = list(callers())[1:]
    counts = [sys.getrefcount(it) for it in frames]
    usual = min(counts)
    return [pair for pair, count in zip(pairwise(frames), counts[1:], strict=True) if count > usual]


def _holders(kind: type[_Kind], held: Sequence[object]) -> list[_Kind]:
    return [it for it in gc.get_referrers(*held) if isinstance(it, kind)] if held else []


def _raised(ended: FrameType) -> bool:
    """Whether a plain function ended with an exception, which its caller could have got."""
    code = ended.f_code
    is_resumable = code.co_flags & (inspect.CO_GENERATOR | inspect.CO_COROUTINE)
    has_returned = opcode.opname[code.co_code[ended.f_lasti]].startswith("RETURN")
    return not (is_resumable or has_returned or code.co_name == "__del__")


def _may_have_left(trace: TracebackType) -> bool:
    """Whether its function may have ended with this exception, and did not just keep it."""
    code, last = trace.tb_frame.f_code, trace.tb_frame.f_lasti
    return trace.tb_lasti == last or code.co_code[last : last + 2] in _RAISING_AGAIN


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
