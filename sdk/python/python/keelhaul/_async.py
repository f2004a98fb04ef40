"""The asyncio client."""

import asyncio
from collections.abc import AsyncIterable, AsyncIterator, Callable, Mapping, Sequence
from contextlib import closing
from datetime import datetime
from typing import Self, Unpack

from . import _core, _native, _versions
from ._async_files import AsyncReader, AsyncWriter, _Opening, save_all
from ._core import (
    Buffer,
    Change,
    Entry,
    ObjectInfo,
    Options,
    StrPath,
    UploadInfo,
    WriteOptions,
    Written,
)
from ._follow import AsyncFollower
from ._loop import run
from ._parts import AsyncUpload
from ._usage import Usage, usage_from
from ._versions import BucketSettings, Duration, Undone, UndoSummary, Version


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
        return await save_all(self.writer(bucket, name, **options), data, (bucket, name, 0))

    async def put_file(
        self, bucket: str, name: str, path: StrPath, **options: Unpack[WriteOptions]
    ) -> Written:
        """Saves a regular file. With an idempotency key, it goes on from an interrupted attempt."""
        call = self._pool.put_file((bucket, name), path, Options(**options))
        return _core.written(await run(call))

    def writer(
        self,
        bucket: str,
        name: str,
        *,
        size: int | None = None,
        live: bool = False,
        **options: Unpack[WriteOptions],
    ) -> AsyncWriter:
        """Starts an upload. If `size` is given, a body of any other size is not saved.

        If it is `live`, others can `follow` it, and each write is flushed to them.
        """
        return AsyncWriter(self._pool.upload((bucket, name), size, Options(**options), live), live)

    async def begin_upload(
        self,
        bucket: str,
        name: str,
        *,
        content_type: str | None = None,
        attributes: Mapping[str, str] | None = None,
    ) -> AsyncUpload:
        """Begins an object whose parts any number of processes can write."""
        how = Options(content_type=content_type, attributes=attributes)
        return self.upload(bucket, name, await run(self._pool.begin_upload((bucket, name), how)))

    def upload(self, bucket: str, name: str, upload_id: str) -> AsyncUpload:
        """Takes up an upload that was begun elsewhere."""
        return AsyncUpload(self._pool, (bucket, name), upload_id)

    async def list_uploads(self, bucket: str, prefix: str = "") -> AsyncIterator[UploadInfo]:
        """The uploads that have not ended, of names that start with `prefix`."""
        after: tuple[str, str] | None = ("", "")
        while after:
            page, after = await run(self._pool.uploads_page((bucket, prefix), after))
            for upload in _core.uploads(page):
                yield upload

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
        fetched = await run(self._pool.fetch((bucket, name), start, end, version, wait))
        if isinstance(fetched, bytes):
            return fetched
        with closing(fetched):
            return await run(fetched.read_fully(_core.ALL_BYTES))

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
    ) -> _Opening[AsyncReader]:
        """Opens an object, or a range of it. Await this, or use it in `async with`."""

        async def opening() -> AsyncReader:
            return AsyncReader(await run(self._pool.get((bucket, name), start, end, version, wait)))

        return _Opening(opening())

    def follow(
        self, bucket: str, name: str, *, start: int = 0, wait: float = 0
    ) -> _Opening[AsyncFollower]:
        """Opens a live upload, as `Client.follow` does. Await this, or use it in `async with`."""

        async def opening() -> AsyncFollower:
            return AsyncFollower(await run(_native.follow(self._pool, (bucket, name), start, wait)))

        return _Opening(opening())

    async def head(self, bucket: str, name: str, *, version: int | None = None) -> ObjectInfo:
        """Describes an object, or a kept `version` of it."""
        return _core.object_info(await run(self._pool.head((bucket, name), version)))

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
        *,
        source_version: int | None = None,
        **options: Unpack[WriteOptions],
    ) -> Written:
        """Copies inside the cluster. A content type or attributes replace both of the source's."""
        call = self._pool.copy(
            (source_bucket, source_name), source_version, (bucket, name), Options(**options)
        )
        return _core.written(await run(call))

    async def set_metadata(
        self,
        bucket: str,
        name: str,
        *,
        remove_attributes: Sequence[str] = (),
        replace: bool = False,
        **options: Unpack[WriteOptions],
    ) -> Written:
        """Makes a version with the same bytes, in one commit at any size.

        It changes only the content type and the attributes that it is given, unless told to `replace` all.
        """
        how = Options(**options)
        call = _native.set_metadata(self._pool, (bucket, name), remove_attributes, replace, how)
        return _core.written(await run(call))

    async def list_versions(
        self, bucket: str, prefix: str = "", *, exact: bool = False, markers: bool = False
    ) -> AsyncIterator[Version]:
        """The current and kept versions under `prefix`, or of that `exact` name: by name, newest first.

        With `markers`, those that deletes have left come too.
        """
        cursor = b""
        while True:
            call = _native.versions_page(self._pool, (bucket, prefix), exact, cursor)
            page, cursor = await run(call)
            for version in _versions.versions(page, markers):
                yield version
            if not cursor:
                return

    async def delete_version(self, bucket: str, name: str, version: int) -> bool:
        """Removes a version for good, and says whether it was there.

        If it was the latest, the one before becomes current.
        """
        return await run(_native.delete_version(self._pool, (bucket, name), version))

    async def undo(
        self,
        bucket: str,
        name: str,
        *,
        version: int | None = None,
        since: Duration | datetime | None = None,
        prefix: bool = False,
        dry_run: bool = False,
        progress: Callable[[Undone], object] | None = None,
    ) -> UndoSummary:
        """Puts back a `version`, or what was there at a time or so long ago. No bytes are copied.

        With `prefix`, it covers every name that starts with `name`. It deletes no newer name, and
        leaves alone one that is written meanwhile. `progress` is called for each name.
        """
        to, summary = _versions.moment(version, since), UndoSummary()
        with closing(_native.Undo(self._pool, (bucket, name), to, prefix, dry_run)) as undo:
            while steps := await run(undo.next()):
                _versions.report(steps, summary, progress)
        return summary

    async def keep_old(self, bucket: str, time: Duration, *, lock: bool = False) -> None:
        """Has a bucket keep replaced and deleted versions: for a time, "forever", or "off".

        A `lock` is for good: the time can then only rise, and nobody can remove a version sooner.
        """
        await run(_native.keep_old(self._pool, bucket, _versions.as_text(time), lock))

    async def bucket_settings(self, bucket: str) -> BucketSettings:
        """What `keep_old` has set."""
        return _versions.settings(*await run(_native.bucket_settings(self._pool, bucket)))

    async def watch(self, bucket: str, prefix: str = "", *, after: str = "now") -> AsyncWatch:
        """Follows the changes to names that start with `prefix`, as `Client.watch` does."""
        at = (bucket, prefix)
        return AsyncWatch(self._pool, at, after, await run(self._pool.changes(at, after, 0)))

    async def create_bucket(
        self, bucket: str, *, feed: bool = False, together: int | None = None
    ) -> None:
        """Makes a bucket. With `feed`, it records its changes for `watch`.

        Names that share their first `together` folders, 2 by default, are listed from one shard.
        """
        await run(self._pool.create_bucket(bucket, feed, together))

    async def add_feed(self, bucket: str) -> None:
        """Has a bucket that exists record its changes from now on, for `watch`."""
        await run(self._pool.add_feed(bucket))

    async def delete_bucket(self, bucket: str) -> None:
        """Removes a bucket, if it is empty."""
        await run(self._pool.delete_bucket(bucket))

    async def list_buckets(self) -> list[str]:
        return await run(self._pool.list_buckets())

    async def usage(self) -> Usage:
        return usage_from(await run(self._pool.usage()))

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
