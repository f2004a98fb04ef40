"""Kept versions, and the results of putting them back."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Literal, TypeAlias

from . import _core
from ._core import RawWritten, Written

Duration: TypeAlias = timedelta | float | str
"""A `timedelta`, a number of seconds, or text such as "1h30m"."""
Outcome: TypeAlias = Literal["restored", "unchanged", "written_meanwhile", "gone_meanwhile"]
RawVersion: TypeAlias = tuple[str, RawWritten, int | None, bool]
RawUndone: TypeAlias = tuple[str, int, int, Outcome]


@dataclass(frozen=True, slots=True)
class Version(Written):
    """A version in a list or, if `is_marker`, what a delete has left."""

    name: str
    replaced: datetime | None
    """When it stopped being the latest."""
    is_marker: bool

    @property
    def current(self) -> bool:
        return self.replaced is None


@dataclass(frozen=True, slots=True)
class BucketSettings:
    keep_old: timedelta | Literal["forever", "off"]
    locked: bool
    pending: "BucketSettings | None" = None
    """A change that is under way. It may hold for some names already."""


@dataclass(frozen=True, slots=True)
class Undone:
    """What an undo did to one name or, in a dry run, would do."""

    name: str
    version: int
    """The version that was wanted."""
    size: int
    outcome: Outcome


@dataclass(slots=True)
class UndoSummary:
    """How many names had each outcome."""

    restored: int = 0
    unchanged: int = 0
    written_meanwhile: int = 0
    gone_meanwhile: int = 0
    """The version expired, or was removed, while the undo ran."""


def as_text(time: Duration) -> str:
    if isinstance(time, bool):
        raise TypeError("a length of time cannot be True or False")
    seconds = time.total_seconds() if isinstance(time, timedelta) else time
    return seconds if isinstance(seconds, str) else f"{seconds:.3f}s"


def moment(version: int | None, since: Duration | datetime | None) -> tuple[str, str]:
    """Where an undo goes back to, for the native module."""
    if version is not None and since is None:
        return "version", str(version)
    if version is not None or since is None:
        raise ValueError("an undo takes either `version` or `since`")
    if not isinstance(since, datetime):
        return "ago", as_text(since)
    if since.utcoffset() is None:
        raise ValueError("`since` needs a time zone")
    return "time", str((since - _core.date(0)) // timedelta(milliseconds=1))


def versions(page: list[RawVersion], markers: bool) -> Iterator[Version]:
    for name, (version, size, checksum, ms), replaced_ms, is_marker in page:
        if markers or not is_marker:
            replaced = None if replaced_ms is None else _core.date(replaced_ms)
            yield Version(version, size, checksum, _core.date(ms), name, replaced, is_marker)


def settings(
    keep_ms: int | None, locked: bool, pending: tuple[int | None, bool] | None = None
) -> BucketSettings:
    change = None if pending is None else settings(*pending)
    if keep_ms is None:
        return BucketSettings("forever", locked, change)
    return BucketSettings(timedelta(milliseconds=keep_ms) or "off", locked, change)


def report(
    steps: list[RawUndone], summary: UndoSummary, progress: Callable[[Undone], object] | None
) -> None:
    for name, version, size, outcome in steps:
        setattr(summary, outcome, getattr(summary, outcome) + 1)
        if progress is not None:
            progress(Undone(name, version, size, outcome))
