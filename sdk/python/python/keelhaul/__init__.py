"""The Python client for Keelhaul object storage: `Client`, and `AsyncClient` for asyncio."""

from ._async import AsyncClient, AsyncReader, AsyncWatch, AsyncWriter
from ._core import Change, Entry, ObjectInfo, WriteOptions, Written
from ._files import Reader, Writer
from ._sync import Client, Watch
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
    TimedOut,
    Unavailable,
)

__all__ = [
    "AlreadyExists",
    "AsyncClient",
    "AsyncReader",
    "AsyncWatch",
    "AsyncWriter",
    "BadRange",
    "Change",
    "Client",
    "ConditionFailed",
    "CursorExpired",
    "Entry",
    "Error",
    "KeyReused",
    "NotFound",
    "ObjectInfo",
    "OutcomeUnknown",
    "PermissionDenied",
    "Reader",
    "TimedOut",
    "Unavailable",
    "Watch",
    "WriteOptions",
    "Writer",
    "Written",
]
