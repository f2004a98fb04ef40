"""The asyncio client."""

import asyncio
import io
from collections.abc import AsyncIterable, AsyncIterator, Coroutine, Generator
from contextlib import closing
from typing import Any, Self, Unpack

from . import _core, _native
from ._core import (
    PIECE_BYTES,
    Buffer,
    Change,
    Entry,
    ObjectInfo,
    Options,
    StrPath,
    WriteOptions,
    Written,
)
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


class AsyncWatch(_core.BaseWatch):
    """`Watch`, for `async for` in one task at a time. A cancellation loses no change."""

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Change:
        while not self._unread:
            self._keep(await run(self._request()))
        return self._take()


class AsyncClient(_core.BaseClient):
    """`Client`, for asyncio. Any number of tasks and event loops can share it.

    Cancelling a task cancels its operation.
    """

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def put(
        self,
        bucket: str,
        name: str,
        data: Buffer | AsyncIterable[Buffer],
        **options: Unpack[WriteOptions],
    ) -> Written:
        """Saves bytes, or all that an asynchronous iterable gives."""
        if not isinstance(data, AsyncIterable):
            call = self._pool.put((bucket, name), _core.frozen(data), Options(**options))
            return _core.written(await run(call))
        async with self.writer(bucket, name, **options) as writer:
            async for piece in data:
                await writer.write(piece)
            return await writer.commit()

    async def put_file(
        self, bucket: str, name: str, path: StrPath, **options: Unpack[WriteOptions]
    ) -> Written:
        """Saves a regular file. With an idempotency key, it goes on from an interrupted attempt."""
        call = self._pool.put_file((bucket, name), path, Options(**options))
        return _core.written(await run(call))

    def writer(
        self, bucket: str, name: str, *, size: int | None = None, **options: Unpack[WriteOptions]
    ) -> AsyncWriter:
        """Starts an upload. If `size` is given, a body of any other size is not saved."""
        return AsyncWriter(self._pool.upload((bucket, name), size, Options(**options)))

    async def get(
        self,
        bucket: str,
        name: str,
        *,
        start: int = 0,
        end: int | None = None,
        version: int | None = None,
        wait: float = 0,
    ) -> bytes:
        """The bytes from `start` up to `end`, or with a negative `start`, that many at the end.

        If there is no such object yet, it waits for one for up to `wait` seconds.
        """
        opening = self.reader(bucket, name, start=start, end=end, version=version, wait=wait)
        async with opening as reader:
            return await reader.read()

    async def get_file(
        self, bucket: str, name: str, path: StrPath, *, version: int | None = None, wait: float = 0
    ) -> ObjectInfo:
        """Downloads to a file, which appears whole or not at all, and is synced."""
        with closing(await run(self._pool.get((bucket, name), 0, None, version, wait))) as download:
            with _core.staged(path) as staged:
                await run(download.save(staged.part))
                await asyncio.to_thread(staged.commit)
            return _core.object_info(download.info)

    def reader(
        self,
        bucket: str,
        name: str,
        *,
        start: int = 0,
        end: int | None = None,
        version: int | None = None,
        wait: float = 0,
    ) -> _Opening:
        """Opens an object, or a range of it. Await this, or use it in `async with`."""

        async def opening() -> AsyncReader:
            return AsyncReader(await run(self._pool.get((bucket, name), start, end, version, wait)))

        return _Opening(opening())

    async def head(self, bucket: str, name: str) -> ObjectInfo:
        """Describes an object."""
        return _core.object_info(await run(self._pool.head((bucket, name))))

    async def delete(
        self,
        bucket: str,
        name: str,
        *,
        if_version: int | None = None,
        idempotency_key: str | None = None,
    ) -> int | None:
        """Removes an object. Returns the version that it had, or None if there was none."""
        options = Options(idempotency_key, if_version=if_version)
        return await run(self._pool.delete((bucket, name), options))

    async def copy(
        self,
        source_bucket: str,
        source_name: str,
        bucket: str,
        name: str,
        **options: Unpack[WriteOptions],
    ) -> Written:
        """Copies inside the cluster. A content type or attributes replace both of the source's."""
        call = self._pool.copy((source_bucket, source_name), (bucket, name), Options(**options))
        return _core.written(await run(call))

    async def watch(self, bucket: str, prefix: str = "", *, after: str = "now") -> AsyncWatch:
        """Follows the changes to names that start with `prefix`, as `Client.watch` does."""
        at = (bucket, prefix)
        return AsyncWatch(self._pool, at, after, await run(self._pool.changes(at, after, 0)))

    async def create_bucket(self, bucket: str, *, feed: bool = False) -> None:
        """Makes a bucket. With `feed`, it records its changes for `watch`."""
        await run(self._pool.create_bucket(bucket, feed))

    async def delete_bucket(self, bucket: str) -> None:
        """Removes a bucket, if it is empty."""
        await run(self._pool.delete_bucket(bucket))

    async def list_buckets(self) -> list[str]:
        return await run(self._pool.list_buckets())

    async def list(
        self,
        bucket: str,
        prefix: str = "",
        *,
        delimiter: str = "",
        start_after: str = "",
        page_size: int = 1000,
    ) -> AsyncIterator[Entry]:
        """The names that start with `prefix`, in byte order, as `Client.list` gives them."""
        cursor = b""
        while True:
            call = self._pool.list_page((bucket, prefix), delimiter, start_after, page_size, cursor)
            page, cursor = await run(call)
            for entry in _core.entries(page):
                yield entry
            if not cursor:
                return
