"""A call that has ended has no later effect, unless it has said that its outcome is unknown.

fsspec runs the steps of a call as tasks on its own thread, and leaves them running when the call is
interrupted, times out or, in older releases, fails.
"""

import asyncio
import threading
from collections.abc import Callable, Coroutine
from contextvars import ContextVar
from functools import wraps
from typing import Any, ParamSpec, TypeVar

from fsspec.exceptions import FSTimeoutError

from .errors import OutcomeUnknown, _from_kind

_P = ParamSpec("_P")
_T = TypeVar("_T")


class _Call:
    def __init__(self) -> None:
        self.steps: set[asyncio.Task[Any]] = set()
        self.is_over = False
        self.doubt: OutcomeUnknown | None = None

    def note_end(self, step: asyncio.Task[Any]) -> None:
        self.steps.discard(step)
        if not step.cancelled() and isinstance(error := step.exception(), OutcomeUnknown):
            self.doubt = error

    async def end(self, cancel: bool) -> None:
        self.is_over = True
        for step in self.steps if cancel else ():
            step.cancel()
        if self.steps:
            await asyncio.wait(self.steps)


_call: ContextVar[_Call | None] = ContextVar("keelhaul_call", default=None)


def with_its_steps(
    method: Callable[_P, Coroutine[Any, Any, _T]],
) -> Callable[_P, Coroutine[Any, Any, _T]]:
    """If the method fails, its steps that have begun run to their end first, and no others begin."""

    @wraps(method)
    async def whole(*arguments: _P.args, **options: _P.kwargs) -> _T:
        token = _call.set(call := _Call())
        try:
            return await method(*arguments, **options)
        except Exception as error:
            await call.end(cancel=False)
            if call.doubt is not None and not isinstance(error, OutcomeUnknown):
                raise call.doubt from error
            raise
        finally:
            _call.reset(token)
            await call.end(cancel=True)

    return whole


async def step(work: Coroutine[Any, Any, _T]) -> _T:
    """Runs something that has an effect. Only its call can cancel it, since that hides its outcome."""
    if (call := _call.get()) is None:
        return await work
    if call.is_over:
        work.close()
        raise asyncio.CancelledError
    call.steps.add(task := asyncio.create_task(work))
    task.add_done_callback(call.note_end)
    return await asyncio.shield(task)


def wait(
    loop: asyncio.AbstractEventLoop | None,
    start: Callable[[], Coroutine[Any, Any, _T]],
    timeout: float | None,
    is_write: bool,
) -> _T:
    """As `fsspec.asyn.sync`, but the work has ended by the time that this raises."""
    if loop is None or loop.is_closed():
        raise RuntimeError("Loop is not running")
    if loop is asyncio._get_running_loop():
        raise NotImplementedError("Calling sync() from within a running loop")
    tasks: list[asyncio.Task[_T]] = []
    has_ended = threading.Event()

    def begin() -> None:
        tasks.append(loop.create_task(work))
        tasks[0].add_done_callback(lambda _: has_ended.set())

    work = start()
    try:
        loop.call_soon_threadsafe(begin)
        has_ended.wait(timeout or None)
    finally:
        if not has_ended.is_set():
            loop.call_soon_threadsafe(lambda: tasks[0].cancel() if tasks else has_ended.set())
            has_ended.wait()
    if not tasks[0].cancelled():
        return tasks.pop().result()
    if is_write:
        raise _from_kind("OutcomeUnknown", f"the call has not ended in {timeout} s", "", False)
    raise FSTimeoutError
