"""Reasons to refuse an end that looks clean. Nothing here ever causes a save.

fsspec, pandas and pyarrow end a file with the same `close()` whether or not their job has failed,
and an `ExitStack` that is closed by hand ends its blocks as if they had gone well. Each check here
is the only guard of some such case, which journal/python-close.md lists.
"""

import gc
import sys
import threading
from collections.abc import Sequence
from itertools import pairwise
from types import FrameType
from typing import TypeVar

from ._stack import callers, exceptions, finalizer

_Kind = TypeVar("_Kind")


class Vetoes:
    """Made when a file is opened. What is under way by then is no failure of its writer's."""

    def __init__(self) -> None:
        self._earlier, self._finalizer = list(exceptions()), finalizer()
        self._calls = {_name_call(*it) for it in pairwise(callers())}

    def find(self) -> BaseException | None:
        for error, place in exceptions():
            if not any(error is it and place == at for it, at in self._earlier):
                return error
        if self._finalizer != finalizer():
            return RuntimeError("a finalizer cannot tell whether the job has ended well")
        if self._is_interrupted():
            return RuntimeError("a signal's handler cannot tell whether the job has ended well")
        return None

    def _is_interrupted(self) -> bool:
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
