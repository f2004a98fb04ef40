"""The blocking client."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing
from datetime import datetime
from typing import IO, Self, Unpack, cast

from . import _core, _native, _versions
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
from ._files import Reader, Writer, save_all
from ._follow import Follower
from ._parts import Upload
from ._sources import is_file
from ._usage import Usage, usage_from
from ._versions import BucketSettings, Duration, Undone, UndoSummary, Version


class Watch(_core.BaseWatch):
    """An endless iterator of changes. It loses none to an exception, and can be used after one.

    While it is not being read it holds nothing in the cluster, so it need not be closed.
    """

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Change:
        while not self._unread:
            self._keep(self._request().wait())
        return self._take()


class Client(_core.BaseClient):
    """A pool of connections to one cluster, which any number of threads can share.

    Calls release the GIL while they wait, and Ctrl-C cancels them.
    """

    def put(
        self, bucket: str, name: str, data: Buffer | IO[bytes], **options: Unpack[WriteOptions]
    ) -> Written:
        """Saves bytes, or all that is left in a binary file. One on a disk must not change.

        After an error the file is back where it was. If it cannot seek, a repeat with it is refused.
        """
        if not is_file(data):
            body = _core.frozen(cast(Buffer, data))
            call = self._pool.put((bucket, name), body, Options(**options))
            return _core.written(call.wait())
        return save_all(
            self.writer(bucket, name, **options), cast(IO[bytes], data), (bucket, name, 0)
        )

    def put_file(
        self, bucket: str, name: str, path: StrPath, **options: Unpack[WriteOptions]
    ) -> Written:
        """Saves a regular file. With an idempotency key, it goes on from an interrupted attempt."""
        return _core.written(self._pool.put_file((bucket, name), path, Options(**options)).wait())

    def writer(
        self,
        bucket: str,
        name: str,
        *,
        size: int | None = None,
        live: bool = False,
        **options: Unpack[WriteOptions],
    ) -> Writer:
        """Starts an upload. If `size` is given, a body of any other size is not saved.

        If it is `live`, others can `follow` it, and each write is flushed to them.
        """
        return Writer(self._pool.upload((bucket, name), size, Options(**options), live), live)

    def begin_upload(
        self,
        bucket: str,
        name: str,
        *,
        content_type: str | None = None,
        attributes: Mapping[str, str] | None = None,
    ) -> Upload:
        """Begins an object whose parts any number of processes can write."""
        how = Options(content_type=content_type, attributes=attributes)
        return self.upload(bucket, name, self._pool.begin_upload((bucket, name), how).wait())

    def upload(self, bucket: str, name: str, upload_id: str) -> Upload:
        """Takes up an upload that was begun elsewhere."""
        return Upload(self._pool, (bucket, name), upload_id)

    def list_uploads(self, bucket: str, prefix: str = "") -> Iterator[UploadInfo]:
        """The uploads that have not ended, of names that start with `prefix`."""
        after: tuple[str, str] | None = ("", "")
        while after:
            page, after = self._pool.uploads_page((bucket, prefix), after).wait()
            yield from _core.uploads(page)

    def get(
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

        A `version` stays readable for the cluster's grace time after it is replaced.
        If there is no such object yet, it waits for one for up to `wait` seconds.
        """
        return _core.whole(self._pool.fetch((bucket, name), start, end, version, wait).wait())

    def get_file(
        self, bucket: str, name: str, path: StrPath, *, version: int | None = None, wait: float = 0
    ) -> ObjectInfo:
        """Downloads to a file, which appears whole or not at all, and is synced."""
        with closing(self._pool.get((bucket, name), 0, None, version, wait).wait()) as download:
            with _core.staged(path) as staged:
                download.save(staged.part).wait()
                staged.commit()
            return _core.object_info(download.info)

    def reader(
        self, bucket: str, name: str, *, start: int = 0, version: int | None = None, wait: float = 0
    ) -> Reader:
        """Opens an object at the offset `start`."""
        at = (bucket, name)
        return Reader(self._pool, at, self._pool.get(at, start, None, version, wait).wait())

    def follow(self, bucket: str, name: str, *, start: int = 0, wait: float = 0) -> Follower:
        """Opens the name's live upload at the offset `start`, or its object if it has none.

        If there is neither yet, it waits for one for up to `wait` seconds.
        """
        return Follower(_native.follow(self._pool, (bucket, name), start, wait).wait())

    def head(self, bucket: str, name: str, *, version: int | None = None) -> ObjectInfo:
        """Describes an object, or a kept `version` of it."""
        return _core.object_info(self._pool.head((bucket, name), version).wait())

    def delete(
        self,
        bucket: str,
        name: str,
        *,
        if_version: int | None = None,
        idempotency_key: str | None = None,
    ) -> int | None:
        """Removes an object. Returns the version that it had, or None if there was none."""
        options = Options(idempotency_key, if_version=if_version)
        return self._pool.delete((bucket, name), options).wait()

    def copy(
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
        return _core.written(call.wait())

    def set_metadata(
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
        return _core.written(call.wait())

    def list_versions(
        self, bucket: str, prefix: str = "", *, exact: bool = False, markers: bool = False
    ) -> Iterator[Version]:
        """The current and kept versions under `prefix`, or of that `exact` name: by name, newest first.

        With `markers`, those that deletes have left come too.
        """
        cursor = b""
        while True:
            call = _native.versions_page(self._pool, (bucket, prefix), exact, cursor)
            page, cursor = call.wait()
            yield from _versions.versions(page, markers)
            if not cursor:
                return

    def delete_version(self, bucket: str, name: str, version: int) -> bool:
        """Removes a version for good, and says whether it was there.

        If it was the latest, the one before becomes current.
        """
        return _native.delete_version(self._pool, (bucket, name), version).wait()

    def undo(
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
            while steps := undo.next().wait():
                _versions.report(steps, summary, progress)
        return summary

    def keep_old(self, bucket: str, time: Duration, *, lock: bool = False) -> None:
        """Has a bucket keep replaced and deleted versions: for a time, "forever", or "off".

        A `lock` is for good: the time can then only rise, and nobody can remove a version sooner.
        """
        _native.keep_old(self._pool, bucket, _versions.as_text(time), lock).wait()

    def bucket_settings(self, bucket: str) -> BucketSettings:
        """What `keep_old` has set."""
        return _versions.settings(*_native.bucket_settings(self._pool, bucket).wait())

    def watch(self, bucket: str, prefix: str = "", *, after: str = "now") -> Watch:
        """Follows the changes to names that start with `prefix`, in a bucket that has a feed.

        `after` is a cursor, "now", or "start" for the oldest change that is kept. It gives every
        change, and those of one name in order. Its place is fixed by the time that this returns.
        """
        at = (bucket, prefix)
        return Watch(self._pool, at, after, self._pool.changes(at, after, 0).wait())

    def create_bucket(
        self, bucket: str, *, feed: bool = False, together: int | None = None
    ) -> None:
        """Makes a bucket. With `feed`, it records its changes for `watch`.

        Names that share their first `together` folders, 2 by default, are listed from one shard.
        """
        self._pool.create_bucket(bucket, feed, together).wait()

    def add_feed(self, bucket: str) -> None:
        """Has a bucket that exists record its changes from now on, for `watch`."""
        self._pool.add_feed(bucket).wait()

    def delete_bucket(self, bucket: str) -> None:
        """Removes a bucket, if it is empty."""
        self._pool.delete_bucket(bucket).wait()

    def list_buckets(self) -> list[str]:
        return self._pool.list_buckets().wait()

    def usage(self) -> Usage:
        """What the tenant's buckets hold, and their quotas."""
        return usage_from(self._pool.usage().wait())

    def list(
        self,
        bucket: str,
        prefix: str = "",
        *,
        delimiter: str = "",
        start_after: str = "",
        page_size: int = 1000,
    ) -> Iterator[Entry]:
        """The names that start with `prefix`, in byte order, fetched as they are needed.

        Those with `delimiter` after the prefix are rolled up into one entry that ends with it.
        """
        cursor = b""
        while True:
            call = self._pool.list_page((bucket, prefix), delimiter, start_after, page_size, cursor)
            page, cursor = call.wait()
            yield from _core.entries(page)
            if not cursor:
                return
