"""Objects as asyncio streams."""

import io
from collections.abc import AsyncIterable, Coroutine, Generator
from typing import Any, Self

from . import _core, _native
from ._core import PIECE_BYTES, Buffer, ObjectInfo, Written
from ._loop import run


class AsyncReader:
    """One version of an object, from an offset on. `async for` gives its bytes as they come."""

    def __init__(self, download: _native.Download):
        self._download, self._held = download, io.BytesIO()
        self.info: ObjectInfo = _core.object_info(download.info)

    async def read(self, size: int = -1) -> bytes:
        """`size` bytes, fewer only at the end, or else all. If it is cancelled, none are lost."""
        size = self.info.size if size < 0 else size
        while (missing := size - self._held.tell()) > 0:
            if not self._held.write(await run(self._download.read(missing))):
                break
        held = self._held.getvalue()
        self._held = io.BytesIO()
        self._held.write(held[size:])
        return held[:size]

    def close(self) -> None:
        self._download.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> bytes:
        left_by_a_cancel = await self.read(self._held.tell())
        if piece := left_by_a_cancel or await run(self._download.read(PIECE_BYTES)):
            return piece
        raise StopAsyncIteration


class _Opening:
    """What `AsyncClient.reader` returns: await it, or use it in `async with`."""

    def __init__(self, opening: Coroutine[Any, Any, AsyncReader]):
        self._opening = opening

    def __await__(self) -> Generator[Any, None, AsyncReader]:
        return self._opening.__await__()

    async def __aenter__(self) -> AsyncReader:
        self._reader = await self
        return self._reader

    async def __aexit__(self, *_: object) -> None:
        self._reader.close()


class AsyncWriter:
    """An upload, for one task at a time. The end of its `async with` block commits it.

    An exception or a cancellation, in a write or in the block, aborts it. So does dropping it.
    """

    written: Written | None = None
    """The result, once it is saved."""

    def __init__(self, upload: _native.Upload):
        self._upload, self._gatherer = upload, _core.Gatherer()
        self._is_open, self._was_given_up = True, False

    async def write(self, data: Buffer) -> int:
        if not self._is_open:
            raise ValueError("write to a closed upload")
        data = _core.frozen(data)
        await self._send(self._gatherer.add(data))
        return len(data)

    async def commit(self) -> Written:
        """Ends the body, and waits until the object is durable."""
        if self.written is None:
            await self._send(self._gatherer.take())
            try:
                self.written = _core.written(await run(self._upload.finish()))
            finally:
                self._close()
        return self.written

    def abort(self) -> None:
        """Closes it without saving. After a commit, it does nothing."""
        self._was_given_up = True
        self._close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: object, *_: object) -> None:
        # After a failed write that the block has swallowed, this commit raises.
        if kind is None and not self._was_given_up:
            await self.commit()
        self._close()

    async def _send(self, piece: bytes) -> None:
        try:
            if piece:
                await run(self._upload.write(piece))
        except BaseException:
            self._close()
            raise

    def _close(self) -> None:
        self._is_open = False
        self._upload.close()


async def save_all(writer: AsyncWriter, pieces: AsyncIterable[Buffer]) -> Written:
    async with writer:
        async for piece in pieces:
            await writer.write(piece)
        return await writer.commit()
