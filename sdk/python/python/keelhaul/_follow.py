"""Reading an upload while it is written."""

import io
from typing import Any, Self

from . import _core, _native
from ._core import PIECE_BYTES, ObjectInfo, RawInfo
from ._files import KeepsFailing
from ._loop import run


class _Following:
    def __init__(self, follow: _native.Follow):
        self._follow = follow
        self.content_type, self.attributes = follow.metadata
        self.info: ObjectInfo | None = _core.object_info(follow.info) if follow.info else None
        """The object, once it is known to be saved."""

    def _unpack(self, read: tuple[bytes, RawInfo | None]) -> bytes:
        piece, saved = read
        if saved:
            self.info = _core.object_info(saved)
        return piece


class _RawFollower(_Following, KeepsFailing, io.RawIOBase):
    def readable(self) -> bool:
        return True

    @_native.AbortsOnError
    def readinto(self, buffer: Any) -> int:
        self._expect_place()
        view = memoryview(buffer).cast("B")
        piece = self._unpack(self._follow.read(min(len(view), PIECE_BYTES)).wait())
        view[: len(piece)] = piece
        return len(piece)

    def abort(self) -> None:
        self._follow.close()

    def close(self) -> None:
        self._follow.close()
        super().close()


class Follower(io.BufferedReader):
    """A live upload, as a file that reads like a pipe. `read1()` gives whatever has come.

    It reaches its end only once the upload is saved. If that fails, it raises `UploadAborted`.
    """

    def __init__(self, follow: _native.Follow):
        self._following = _RawFollower(follow)
        super().__init__(self._following, buffer_size=32 << 10)
        self.content_type, self.attributes = follow.metadata

    @property
    def info(self) -> ObjectInfo | None:
        """The object, once it is known to be saved."""
        return self._following.info


class AsyncFollower(_Following):
    """`Follower`, for asyncio. `async for` gives the upload's bytes as they come."""

    def __init__(self, follow: _native.Follow):
        super().__init__(follow)
        self._held = bytearray()

    async def read(self, size: int = -1) -> bytes:
        """`size` bytes, fewer only at the end, or else all. If it is cancelled, none are lost."""
        while (size < 0 or len(self._held) < size) and (piece := await self._next()):
            self._held += piece
        taken = bytes(self._held if size < 0 else self._held[:size])
        del self._held[: len(taken)]
        return taken

    def close(self) -> None:
        self._follow.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> bytes:
        if piece := await self.read(len(self._held)) or await self._next():
            return piece
        raise StopAsyncIteration

    async def _next(self) -> bytes:
        return self._unpack(await run(self._follow.read(PIECE_BYTES)))
