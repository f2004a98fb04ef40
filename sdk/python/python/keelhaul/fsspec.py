"""The fsspec filesystem for kh://BUCKET/NAME, which pandas, pyarrow, dask and xarray can use.

A folder exists while there are names under it. Nothing is cached, so no answer is stale.
"""

import asyncio
import errno
import inspect
import os
import re
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import aclosing
from fnmatch import fnmatchcase
from functools import partial, update_wrapper
from glob import has_magic
from typing import Any, cast

from fsspec import asyn
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import stringify_path

from . import AlreadyExists, AsyncClient, BadRange, Entry, Error, NotFound
from . import _fsspec_layers as layers
from . import _fsspec_transactions as transactions
from ._core import BegunKey, Options, create_folder
from ._fsspec_calls import step, wait, with_its_steps
from ._fsspec_files import Codec, DeferredBytes, DeferredFile, File
from ._fsspec_keywords import (
    WRITING,
    as_documented,
    expect_storage_options,
    heed,
    refuse_ours,
    writing,
)
from ._fsspec_paths import (
    LocalSearch,
    as_lists,
    expect_apart,
    expect_no_folder,
    expect_own_places,
    is_one,
    marked_as,
    names_a_folder,
    taken_for_a_pattern,
)
from ._fsspec_reading import PinnedFile
from ._fsspec_spool import deferred
from ._loop import block_on
from .errors import _from_kind

_PROTOCOL = re.compile("^kh(://|::)")

_ON_ONE_PATH = (
    "cat_file",
    "pipe_file",
    "rm_file",
    "info",
    "exists",
    "isfile",
    "isdir",
    "size",
    "ls",
)
"""These await one call after another, so they need not go to fsspec's thread and back."""

_WRITES = "put", "put_file", "pipe", "pipe_file", "copy", "cp_file", "rm", "rm_file", "mv", "mkdir"

layers.register()


class KeelhaulFileSystem(layers.Base, asyn.AsyncFileSystem):
    """Takes the arguments of `keelhaul.Client` as its storage options."""

    protocol = "kh"

    def __init__(
        self,
        config=None,
        *,
        profile=None,
        label=None,
        connections=None,
        memory=None,
        timeout=None,
        **options,
    ):
        # A subclass takes its own options before it comes here.
        expect_storage_options(options)
        super().__init__(**options)
        tuning = {"label": label, "connections": connections, "memory": memory, "timeout": timeout}
        self.client = AsyncClient(config, profile=profile, **tuning)
        # Not methods of the class, which a cache on top of a cache would call unbound.
        for name in (*_WRITES, "get", "get_file"):
            if getattr(type(self), name) is getattr(asyn.AsyncFileSystem, name):
                blocking = getattr(self, f"_blocking_{name}", partial(self._wait, name))
                setattr(self, name, update_wrapper(partial(blocking), getattr(self, name)))
        self.put = partial(layers.upload_if_whole, self.put)
        self.put_file = partial(layers.upload_if_whole, self.put_file)
        self.walk, self.lexists = self._blocking_walk, partial(self._wait, "exists")
        # A subclass may await anything.
        if type(self) is KeelhaulFileSystem:
            for name in _ON_ONE_PATH:
                here = partial(self._wait_here, name)
                setattr(self, name, update_wrapper(here, getattr(self, name)))
            self.cat = update_wrapper(partial(self._blocking_cat), self.cat)
        Codec.register()

    def _wait_here(self, name: str, /, *arguments: object, **options: Any) -> Any:
        if "timeout" in options:
            return self._wait(name, *arguments, **options)
        return block_on(getattr(self, f"_{name}")(*arguments, **options))

    def _blocking_cat(self, path: Any, *arguments: object, **options: object) -> Any:
        """A mapping reads each key with this."""
        if isinstance(path, str) and not (has_magic(path) or arguments or options):
            return block_on(self._cat_file(path))
        return self._wait("cat", path, *arguments, **options)

    def _wait(self, name: str, /, *arguments: object, **options: Any) -> Any:
        timeout = options.pop("timeout", None)
        arguments, named = as_documented(name, arguments)
        start = partial(getattr(self, f"_{name}"), *arguments, **named, **options)
        return wait(self.loop, start, timeout, is_write=name in _WRITES)

    @property
    def loop(self):
        # The base class refuses to work after a fork, which our client survives.
        if self._pid != os.getpid() and not self.asynchronous:
            self._pid, self._loop = os.getpid(), asyn.get_loop()
        return self._loop

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        layers.refuse_unsafe_layers()
        return marked_as(path, super()._strip_protocol(path))

    def _split(self, path):
        # `_strip_protocol` looks at its callers, which takes longer than a small get does.
        bucket, _, name = _PROTOCOL.sub("", stringify_path(path)).strip("/").partition("/")
        return bucket, name

    def _target(self, path: Any) -> tuple[str, str]:
        """The object that a call is to change at once."""
        expect_no_folder(path)
        transactions.expect_not_deferred(self, at := self._split(path))
        return cast(tuple[str, str], at)

    async def _expect_no_object_for_folder(self, path: Any) -> None:
        """The base class drops a last slash, and would then act on the object of that name."""
        bucket, name = self._split(path)
        if names_a_folder(path) and name and await self._object(bucket, name):
            raise NotADirectoryError(errno.ENOTDIR, "an object has this name with no slash", path)

    async def _expect_no_object_for_dest(self, dest: Any) -> None:
        """With its slash, a folder takes its copies inside. Once that is stripped, it may not."""
        if is_one(dest) and not stringify_path(dest).endswith("/"):
            await self._expect_no_object_for_folder(dest)

    async def _info(self, path, version=None, **options):
        refuse_ours(options)
        bucket, name = self._split(path)
        if version is not None:
            return _describe(bucket, Entry(name, await self._head(bucket, name, version)))
        if name and (info := await self._object(bucket, name)):
            return _describe(bucket, Entry(name, info))
        if bucket and not await self._has_entries(bucket, name) and name:
            raise _missing(path)
        return _describe(bucket, Entry(name, None))

    async def _head(self, bucket, name, version):
        if version is None:
            return await self.client.head(bucket, name)
        # Only a get can name a version. Even an empty object has a last byte to ask for.
        async with self.client.reader(bucket, name, start=-1, version=version) as reader:
            return reader.info

    async def _has_entries(self, bucket, folder):
        async with aclosing(self.client.list(bucket, _inside(folder), page_size=1)) as entries:
            return await anext(entries, None) is not None

    async def _type(self, path):
        """Unlike the base class, this does not take a failure to ask for an absence."""
        try:
            return (await self._info(path))["type"]
        except FileNotFoundError:
            return None

    async def _glob(self, *arguments: object, **options: object) -> Any:
        refuse_ours(options)
        return await super()._glob(*arguments, **options)

    async def _isdir(self, path):
        return await self._type(path) == "directory"

    def _settle(self, path: object, end: Callable[[DeferredFile], object]) -> bool:
        found = transactions.in_doubt(self, self._split(path)) if isinstance(path, str) else []
        for transaction, file in found:
            end(file)
            transaction.files.remove(file)
        return bool(found)

    async def _isfile(self, path):
        transactions.note_look(self, self._split(path))
        return (
            bool(transactions.in_doubt(self, self._split(path))) or await self._type(path) == "file"
        )

    async def _expand_path(
        self,
        path: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        assume_literal: bool = False,
        withdirs: bool = True,
    ) -> list[str]:
        """Older base classes take each name that a pattern has matched for a pattern in its turn."""

        async def exists(pattern: str) -> bool:
            return not has_magic(self._split(pattern)[0]) and await self._exists(pattern)

        async def tree(top: str, depth: int | None) -> list[str]:
            found: list[str] = await self._find(top, depth, withdirs)
            is_wanted = self._exists if withdirs else self._isfile
            return found + [top] if top not in found and await is_wanted(top) else found

        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        names: set[str] = set()
        for given in [path] if is_one(path) else path:
            if not has_magic(name := str(self._strip_protocol(given))) or assume_literal:
                await self._expect_no_object_for_folder(given)
                names.update(await tree(name, maxdepth) if recursive else [name])
                continue
            matches = await self._glob(name, maxdepth=maxdepth, detail=True)
            if name in matches or (
                "[" in name and not fnmatchcase(name, name) and await exists(name)
            ):
                raise taken_for_a_pattern(name)
            for match, info in matches.items():
                if names_a_folder(given):
                    if info["type"] == "file":
                        continue
                    await self._expect_no_object_for_folder(f"{match}/")
                if withdirs or info["type"] == "file":
                    names.add(match)
                # The pattern has used up one level.
                if recursive and maxdepth != 1:
                    names.update(await tree(match, maxdepth and maxdepth - 1))
        if not names:
            raise _missing(str(path))
        return sorted(names)

    async def _ls(self, path, detail=True, **options):
        refuse_ours(options)
        bucket, name = self._split(path)
        if bucket:
            entries = [it async for it in self.client.list(bucket, _inside(name), delimiter="/")]
            found = {it.name: _describe(bucket, it) for it in entries}
            if (nameless := f"{_inside(name)}/") in found:
                raise ValueError(f"{bucket}/{nameless} has objects, but fsspec has no path for it")
            found = [info for entry, info in found.items() if entry != _inside(name)]
            if name and not entries:
                found = [await self._info(path)]
        else:
            found = [_describe(it, Entry("", None)) for it in await self.client.list_buckets()]
        return found if detail else [info["name"] for info in found]

    async def _walk(self, *arguments: Any, **options: Any) -> AsyncIterator[Any]:
        """The base class takes any error for an empty folder, and comes back here for each one."""
        # Its parameters differ between releases.
        call = inspect.signature(super()._walk).bind(*arguments, **options)
        if call.arguments.get("on_error", "omit") == "omit":
            call.arguments["on_error"] = _raise_unless_missing
        async for folder in super()._walk(*call.args, **call.kwargs):
            yield folder

    def _blocking_walk(
        self,
        path: str,
        maxdepth: int | None = None,
        topdown: bool = True,
        on_error: object = "omit",
        **options: object,
    ) -> Any:
        """Older base classes do not go through `_walk`."""
        on_error = _raise_unless_missing if on_error == "omit" else on_error
        return super().walk(path, maxdepth, topdown, on_error, **options)

    async def _find(self, path, maxdepth=None, withdirs=False, detail=False, **options):
        refuse_ours(options)
        bucket, name = self._split(path)
        if maxdepth is not None or not bucket:
            return await super()._find(path, maxdepth, withdirs, detail=detail, **options)
        # One flat list, in place of one for each folder.
        found = {}
        try:
            async for entry in self.client.list(bucket, _inside(name)):
                info = _describe(bucket, entry)
                if info["type"] == "file":
                    found[info["name"]] = info
                folder = entry.name
                while withdirs and len(folder) > len(name):
                    folder = folder.rpartition("/")[0]
                    info = _describe(bucket, Entry(folder, None))
                    found.setdefault(info["name"], info)
            if not found and (info := await self._info(path))["type"] == "file":
                found[info["name"]] = info
        except FileNotFoundError:
            pass
        return dict(sorted(found.items())) if detail else sorted(found)

    async def _cat_ranges(self, paths, *arguments, **options):
        """All the ranges of one object are of one version."""
        counts = Counter(map(self._split, paths))
        heads = {at: None for at, count in counts.items() if count > 1}
        return await super()._cat_ranges(paths, *arguments, heads=heads, **options)

    async def _cat_file(self, path, start=None, end=None, version=None, heads=(), **options):
        heed(options)
        bucket, name = at = self._split(path)
        if version is None and at in heads:
            heads[at] = heads[at] or asyncio.ensure_future(self.client.head(bucket, name))
            version = (await heads[at]).version
        start = start or 0
        if end is not None and (start < 0 or end < 0 or end <= start):
            info = await self._head(bucket, name, version)
            start, end, _ = slice(start, end).indices(info.size)
            version = info.version
            if end <= start:
                return b""
        try:
            return await self.client.get(bucket, name, start=start, end=end, version=version)
        except BadRange:
            return b""

    @with_its_steps
    async def _pipe(self, path, value=None, batch_size=None, **options):
        return await super()._pipe(path, value, batch_size, **_begun(options))

    async def _pipe_file(self, path, value, mode="overwrite", **options):
        expect_no_folder(path)
        at, how = self._split(path), writing(options, mode)
        transactions.expect_no_block_waits(at)
        if self._intrans:
            return self.transaction.files.append(DeferredBytes(self.client._pool, at, value, how))
        await step(self.client.put(*at, value, **how))

    @with_its_steps
    async def _put(
        self,
        lpath,
        rpath,
        recursive=False,
        callback=DEFAULT_CALLBACK,
        batch_size=None,
        maxdepth=None,
        **options,
    ):
        options = _begun(options)

        lpath, rpath = as_lists(lpath, rpath)

        async def expand(source):
            return LocalFileSystem().expand_path(source, recursive=recursive, maxdepth=maxdepth)

        async def is_file(path):
            return not os.path.isdir(path)

        sources = [lpath] if is_one(lpath) else lpath
        for source in map(LocalFileSystem._strip_protocol, sources if is_one(rpath) else []):
            if has_magic(source) and os.path.exists(source):
                raise taken_for_a_pattern(source)
        await self._expect_no_object_for_dest(rpath)
        await expect_own_places(lpath, rpath, expand, is_file, maxdepth)
        for source in sources if recursive or is_one(rpath) else []:
            LocalSearch(source).expect_all_listed(recursive, maxdepth)
        return await super()._put(
            lpath, rpath, recursive, callback, batch_size, maxdepth, **options
        )

    @with_its_steps
    async def _get(
        self, rpath, lpath, recursive=False, callback=DEFAULT_CALLBACK, maxdepth=None, **options
    ):
        rpath, lpath = as_lists(rpath, lpath)
        expand = partial(self._expand_path, recursive=recursive, maxdepth=maxdepth)
        await expect_own_places(rpath, lpath, expand, self._isfile, maxdepth)
        return await super()._get(rpath, lpath, recursive, callback, maxdepth, taken={}, **options)

    @with_its_steps
    async def _copy(
        self,
        path1,
        path2,
        recursive=False,
        on_error=None,
        maxdepth=None,
        batch_size=None,
        **options,
    ):
        options, (path1, path2) = _begun(options), as_lists(path1, path2)
        try:
            plan = await self._plan(path1, path2, recursive, maxdepth)
        except FileNotFoundError as error:
            if options.get("idempotency_key") is None:
                raise
            reason = "there is no source, but an earlier call with this key may have found one"
            raise _from_kind("OutcomeUnknown", reason, str(path1), False) from error
        sources, dests = (["/".join(pair[side]) for pair in plan] for side in (0, 1))
        # A recursive copy passes over what has gone since its list, but these were named.
        on_error = on_error or (None if is_one(path2) else "raise")
        await super()._copy(sources, dests, recursive, on_error, None, batch_size, **options)

    async def _plan(self, path1: Any, path2: Any, recursive: bool, maxdepth: Any) -> list[Any]:
        """Where the base class would copy each object and folder. No copy may replace a source."""
        expand = partial(self._expand_path, recursive=recursive, maxdepth=maxdepth)
        await self._expect_no_object_for_dest(path2)
        await expect_own_places(path1, path2, expand, self._isfile, maxdepth)
        plan: list[Any] = []
        await super()._copy(path1, path2, recursive, None, maxdepth, only_plan=plan)
        sources = {source for source, dest in plan if source != dest}
        for pair in plan:
            if pair[1] in sources and all([it[1] and await self._object(*it) for it in pair]):
                raise ValueError(f"{'/'.join(pair[1])} is a source, and would be replaced")
        return list(dict.fromkeys(plan))

    async def _put_file(self, lpath, rpath, mode="overwrite", callback=DEFAULT_CALLBACK, **options):
        if not os.path.isdir(lpath):
            options = writing(options, mode)
            if isinstance(callback, str):
                raise TypeError(f"the third argument is the callback: write mode={callback!r}")
            written = await step(self.client.put_file(*self._target(rpath), lpath, **options))
            callback.set_size(written.size)
            callback.absolute_update(written.size)

    async def _get_file(
        self, rpath, lpath, callback=DEFAULT_CALLBACK, version=None, taken=None, **options
    ):
        heed(options)
        bucket, name = self._split(rpath)
        if taken is not None:
            # A local path makes one of `a/b`, `a//b` and `a/./b`.
            sources = taken.setdefault(place := os.path.normpath(lpath), [])
            sources.append(rpath)
            if len(sources) > 1:
                expect_apart([(it, place) for it in list(sources) if await self._isfile(it)])
        if ".." in name.split("/") and ".." in os.fspath(lpath).split("/"):
            raise ValueError(f"the name of {rpath} is not safe to use as a path")
        if not name:
            return os.makedirs(lpath, exist_ok=True)
        create_folder(os.path.dirname(lpath))
        try:
            info = await step(self.client.get_file(bucket, name, lpath, version=version))
        except NotFound:
            if not await self._has_entries(bucket, name):
                raise
            return os.makedirs(lpath, exist_ok=True)
        callback.set_size(info.size)
        callback.absolute_update(info.size)

    async def _cp_file(self, path1, path2, only_plan=None, mode="overwrite", **options):
        await self._expect_no_object_for_folder(path1)
        if names_a_folder(path2) and await self._isfile(path1):
            expect_no_folder(path2)
        for path in (path1, path2):
            transactions.expect_not_deferred(self, self._split(path))
        if only_plan is not None:
            return only_plan.append((self._split(path1), self._split(path2)))
        bucket, name = self._split(path1)
        try:
            if name:
                how = writing(options, mode)
                await step(self.client.copy(bucket, name, *self._split(path2), **how))
        except NotFound as error:
            # A recursive copy passes over every FileNotFoundError, as a source that has gone.
            if error.kind == "BucketNotFound":
                raise OSError(errno.ENXIO, error.strerror, error.filename) from error
            if not await self._has_entries(bucket, name):
                raise

    @with_its_steps
    async def _mv(self, path1, path2, recursive=False, maxdepth=None, mode="overwrite", **options):
        """The base class copies, and then removes all that `path1` matches: even the copies."""
        how = writing(options, mode)
        # A repeat would find other sources, or none.
        heed(options, *WRITING - {"idempotency_key"})
        path1, path2 = as_lists(path1, path2)
        plan = await self._plan(path1, path2, recursive, maxdepth)
        if not plan and is_one(path1) and not has_magic(str(path1)):
            raise _is_folder(path1)
        plan = [(source, dest) for source, dest in plan if source[1]]
        found = await self._each(self._object(*source) for source, _ in plan)
        moves = [(*pair, info.version) for pair, info in zip(plan, found, strict=True) if info]
        expect_apart(("/".join(source), "/".join(dest)) for source, dest, _ in moves)
        moves = [(source, dest, version) for source, dest, version in moves if source != dest]
        folders = [
            (source, dest)
            for (source, dest), info in zip(plan, found, strict=True)
            if not info and source != dest
        ]
        for (bucket, name), _ in folders:
            if not await self._has_entries(bucket, name):
                raise _missing(f"{bucket}/{name}")
            if not recursive or isinstance(path2, list):
                raise _is_folder(f"{bucket}/{name}")
        await self._move_each(moves, folders, how)

    async def _move_each(self, moves: list[Any], folders: list[Any], how: dict[str, Any]) -> None:
        copied: list[tuple[str, str]] = []

        async def copy(source: tuple[str, str], dest: tuple[str, str]) -> None:
            await self.client.copy(*source, *dest, **how)
            copied.append(dest)

        async def remove(source: tuple[str, str], version: int) -> None:
            # What was written meanwhile may not have been copied.
            await step(self.client.delete(*source, if_version=version))

        try:
            await with_its_steps(self._each)(step(copy(source, dest)) for source, dest, _ in moves)
            await self._each(remove(source, version) for source, _, version in moves)
            await self._each(self._move_marker(*folder) for folder in folders)
        except Error as error:
            if not copied:
                raise
            reason = f"the move has written this, and has then failed: {error}"
            raise _from_kind("OutcomeUnknown", reason, "/".join(copied[0]), False) from error

    def _blocking_mv(self, path1: Any, path2: Any, *arguments: object, **options: object) -> None:
        # DuckDB replaces an object by moving a file to it, once that is whole.
        if isinstance(path1, str) and transactions.in_doubt(self, self._split(path1)):
            source, dest = self._split(path1), self._split(path2)
            if source != dest:
                is_duckdbs = source[1].rpartition("/")[2] == "tmp_" + dest[1].rpartition("/")[2]
                try:
                    self._settle(is_duckdbs and path2, DeferredFile.discard)
                    transactions.expect_not_deferred(self, dest)
                except RuntimeError:
                    self._settle(is_duckdbs and path1, DeferredFile.discard)
                    raise
            self._settle(path1, DeferredFile.commit)
        self._wait("mv", path1, path2, *arguments, **options)

    async def _mv_file(self, path1, path2):
        await self._mv([path1], [path2])

    async def _object(self, bucket, name):
        try:
            return await self.client.head(bucket, name)
        except NotFound:
            return None

    async def _move_marker(self, source: tuple[str, str], dest: tuple[str, str]) -> None:
        at = source[0], _inside(source[1])
        if (marker := await self._object(*at)) and marker.size == 0:
            if dest[1] and not await self._has_entries(*dest):
                await step(self.client.copy(*at, dest[0], _inside(dest[1])))
            await step(self.client.delete(*at, if_version=marker.version))

    async def _each(self, calls):
        return await asyn._run_coros_in_chunks(list(calls), self.batch_size, nofiles=True)

    async def _rm_file(self, path, **options):
        bucket, name = self._target(path)
        how = heed(options, "if_version", "idempotency_key")
        if not name or await step(self.client.delete(bucket, name, **how)) is None:
            raise _missing(path)

    @with_its_steps
    async def _rm(self, path, recursive=False, batch_size=None, maxdepth=None, **options):
        """Removes objects. A bucket stays, until `rmdir`."""
        is_single = isinstance(path, str) and not recursive and not has_magic(path)
        if heed(options, *(["if_version", "idempotency_key"] if is_single else [])):
            return await self._rm_file(path, **options)

        async def remove(path):
            bucket, name = self._split(path)
            if name and await step(self.client.delete(bucket, name)) is None:
                if recursive:
                    # Other tools mark a folder with an empty object.
                    await step(self.client.delete(bucket, _inside(name)))
                elif not await self._has_entries(bucket, name):
                    raise _missing(path)

        paths = await self._expand_path(path, recursive=recursive, maxdepth=maxdepth)
        for it in paths:
            transactions.expect_not_deferred(self, self._split(it))
        removals = [remove(path) for path in paths]
        await asyn._run_coros_in_chunks(removals, batch_size or self.batch_size, nofiles=True)

    def _blocking_rm(self, path: Any, *arguments: object, **options: object) -> None:
        if not self._settle(path, DeferredFile.discard):
            self._wait("rm", path, *arguments, **options)

    async def _mkdir(self, path, create_parents=True, **options):
        """Makes a bucket. A folder needs no making."""
        refuse_ours(options)
        bucket, name = self._split(path)
        if not name:
            await self.client.create_bucket(bucket)

    async def _makedirs(self, path, exist_ok=False):
        # Looks first, since a token that may write in a bucket need not be allowed to make one.
        if self._split(path)[1] or (exist_ok and await self._exists(path)):
            return
        try:
            await self._mkdir(path)
        except AlreadyExists:
            if not exist_ok:
                raise

    async def _rmdir(self, path):
        bucket, name = self._split(path)
        if not name:
            await self.client.delete_bucket(bucket)
        elif await self._ls(path):
            raise OSError(errno.ENOTEMPTY, os.strerror(errno.ENOTEMPTY), path)
        else:
            await self.client.delete(bucket, _inside(name))

    rmdir = asyn.sync_wrapper(_rmdir)

    def touch(self, path, truncate=True, **options):
        """The base class looks and then writes, and would empty what came in between."""
        try:
            self.pipe_file(path, b"", "overwrite" if truncate else "create", **options)
        except AlreadyExists as error:
            if truncate:
                raise
            raise NotImplementedError("an object's time cannot be changed") from error

    def modified(self, path):
        return self.info(path)["mtime"]

    def open(self, path: Any, mode: str = "rb", *arguments: object, **options: object) -> Any:
        if "r" not in mode:
            expect_no_folder(path)
        opened = super().open(path, mode, *arguments, **options)
        if isinstance(beneath := getattr(opened, "buffer", None), File):
            beneath._is_text = True
        return opened

    def _open(self, path, mode="rb", block_size=None, autocommit=True, **options):
        if mode == "rb":
            heed(options, "version")
            return PinnedFile(self, path, mode, block_size or "default", **options)
        if mode not in ("wb", "xb"):
            raise NotImplementedError(f"an object cannot be opened with the mode {mode!r}")
        # This tells early. The condition is what makes it safe. But only the write itself can tell
        # a key's result, which may be the very object that is there (O-14).
        if mode == "xb" and options.get("idempotency_key") is None and self.exists(path):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
        Codec.register()
        how = Options(**writing(options, "create" if mode == "xb" else "overwrite"))
        at = self._split(path)
        transactions.expect_no_block_waits(at)
        joined = transactions.for_native_thread(self, at)
        if autocommit and joined is None:
            transactions.expect_none_on_other_threads(self)
            return File(self.client._pool.upload(at, None, how), at)
        upload, slot = deferred(partial(self.client._pool.upload, at, None, how))
        file = DeferredFile(upload, slot, at, partial(self.isfile, path))
        if joined is not None:
            joined.files.append(file)
        return file


def _describe(bucket, entry):
    name, info = f"{bucket}/{entry.name}".rstrip("/"), entry.info
    if info is not None and info.size and entry.name.endswith("/"):
        raise ValueError(f"{bucket}/{entry.name} has bytes, but fsspec takes it for a folder")
    if info is None or entry.name.endswith("/"):
        return {"name": name, "size": 0, "type": "directory"}
    details = {"version": info.version, "checksum": info.checksum, "mtime": info.modified}
    return {"name": name, "size": info.size, "type": "file"} | details


def _inside(folder):
    return f"{folder}/" if folder else ""


def _missing(path):
    return FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)


def _is_folder(path: object) -> OSError:
    return IsADirectoryError(
        errno.EISDIR, "a folder moves only to one name, with recursive=True", path
    )


def _raise_unless_missing(error):
    if not isinstance(error, FileNotFoundError):
        raise error


def _begun(options):
    key = options.get("idempotency_key")
    is_new = isinstance(key, str) and not isinstance(key, BegunKey)
    return options | {"idempotency_key": BegunKey(key)} if is_new else options
