"""Drives native calls from an event loop."""

import asyncio
import itertools
from collections.abc import Coroutine
from contextvars import ContextVar, copy_context
from typing import Any, TypeVar, cast
from weakref import WeakKeyDictionary

from . import _native

_T = TypeVar("_T")


class _Porter:
    """Answers one event loop's bell, and wakes the tasks that it rang for."""

    def __init__(self, loop: asyncio.AbstractEventLoop):
        self.bell = _native.Bell()
        self.tokens = itertools.count()
        self.waiting: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.bell.fileno(), self._answer)

    def _answer(self) -> None:
        for token in self.bell.answer():
            if (waiter := self.waiting.get(token)) and not waiter.done():
                waiter.set_result(None)


_porters: WeakKeyDictionary[asyncio.AbstractEventLoop, _Porter] = WeakKeyDictionary()
_is_blocking = ContextVar("keelhaul_is_blocking", default=False)


async def run(call: "_native.Call[_T]") -> _T:
    """Awaits `call`. If the task is cancelled, so is the call."""
    try:
        return call.wait() if _is_blocking.get() else await result_of(call)
    finally:
        call.cancel()


async def result_of(call: "_native.Call[_T]") -> _T:
    """Awaits `call`. If the task is cancelled, the call can be awaited again."""
    loop = asyncio.get_running_loop()
    porter = _porters.get(loop) or _porters.setdefault(loop, _Porter(loop))
    token = next(porter.tokens)
    try:
        # A stream that is always ready must not keep the loop to itself.
        await asyncio.sleep(0)
        while (result := call.poll(porter.bell, token)) is None:
            porter.waiting[token] = loop.create_future()
            await porter.waiting[token]
        return result[0]
    finally:
        porter.waiting.pop(token, None)


def block_on(work: Coroutine[Any, Any, _T]) -> _T:
    """Runs `work`, which awaits nothing but `run`, on this thread and with no event loop."""
    context = copy_context()
    context.run(_is_blocking.set, True)
    try:
        context.run(work.send, None)
    except StopIteration as end:
        return cast(_T, end.value)
    raise RuntimeError(f"{work} needs an event loop")
