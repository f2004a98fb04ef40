"""The Python client for Keelhaul object storage: `Client`, and `AsyncClient` for asyncio."""

from ._async import AsyncClient, AsyncReader, AsyncWriter
from ._core import Entry, ObjectInfo, WriteOptions, Written
from ._files import Reader, Writer
from ._sync import Client
from .errors import (
    AlreadyExists,
    BadRange,
    ConditionFailed,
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
    "AsyncWriter",
    "BadRange",
    "Client",
    "ConditionFailed",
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
    "WriteOptions",
    "Writer",
    "Written",
]
