"""Objects as asyncio streams."""

import asyncio
from collections.abc import AsyncIterable, Coroutine, Generator
from typing import Any, Generic, Self, TypeVar

from . import _core, _native
from ._core import PIECE_BYTES, Buffer, ObjectInfo, Written
from ._follow import AsyncFollower
from ._loop import result_of, run
from ._sources import Destination, once
from ._vetoes import Vetoes


class AsyncReader:
    """One version of an object, from an offset on. `async for` gives its bytes as they come."""

    def __init__(self, download: _native.Download):
        self._download = download
        # What a cancelled read has left: its call, and then the bytes that the next did not want.
        self._call: _native.Call[bytes] | None = None
        self._held = memoryview(b"")
        self.info: ObjectInfo = _core.object_info(download.info)

    async def read(self, size: int = -1) -> bytes:
        """`size` bytes, fewer only at the end, or else all. If it is cancelled, none are lost."""
        size = self.info.size if size < 0 else min(size, self.info.size)
        if self._call is not None:
            self._held = memoryview(await self._finish(self._call))
        if size > len(self._held):
            return await self._finish(self._download.read_fully(size - len(self._held)))
        piece, self._held = bytes(self._held[:size]), self._held[size:] or memoryview(b"")
        return piece

    async def _finish(self, call: "_native.Call[bytes]") -> bytes:
        """Takes the bytes that are held, and those of `call`, which goes on if this is cancelled."""
        self._call = call
        try:
            piece = await result_of(call)
        except Exception:
            self._call = None
            raise
        held, self._held, self._call = bytes(self._held), memoryview(b""), None
        return held + piece

    def close(self) -> None:
        self._call = None
        self._download.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> bytes:
        if self._call is not None or self._held:
            piece = await self.read(PIECE_BYTES)
        else:
            piece = await run(self._download.read(PIECE_BYTES))
        if piece:
            return piece
        raise StopAsyncIteration


_Opened = TypeVar("_Opened", bound=AsyncReader | AsyncFollower)


class _Opening(Generic[_Opened]):
    """What `AsyncClient.reader` or `follow` returns: await it, or use it in `async with`."""

    def __init__(self, opening: Coroutine[Any, Any, _Opened]):
        self._opening = opening

    def __await__(self) -> Generator[Any, None, _Opened]:
        return self._opening.__await__()

    async def __aenter__(self) -> _Opened:
        self._reader = await self
        return self._reader

    async def __aexit__(self, *_: object) -> None:
        self._reader.close()


class AsyncWriter:
    """An upload, which tasks can share. The clean end of its `async with` block commits it.

    An exception or a cancellation, in a write or in the block, aborts it. So does dropping it.
    """

    written: Written | None = None
    """The result, once it is saved."""

    def __init__(self, upload: _native.Upload, live: bool = False):
        self._upload, self._gatherer = upload, _core.Gatherer(live)
        self._is_open, self._was_given_up = True, False
        self._turn, self._vetoes, self._entered_by = asyncio.Lock(), Vetoes(), 0

    async def write(self, data: Buffer) -> int:
        try:
            data = _core.frozen(data)
            async with self._turn:
                if not self._is_open:
                    raise ValueError("write to a closed upload")
                await self._send(self._gatherer.add(data))
        except BaseException:
            self._close()
            raise
        return len(data)

    async def commit(self) -> Written:
        """Ends the body, and waits until the object is durable."""
        try:
            async with self._turn:
                if self.written is None:
                    await self._send(self._gatherer.take())
                    self.written = _core.written(await run(self._upload.finish()))
                return self.written
        finally:
            self._close()

    def abort(self) -> None:
        """Closes it without saving. After a commit, it does nothing."""
        self._was_given_up = True
        self._close()

    async def __aenter__(self) -> Self:
        # In a step that began with an exception, those that outer coroutines are handling do not show.
        await asyncio.sleep(0)
        self._vetoes, self._entered_by = Vetoes(), id(asyncio.current_task())
        return self

    async def __aexit__(self, kind: object, *_: object) -> None:
        try:
            # After a failed write that the block has swallowed, this commit raises.
            if kind is None and not self._was_given_up and self.written is None:
                self._expect_clean_end()
                await self.commit()
        finally:
            self._close()

    def _expect_clean_end(self) -> None:
        """`AsyncExitStack.aclose` ends a block as if it had gone well, whatever has happened."""
        if (veto := self._vetoes.find()) is None and self._entered_by != id(asyncio.current_task()):
            veto = RuntimeError("another task cannot tell whether the job has ended well")
        if veto is not None:
            veto.add_note("An upload was closed meanwhile, and is aborted. commit() would save it.")
            raise veto

    async def _send(self, piece: bytes) -> None:
        if piece:
            await run(self._upload.write(piece))

    def _close(self) -> None:
        self._is_open = False
        self._upload.close()


async def save_all(writer: AsyncWriter, source: AsyncIterable[Buffer], to: Destination) -> Written:
    async with writer, once(source, to) as pieces:
        async for piece in pieces:
            await writer.write(piece)
        return await writer.commit()
