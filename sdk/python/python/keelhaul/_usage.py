"""What a tenant's buckets hold, and their quotas."""

from dataclasses import dataclass

RawFigures = tuple[int, int, int | None, int | None, int, int, int, int]
RawUsage = tuple[RawFigures, bool, list[tuple[str, RawFigures]]]


@dataclass(frozen=True, slots=True)
class Usage:
    """Of a tenant or a bucket. `bytes` and `objects` include what is old or unfinished."""

    bytes: int
    objects: int
    quota_bytes: int | None
    quota_objects: int | None
    old_bytes: int
    old_versions: int
    unfinished_bytes: int
    unfinished_uploads: int
    counting: bool
    """An upgraded cluster is still counting what it held, so the figures are too low."""
    buckets: dict[str, "Usage"]
    """Those of a tenant's that the token can see. Its figures are the sum of these."""


def usage_from(raw: RawUsage) -> Usage:
    total, counting, buckets = raw
    return Usage(*total, counting, {name: Usage(*own, counting, {}) for name, own in buckets})
