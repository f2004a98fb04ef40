"""What the blocking and the asyncio client share."""

import errno
import io
import os
import secrets
import time
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from pickle import PickleBuffer
from typing import TYPE_CHECKING, Literal, Self, TypeAlias, TypedDict

from . import _native

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer as Buffer
else:
    Buffer = bytes | bytearray | memoryview

__all__ = ["Buffer"]

StrPath: TypeAlias = str | os.PathLike[str]
RawWritten: TypeAlias = tuple[int, int, int, int]
RawInfo: TypeAlias = tuple[int, int, int, int, str, dict[str, str]]
ChangeKind: TypeAlias = Literal["put", "delete"]
RawChanges: TypeAlias = tuple[list[tuple[str, ChangeKind, int, int, int, str]], str]

PIECE_BYTES = 1 << 20
"""How much to ask for at a time, when all is wanted."""

ALL_BYTES = 1 << 63

_GATHER_BYTES = 64 << 10
_WATCH_SECONDS = 60.0
_EPOCH = datetime.fromtimestamp(0, UTC)


@dataclass(frozen=True, slots=True)
class Written:
    """An object that is saved. A replay of its write gives an equal one."""

    version: int
    """Rises with every write to the name."""
    size: int
    checksum: int
    """The CRC-64/NVME of its bytes."""
    modified: datetime


@dataclass(frozen=True, slots=True)
class ObjectInfo(Written):
    """One version of an object. In a list, the content type and attributes are empty."""

    content_type: str
    attributes: dict[str, str]


@dataclass(frozen=True, slots=True)
class Entry:
    """An object in a list or, if `info` is None, a prefix that several names share."""

    name: str
    info: ObjectInfo | None


@dataclass(frozen=True, slots=True)
class Change:
    """One commit that changed a name."""

    name: str
    kind: ChangeKind
    version: int
    """The version that was written, or that was removed."""
    size: int
    modified: datetime
    cursor: str
    """Where a later watch goes on, after this change."""


@dataclass(frozen=True, slots=True)
class Part:
    """A part of an upload that is saved."""

    number: int
    size: int
    checksum: int
    modified: datetime


@dataclass(frozen=True, slots=True)
class UploadInfo:
    """An upload in parts that has not ended."""

    name: str
    id: str
    begun: datetime


class BaseWatch:
    """A place in a feed, and the changes that have been fetched but not yet handed over."""

    cursor: str
    """Where a later watch goes on, after all the changes that this one has handed over."""

    def __init__(self, pool: _native.Client, at: tuple[str, str], after: str, first: RawChanges):
        self._pool, self._at, self.cursor = pool, at, after
        self._keep(first)

    def _request(self) -> "_native.Call[RawChanges]":
        return self._pool.changes(self._at, self.cursor, _WATCH_SECONDS)

    def _keep(self, page: RawChanges) -> None:
        changes, self._page_cursor = page
        self._unread = deque(
            Change(name, kind, version, size, _EPOCH + timedelta(milliseconds=ms), cursor)
            for name, kind, version, size, ms, cursor in changes
        )
        if not changes:
            self.cursor = self._page_cursor

    def _take(self) -> Change:
        change = self._unread.popleft()
        self.cursor = change.cursor if self._unread else self._page_cursor
        return change


def date(unix_ms: int) -> datetime:
    return _EPOCH + timedelta(milliseconds=unix_ms)


def written(raw: RawWritten) -> Written:
    return Written(*raw[:3], _EPOCH + timedelta(milliseconds=raw[3]))


def object_info(raw: RawInfo) -> ObjectInfo:
    return ObjectInfo(*raw[:3], _EPOCH + timedelta(milliseconds=raw[3]), *raw[4:])


def part(number: int, saved: Written) -> Part:
    return Part(number, saved.size, saved.checksum, saved.modified)


def uploads(page: list[tuple[str, str, int]]) -> Iterator[UploadInfo]:
    return (UploadInfo(name, it, date(ms)) for name, it, ms in page)


def entries(page: list[tuple[str, RawInfo | None]]) -> Iterator[Entry]:
    return (Entry(name, object_info(raw) if raw else None) for name, raw in page)


class WriteOptions(TypedDict, total=False):
    """The keywords that every write of an object takes."""

    idempotency_key: str | None
    """The write takes effect at most once, however often it is sent with this key."""
    if_absent: bool
    """Only if there is no such object."""
    if_version: int | None
    """Only if the object has this version."""
    content_type: str | None
    attributes: Mapping[str, str] | None


@dataclass(slots=True)
class Options:
    """`WriteOptions`, checked."""

    idempotency_key: str | None = None
    if_absent: bool = False
    if_version: int | None = None
    content_type: str | None = None
    attributes: Mapping[str, str] | None = None

    def __post_init__(self) -> None:
        if self.if_absent and self.if_version is not None:
            raise ValueError("if_absent and if_version cannot both hold")
        if self.attributes is not None:
            self.attributes = dict(self.attributes)

    @property
    def age(self) -> float:
        """For how many seconds the call has been running already."""
        return self.idempotency_key.age() if isinstance(self.idempotency_key, BegunKey) else 0.0


class BegunKey(str):
    """The key of a call that begins now, and may wait for other things before it writes (O-74)."""

    def __init__(self, _key: str) -> None:
        self._began = time.monotonic(), time.time()

    def age(self) -> float:
        # The monotonic clock stops while a machine sleeps.
        return max(time.monotonic() - self._began[0], time.time() - self._began[1])


@dataclass(slots=True)
class Settings:
    config: StrPath | None
    profile: str | None
    label: str | None
    connections: int | None
    memory: int | str | None
    timeout: float | str | None


class BaseClient:
    def __init__(
        self,
        config: StrPath | None = None,
        *,
        profile: str | None = None,
        label: str | None = None,
        connections: int | None = None,
        memory: int | str | None = None,
        timeout: float | str | None = None,
    ) -> None:
        """Starts to connect, in the background, to the cluster of a client.toml or a profile.

        With neither, it tries KEELHAUL_CONFIG, KEELHAUL_PROFILE and the profile "default". The
        other arguments take the place of the file's: `memory` is the bytes to hold for all
        streams together, and `timeout` the seconds that an operation may go without progress.
        Both can be written as in the file, too: "512MiB", "1m30s".
        """
        self._pool = _native.Client(Settings(config, profile, label, connections, memory, timeout))

    def close(self) -> None:
        """Closes the connections, once the streams that are open have ended."""
        self._pool.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def whole(fetched: bytes | _native.Download) -> bytes:
    """Waits for the rest of what a `fetch` has begun."""
    if isinstance(fetched, bytes):
        return fetched
    with closing(fetched):
        return fetched.read_fully(ALL_BYTES).wait()


def frozen(data: Buffer) -> bytes:
    """Bytes that other threads can read with no GIL: `data` itself, or a copy if it may change."""
    if isinstance(data, PickleBuffer):  # A pickle has its bytes in the order of memory.
        data = data.raw()
    return data if isinstance(data, bytes) else memoryview(data).tobytes()


class Gatherer:
    """Joins small writes, since each piece that is sent wakes another thread. A `live` one holds none."""

    def __init__(self, live: bool = False) -> None:
        self._held, self._least = io.BytesIO(), 0 if live else _GATHER_BYTES

    def add(self, data: bytes) -> bytes:
        """Returns what to send now, which may be nothing."""
        if len(data) >= self._least and not self._held.tell():
            return data
        self._held.write(data)
        return self.take() if self._held.tell() >= _GATHER_BYTES else b""

    def take(self) -> bytes:
        held, self._held = self._held, io.BytesIO()
        return held.getvalue()


@dataclass(frozen=True)
class Staged:
    """A file, `part`, that is written beside `path` until it is whole."""

    part: Path
    path: Path

    def commit(self) -> None:
        """Puts it in place, durably. This waits for the disk."""
        with self.part.open("r+b") as file:
            if self.path.exists():
                old = self.path.stat()
                # Only root can give a file away, but its owner may choose among their own groups.
                for owner in [(-1, old.st_gid), (old.st_uid, -1)]:
                    with suppress(OSError):
                        os.fchown(file.fileno(), *owner)
                # Not setuid or setgid: the new file may have another owner.
                self.part.chmod(old.st_mode & 0o777)
            # Or a power cut could leave an empty or partial file where a whole one was.
            os.fsync(file.fileno())
        self.part.replace(self.path)
        _sync_folder(self.path.parent)


@contextmanager
def staged(path: StrPath) -> Iterator[Staged]:
    """An empty file that is to replace `path`. It is removed unless the block commits it."""
    path = Path(path).resolve()
    if path.exists() and not path.is_file():
        raise ValueError(f"{path} is not a regular file")
    part = path.with_name(f".keelhaul-{secrets.token_hex(8)}.part")
    try:
        part.touch(0o600 if path.exists() else 0o666, exist_ok=False)
        yield Staged(part, path)
    finally:
        part.unlink(missing_ok=True)


def create_folder(path: StrPath) -> None:
    """Makes a folder and any that are missing above it, durably."""
    folder = Path(path).absolute()
    missing = [it for it in (folder, *folder.parents) if not it.exists()]
    folder.mkdir(parents=True, exist_ok=True)
    for made in missing:
        _sync_folder(made.parent)


def _sync_folder(path: Path) -> None:
    try:
        folder = os.open(path, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
    except OSError as error:
        # Some file systems cannot sync a folder, and a user may write in one that they cannot open.
        if error.errno not in (errno.EACCES, errno.EINVAL, errno.ENOTSUP):
            raise
