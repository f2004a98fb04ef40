"""What a file can tell of its job from the way in which it is used."""

from collections.abc import Callable
from typing import Any


def is_end_mark(before: bytes, last: bytes) -> bool:
    """Whether these two writes end a Parquet, Arrow or ORC file.

    Any buffer or codec on their way would have merged them, so its writer has made them itself.
    """
    if last in (b"PAR1", b"PARE", b"ARROW1", b"FEA1"):
        return len(before) == 4
    return len(last) == 1 and last[0] == len(before) and before.endswith(b"\x03ORC")


class Noted:
    """A method that notes in its file's `_fetched` that it has been fetched from there.

    `with` fetches both `__enter__` and `__exit__` before it calls the first. An `ExitStack` fetches
    both from the class.
    """

    def __init__(self, method: Callable[..., Any]):
        self._method = method

    def __get__(self, file: Any, owner: type | None = None) -> Any:
        if file is not None:
            file._fetched.add(self._method.__name__)
        return self._method.__get__(file, owner)
