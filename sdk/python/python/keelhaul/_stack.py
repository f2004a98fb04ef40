"""What this thread's callers show of a job that has not ended well."""

import inspect
import opcode
import sys
import threading
from collections.abc import Iterator
from types import FrameType

Sighting = tuple[BaseException, int]
"""An exception, and the id of the frame whose `with` block it is ending, or else 0."""


def callers() -> Iterator[FrameType]:
    """The frames of this thread, innermost first."""
    return from_frame(sys._getframe(1))


def from_frame(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back


def is_in(frame: FrameType, *packages: str) -> bool:
    return frame.f_globals.get("__name__", "").partition(".")[0] in packages


def exceptions() -> Iterator[Sighting]:
    """Those that are being handled, or are on their way out."""
    if (handled := sys.exception()) is not None:
        yield handled, 0
    for frame in callers():
        yield from ((it, 0) for it in given_to_exit(frame))
        # It may be an earlier exception, which the block has raised again.
        if (
            handled is not None
            and frame.f_code.co_code[frame.f_lasti] == opcode.opmap["WITH_EXCEPT_START"]
        ):
            yield handled, id(frame)


def given_to_exit(frame: FrameType) -> Iterator[BaseException]:
    """An `ExitStack` catches what one exit raises, and only passes it to the next as an argument."""
    code = frame.f_code
    if code.co_name in ("__exit__", "__aexit__"):
        count = code.co_argcount + bool(code.co_flags & inspect.CO_VARARGS)
        for value in map(frame.f_locals.get, code.co_varnames[:count]):
            values = value if type(value) is tuple else (value,)
            yield from (it for it in values if isinstance(it, BaseException))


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
