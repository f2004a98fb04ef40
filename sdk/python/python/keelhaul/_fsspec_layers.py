"""What fsspec puts on top of our file system: mappings, caches and archives.

Caches, folders and codecs are chosen through its registries. It has no hook for the rest, and tells
the file system beneath nothing, so there the callers are all that we have to go by.
"""

import sys
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache, partial
from glob import escape, has_magic
from inspect import getattr_static, signature
from itertools import dropwhile, filterfalse, takewhile
from pathlib import Path
from types import FrameType
from typing import Any

import fsspec
from fsspec.caching import MMapCache
from fsspec.implementations import cached
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.mapping import FSMap
from fsspec.spec import make_instance

from ._fsspec_keywords import expect_storage_options, heed, refuse_ours, writing
from ._fsspec_paths import expect_no_folder, marked_as
from ._fsspec_transactions import Transactional
from ._stack import callers, finalizer, given_to_exit, is_in

_UNVOUCHED = (
    "a cached file is saved only by `with fsspec.open(...)`: use that, or write with no cache"
)

_PASSED_ON = {"copy", "cp", "cp_file", "mv", "move", "rename", "rm", "rm_file", "delete", "get"}
"""A cache would run fsspec's own: `mv` removes what it has not copied, and `get` mixes files up."""

_WRITTEN_BENEATH = {"touch", "write_text", "write_bytes"}
"""A cache leaves these to its file system, which is not in its transaction."""

_READS = {"open", "cat", "cat_file", "cat_ranges", "_cat_file", "_cat_ranges"}
_LOOKS = {"info", "ls", "exists", "lexists", "glob", "find"}
_OF_READS = "path paths rpath lpath mode start end starts ends max_gap recursive maxdepth on_error"
_OF_READS += " compression encoding errors newline autocommit"


class Mapping(FSMap):  # type: ignore[misc]
    """The base class takes some keys for patterns and, before 2027.1, a failure for an absence."""

    def clear(self) -> None:
        fs, root = _beneath(self.fs, self.root)
        with suppress(FileNotFoundError):
            fs.rm(f"{escape(root)}/", recursive=True)

    def _is_plain(self, key: str) -> bool:
        _, path = _beneath(self.fs, self._key_to_str(key))
        return not has_magic(path)

    def __getitem__(self, key: str, default: object = None) -> object:
        if self._is_plain(key):
            return super().__getitem__(key, default)
        try:
            return self.fs.cat_file(self._key_to_str(key))
        except self.missing_exceptions as error:
            if default is None:
                raise KeyError(key) from error
            return default

    def getitems(self, keys: Iterable[str], on_error: str = "raise") -> dict[str, object]:
        keys = list(keys)
        plain = [it for it in keys if self._is_plain(it)]
        found = super().getitems(plain, on_error) if plain else {}
        for key in filterfalse(self._is_plain, keys):
            try:
                found[key] = self[key]
            except (KeyError, OSError) as error:
                if on_error == "raise":
                    raise
                if on_error == "return":
                    found[key] = error
        return {key: found[key] for key in keys if key in found}

    def delitems(self, keys: Iterable[str]) -> None:
        keys = list(keys)
        if plain := [it for it in keys if self._is_plain(it)]:
            super().delitems(plain)
        for key in filterfalse(self._is_plain, keys):
            self.fs.rm_file(self._key_to_str(key))

    def __delitem__(self, key: str) -> None:
        try:
            self.fs.rm_file(self._key_to_str(key))
        except FileNotFoundError as error:
            raise KeyError(key) from error


class Base(Transactional):
    """Our file system, or a layer on it. A layer that is built on one of these gets our class too.

    Each kind of layer asks for its base's `protocol` as it is built, and no registry hears of one
    that is built from its class.
    """

    protocol: Any
    # So fsspec asks for it even when it gives an instance that it has made before.
    _extra_tokenize_attributes = ("protocol",)

    def __init_subclass__(cls) -> None:
        if isinstance(names := getattr_static(cls, "protocol", None), str | tuple):
            cls.protocol = _WatchedProtocol(names)


class _WatchedProtocol:
    def __init__(self, names: object):
        self._names = names

    def __get__(self, *_: object) -> object:
        for frame in takewhile(lambda it: is_in(it, "keelhaul", "fsspec"), callers()):
            match frame.f_code.co_qualname:
                case "FSMap.__init__" if type(mapping := frame.f_locals["self"]) is FSMap:
                    if _leads_to_us(frame.f_locals):
                        mapping.__class__ = Mapping
                case "CachingFileSystem.__init__" | "DirFileSystem.__init__":
                    layer = frame.f_locals["self"]
                    if not isinstance(layer, Base) and _leads_to_us(frame.f_locals):
                        known = frame.f_locals
                        expect_storage_options(
                            known.get("kwargs") or known.get("storage_options", {})
                        )
                        layer.__class__ = _our_class(layer.__class__)
        return self._names


class _Layer(Base):
    """For fsspec's registry. The layers of other file systems stay its own."""

    def __new__(cls, *arguments: object, **options: Any) -> Any:
        if _leads_to_us(options) or cls not in _LAYERS.values():
            makers = [vars(it)["__init__"] for it in cls.__mro__ if "__init__" in vars(it)]
            expect_storage_options(
                options, *(name for it in makers for name in signature(it).parameters)
            )
            return super().__new__(cls)
        return cls.__bases__[-1](*arguments, **options, skip_instance_cache=True)


class _Cache(_Layer):
    """fsspec's caches take every error for an absence, and drop most keywords."""

    fs: Any
    info: Callable[..., dict[str, Any]]

    def __getattribute__(self, name: str) -> Any:
        if name == "_intrans":
            return object.__getattribute__(self, name)
        if name in _PASSED_ON:
            return getattr(self.fs, name)
        found = super().__getattribute__(name)
        if name in _WRITTEN_BENEATH:
            return partial(_outside_transaction, self, found)
        if name not in _READS and name not in _LOOKS:
            return found

        def read(*arguments: Any, **options: Any) -> Any:
            # A cache has one copy of a name, of whatever version.
            if options.get("version") is not None:
                return getattr(self.fs, name)(*arguments, **options)
            mode = options.get("mode", (*arguments, "rb", "rb")[1]) if name == "open" else "rb"
            if "a" in mode or "+" in mode:
                raise NotImplementedError(f"an object cannot be opened with the mode {mode!r}")
            if name in _LOOKS:
                refuse_ours(options)
            elif "r" in mode:
                heed(options, *_OF_READS.split())
            else:
                expect_no_folder(arguments[0] if arguments else options["path"])
            return found(*arguments, **options)

        return read

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        return marked_as(path, super()._strip_protocol(path))  # type: ignore[misc]

    def pipe(self, path: Any, value: object = None, **options: Any) -> None:
        for name, data in (path if isinstance(path, dict) else {path: value}).items():
            self.pipe_file(name, data, **options)

    def pipe_file(self, path: str, value: object, mode: str = "overwrite", **options: Any) -> None:
        with self.open(path, "wb", **writing(options, mode)) as file:
            file.write(value)

    def exists(self, path: str, **options: object) -> bool:
        return _type(self, path, options) is not None

    def isfile(self, path: str) -> bool:
        return _type(self, path, {}) == "file"

    def isdir(self, path: str) -> bool:
        return _type(self, path, {}) == "directory"

    def walk(self, *arguments: object, **options: object) -> Any:
        return self.fs.walk(*arguments, **options)


def _outside_transaction(
    cache: _Cache, write: Callable[..., Any], /, *arguments: Any, **options: Any
) -> Any:
    if cache._intrans:
        raise RuntimeError("a cache's transaction cannot hold that back: write with no cache")
    return write(*arguments, **options)


def _type(cache: _Cache, path: str, options: dict[str, object]) -> object:
    try:
        return cache.info(path, **options)["type"]
    except FileNotFoundError:
        return None


class _BlockCache(_Cache, cached.CachingFileSystem):  # type: ignore[misc]
    """The base class adds blocks of whatever version is current to those that it has of a name."""

    def _open(self, path: str, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
        while True:
            # Another cache may share the folder.
            self.load_cache()
            _BlockCache._drop_if_replaced(self, path)
            file = super()._open(path, mode, *arguments, **options)
            if not isinstance(getattr(file, "cache", None), MMapCache):
                return file
            if not _BlockCache._drop_if_replaced(self, path):
                # That one fetches by name. The file's own keeps to its version.
                file.cache.multi_fetcher = None
                file.uid = self._check_file(path)[0]["uid"]
                return file

    def close_and_update(self, file: Any, close: Callable[[], None]) -> None:
        """The base class would count another version's blocks against this file's size."""
        found = self._check_file(file.path)
        if found and found[0]["uid"] == getattr(file, "uid", None):
            super().close_and_update(file, close)
        else:
            close()

    def _drop_if_replaced(self, path: str) -> bool:
        found = self._check_file(path)
        if not found or found[0]["blocks"] is True:
            return False
        if self.fs.isfile(path) and found[0]["uid"] == self.fs.ukey(path):
            return False
        self.pop_from_cache(path)
        self.load_cache()
        # Older releases merge the entry back from the index, with its list of blocks.
        if self._metadata.cached_files[-1].pop(self._strip_protocol(path), None):
            Path(self.storage[-1], "cache").unlink()
            self.save_cache()
        return True


class _FileCache(_Cache, cached.WholeFileCacheFileSystem):  # type: ignore[misc]
    pass


class _SimpleCache(_Cache, cached.SimpleCacheFileSystem):  # type: ignore[misc]
    pass


class _Folder(_Layer, DirFileSystem):  # type: ignore[misc]
    """Its files are opened by what is beneath it, so only a transaction there can hold them back."""

    @property
    def transaction(self) -> Any:
        return self.fs.transaction

    def start_transaction(self) -> Any:
        return self.fs.start_transaction()

    def _join(self, path: Any) -> Any:
        """Older releases drop a last slash."""
        joined = super()._join(path)
        return joined.rstrip("/") + "/" if isinstance(path, str) and path.endswith("/") else joined


# A subclass comes before its base.
_LAYERS: dict[str, type] = {
    "simplecache": _SimpleCache,
    "filecache": _FileCache,
    "blockcache": _BlockCache,
    "dir": _Folder,
}


def register() -> None:
    for protocol, layer in _LAYERS.items():
        if fsspec.get_filesystem_class(protocol) is layer.__bases__[-1]:
            fsspec.register_implementation(protocol, layer, clobber=True)


@cache
def _our_class(own: type) -> type:
    """What stands for one of fsspec's layers, or for a program's subclass of one."""

    def reduce(layer: Any) -> object:
        return make_instance, (own, layer.storage_args, layer.storage_options)

    ours = next(it for it in _LAYERS.values() if issubclass(own, it.__bases__[-1]))
    if issubclass(ours, own):
        return ours
    return type(own.__name__, (own, ours), {"__module__": own.__module__, "__reduce__": reduce})


def refuse_unsafe_layers() -> None:
    """For `_strip_protocol`, which is all that we hear of an archive or a cached file being made."""
    for frame in _callers_in_fsspec():
        match frame.f_code.co_qualname:
            case "ZipFileSystem.__init__" if frame.f_locals["mode"] != "r":
                raise ValueError(
                    "zip:// would save only when it is collected: give it an open file"
                )
            case "ZipFileSystem.__init__" | "TarFileSystem.__init__":
                refuse_ours(frame.f_locals["kwargs"])
            case "WholeFileCacheFileSystem._open" | "SimpleCacheFileSystem._open":
                # A cache may upload such a file when it is closed, though its commit is refused.
                is_deferred = not frame.f_locals["kwargs"].get("autocommit", True)
                if is_deferred and frame.f_locals["mode"] != "rb":
                    raise RuntimeError(_UNVOUCHED)


def upload_if_whole(upload: Callable[..., Any], lpath: Any, *rest: Any, **how: Any) -> Any:
    """fsspec's caches write to a local file, and `put` it however its job has ended."""
    frames = _callers_in_fsspec()
    # A cache's transaction ends with a `put` even if it has no file to save.
    if lpath == [] or not any(it.f_globals is vars(cached) for it in frames):
        return upload(lpath, *rest, **how)
    try:
        _expect_block_ended_well(frames)
        # The cache would hold the mode "x" only against its own copy.
        commits = (it for it in frames if it.f_code.co_qualname == "LocalTempFile.commit")
        if any("x" in it.f_locals["self"].mode for it in commits):
            how["mode"] = "create"
        return upload(lpath, *rest, **how)
    except BaseException:
        # Or else the cache would give it to readers, as if it had been saved.
        for path in lpath if isinstance(lpath, list) else [lpath]:
            Path(path).unlink(missing_ok=True)
        raise


def expect_codec_is_closed_with(file: Any) -> None:
    """Two ways to open return only the codec, whose `close` leaves a cached file open and unsaved."""
    if isinstance(file, cached.LocalTempFile) and _is_ours(file.fs):
        names = {it.f_code.co_qualname for it in _callers_in_fsspec()}
        if names & {"AbstractFileSystem.open", "OpenFile.open"}:
            file.discard()
            file.closed = True
            raise RuntimeError(_UNVOUCHED)


def _expect_block_ended_well(frames: list[FrameType]) -> None:
    """The one sign that a cached file is whole is that its `with` block is ending cleanly."""
    errors = [error for frame in frames for error in given_to_exit(frame)]
    # fsspec closes a file even if its last flush has failed.
    if (handled := sys.exception()) and handled.__traceback__:
        errors += [handled] if handled.__traceback__.tb_frame in frames else []
    for error in errors:
        error.add_note("A cached file was closed meanwhile, and is not saved.")
        raise error
    if not is_block_ending("LocalTempFile", "OpenFile") or finalizer() is not None:
        raise RuntimeError(_UNVOUCHED)


def is_block_ending(*classes: str) -> bool:
    """Whether fsspec calls us as it ends a `with` block of one of its `classes`."""
    has_ended_well = False
    for frame in _callers_in_fsspec():
        if frame.f_code.co_qualname in [f"{it}.__exit__" for it in classes]:
            has_ended_well = True
        # One cache may hand a file to the next in a block of its own, which is no sign.
        elif frame.f_code.co_name in ("commit", "commit_many", "complete"):
            has_ended_well = False
    return has_ended_well


def _callers_in_fsspec() -> list[FrameType]:
    """The frames between this package and the application, innermost first."""
    outer = dropwhile(lambda it: is_in(it, "keelhaul"), callers())
    return list(takewhile(lambda it: is_in(it, "fsspec", "contextlib"), outer))


def _beneath(fs: Any, path: str = "") -> tuple[Any, str]:
    """The file system under any caches and folders, and what `path` is called there."""
    while isinstance(fs, cached.CachingFileSystem | DirFileSystem):
        fs, path = fs.fs, fs._join(path) if isinstance(fs, DirFileSystem) else path
    return fs, path


def _is_ours(fs: object) -> bool:
    """Whether it is our file system, or a cache or a folder on top of that."""
    return isinstance(_beneath(fs)[0], Base)


def _leads_to_us(options: dict[str, Any]) -> bool:
    """Whether a layer that is given these arguments is on top of our file system."""
    if options.get("fs") is not None:
        return _is_ours(options["fs"])
    beneath = options.get("target_options") or {}
    return options.get("target_protocol") == "kh" or (bool(beneath) and _leads_to_us(beneath))
