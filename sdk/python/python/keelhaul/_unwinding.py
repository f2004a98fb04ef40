"""Tells whether a file is being closed because the job that wrote it has failed.

Wrappers such as `TextIOWrapper` close what they wrap in just the same way after an exception, and
pass on nothing of it. So this looks for the exception where it can still be seen.
"""

import asyncio
import gc
import inspect
import opcode
import sys
import time
import weakref
from collections.abc import Iterator
from contextvars import ContextVar
from types import CoroutineType, FrameType

_ENDING_A_FAILED_BLOCK = opcode.opmap["WITH_EXCEPT_START"]

_task: "ContextVar[weakref.ref[asyncio.Task[object]]]" = ContextVar("keelhaul_writing_task")
"""`asyncio.to_thread` takes this along, so it tells which task a call on another thread is for."""

Sighting = tuple[BaseException, int]
"""An exception, and the id of the frame whose `with` block it is ending, or else 0."""


class Lookout:
    """Made when a file is opened. What is under way by then is no failure of its writer's."""

    def __init__(self) -> None:
        task = _running_task()
        self._opener = weakref.ref(task) if task else None
        if self._opener:
            _task.set(self._opener)
        self._earlier = list(_sightings())

    def failure(self) -> BaseException | None:
        sightings = list(_sightings())
        if self._opener and _task.get(None) == self._opener and not _running_task():
            sightings += _in_waiting_task(self._opener())
        for error, place in sightings:
            if not any(error is it and place == at for it, at in self._earlier):
                return error
        return None


def _sightings() -> Iterator[Sighting]:
    handled = sys.exception()
    if handled is not None:
        yield handled, 0
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        yield from _given_to_exit(frame)
        # It may be an earlier exception, which the block has raised again.
        if handled is not None and frame.f_code.co_code[frame.f_lasti] == _ENDING_A_FAILED_BLOCK:
            yield handled, id(frame)
        frame = frame.f_back


def _given_to_exit(frame: FrameType) -> Iterator[Sighting]:
    """An `ExitStack` catches what one exit raises, and only passes it to the next as an argument."""
    code = frame.f_code
    if code.co_name in ("__exit__", "__aexit__"):
        count = code.co_argcount + bool(code.co_flags & inspect.CO_VARARGS)
        for name in code.co_varnames[:count]:
            value = frame.f_locals.get(name)
            values = value if type(value) is tuple else (value,)
            yield from ((it, 0) for it in values if isinstance(it, BaseException))


def _in_waiting_task(task: "asyncio.Task[object] | None") -> Iterator[Sighting]:
    awaited: object = task and task.get_coro()
    # This thread can get here before the task has begun to wait for it, which it may never do.
    limit = time.monotonic() + 2
    while getattr(awaited, "cr_running", False) and time.monotonic() < limit:
        time.sleep(0.001)
    while isinstance(awaited, CoroutineType) and (frame := awaited.cr_frame):
        yield from _given_to_exit(frame)
        # What a suspended coroutine is handling has no attribute. The collector is shown it last.
        if isinstance(last := gc.get_referents(awaited)[-1], BaseException):
            yield last, 0
        awaited = awaited.cr_await


def _running_task() -> "asyncio.Task[object] | None":
    try:
        return asyncio.current_task()
    except RuntimeError:
        return None
