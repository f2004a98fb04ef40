"""The Python client for Keelhaul object storage: `Client`, and `AsyncClient` for asyncio."""

from ._async import AsyncClient, AsyncWatch
from ._async_files import AsyncReader, AsyncWriter
from ._core import Change, Entry, ObjectInfo, Part, UploadInfo, WriteOptions, Written
from ._files import Reader, Writer
from ._follow import AsyncFollower, Follower
from ._parts import AsyncUpload, Upload
from ._sync import Client, Watch
from ._usage import Usage
from ._versions import BucketSettings, Undone, UndoSummary, Version
from .errors import (
    AlreadyExists,
    BadRange,
    ConditionFailed,
    CursorExpired,
    Error,
    KeyReused,
    NotFound,
    OutcomeUnknown,
    PermissionDenied,
    QuotaExceeded,
    TimedOut,
    Unavailable,
    UploadAborted,
)

__all__ = [
    "AlreadyExists",
    "AsyncClient",
    "AsyncFollower",
    "AsyncReader",
    "AsyncUpload",
    "AsyncWatch",
    "AsyncWriter",
    "BadRange",
    "BucketSettings",
    "Change",
    "Client",
    "ConditionFailed",
    "CursorExpired",
    "Entry",
    "Error",
    "Follower",
    "KeyReused",
    "NotFound",
    "ObjectInfo",
    "OutcomeUnknown",
    "Part",
    "PermissionDenied",
    "QuotaExceeded",
    "Reader",
    "TimedOut",
    "Unavailable",
    "UndoSummary",
    "Undone",
    "Upload",
    "UploadAborted",
    "UploadInfo",
    "Usage",
    "Version",
    "Watch",
    "WriteOptions",
    "Writer",
    "Written",
]
