"""What can go wrong. Where Python has an exception for it, ours is one of those too."""

import errno


class Error(OSError):
    """An operation failed, after whatever retries could help.

    A write that raises this had no effect and never will, unless it is an `OutcomeUnknown`.
    """

    kind: str = ""
    """The exact cause, as docs/spec/requests.md names it: "BucketNotEmpty", say."""


class NotFound(Error, FileNotFoundError):
    """There is no such object, version, upload or bucket."""


class ConditionFailed(Error):
    """The object was not as `if_version` or `if_absent` required."""


class AlreadyExists(ConditionFailed, FileExistsError):
    """The bucket exists, or the object does and `if_absent` was given."""


class KeyReused(Error):
    """The idempotency key has been used for a different write."""


class BadRange(Error):
    """The range has none of the object's bytes in it."""


class UploadAborted(Error):
    """The upload that was being followed has not been saved. Discard the bytes that it gave."""


class CursorExpired(Error):
    """The feed no longer has every change after the cursor. Watch afresh, and then list."""


class PermissionDenied(Error, PermissionError):
    """The token is not valid, or it or a bucket's lock does not allow this."""


class QuotaExceeded(Error):
    """The tenant or the bucket has reached its quota. Deletes still work."""


class TimedOut(Error, TimeoutError):
    """There was no progress for the client's timeout."""


class Unavailable(Error, ConnectionError):
    """The cluster cannot do this now. It may later."""


class OutcomeUnknown(Error):
    """The write may have taken effect, or may yet. Send it again with the same idempotency key.

    It is no `TimeoutError` or `ConnectionError`, so that a handler of those cannot take it for a
    write that failed.
    """


_KINDS: dict[str, tuple[type[Error], int]] = {
    "NotFound": (NotFound, errno.ENOENT),
    "BucketNotFound": (NotFound, errno.ENOENT),
    "VersionGone": (NotFound, errno.ESTALE),
    "UploadNotFound": (NotFound, errno.ENOENT),
    "UploadAborted": (UploadAborted, errno.ECANCELED),
    "NoFeed": (Error, errno.ENOTSUP),
    "CursorExpired": (CursorExpired, errno.ESTALE),
    "ConditionFailed": (ConditionFailed, errno.ECANCELED),
    "BucketExists": (AlreadyExists, errno.EEXIST),
    "BucketNotEmpty": (Error, errno.ENOTEMPTY),
    "KeyReused": (KeyReused, errno.EINVAL),
    "BadRange": (BadRange, errno.EINVAL),
    "Invalid": (Error, errno.EINVAL),
    "Unauthenticated": (PermissionDenied, errno.EACCES),
    "Forbidden": (PermissionDenied, errno.EACCES),
    "TimedOut": (TimedOut, errno.ETIMEDOUT),
    "Busy": (Unavailable, errno.EBUSY),
    "Draining": (Unavailable, errno.EHOSTDOWN),
    "Unavailable": (Unavailable, errno.EHOSTDOWN),
    "StorageFull": (Error, errno.ENOSPC),
    "QuotaExceeded": (QuotaExceeded, errno.EDQUOT),
    "OutcomeUnknown": (OutcomeUnknown, errno.EIO),
}


def _from_kind(kind: str, message: str, url: str, if_absent: bool) -> Error:
    """The native module makes its exceptions with this."""
    exception, number = _KINDS.get(kind, (Error, errno.EIO))
    if exception is ConditionFailed and if_absent:
        exception, number = AlreadyExists, errno.EEXIST
    error = exception(number, message, url)
    error.kind = "StorageFull" if exception is QuotaExceeded else kind
    return error
