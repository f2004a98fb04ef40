"""A transaction belongs to the job that began it. fsspec's own is a field of a shared instance."""

import os
import threading
from contextvars import ContextVar
from typing import Any
from weakref import WeakValueDictionary

from fsspec import asyn, transaction

from ._fsspec_job import is_native_thread
from .errors import _from_kind

_begun: ContextVar[tuple["Transaction", ...]] = ContextVar("keelhaul_transactions", default=())
"""Those of this thread or task, or of the one that started it. Some may have ended."""

_open: set["Transaction"] = set()

closed_in_blocks: WeakValueDictionary[tuple[str, str], Any] = WeakValueDictionary()
"""By name, files that a wrapper has closed, and whose `with` blocks may have yet to save them."""

os.register_at_fork(after_in_child=_open.clear)


class Transaction(transaction.Transaction):  # type: ignore[misc]
    def __init__(self, fs: "Transactional"):
        super().__init__(fs)
        self.thread: threading.Thread | None = None
        self.looked_at: set[tuple[str, str]] = set()

    def start(self) -> None:
        if _own(self.fs):
            raise RuntimeError("this job is in a transaction already")
        self.thread = threading.current_thread()
        _open.add(self)
        _begun.set((*(it for it in _begun.get() if it in _open), self))

    def complete(self, commit: bool = True) -> None:
        if self.thread is None:
            raise RuntimeError("this job has begun no transaction")
        _open.discard(self)
        files = list(self.files)
        self.files.clear()
        try:
            if commit:
                for file in files:
                    file._raise_failure()
                _commit_all(files)
        finally:
            for file in files:
                file.discard()

    def has_looked_for(self, bucket: str, name: str) -> bool:
        """DuckDB looks for its target on its caller's thread. It then writes that, `tmp_` beside it,
        or files beneath it."""
        folder, slash, last = name.rpartition("/")
        targets = [name, folder + slash + last.removeprefix("tmp_"), ""]
        targets += [name[:at] for at, letter in enumerate(name) if letter == "/"]
        return any((bucket, it) in self.looked_at for it in targets)


def _commit_all(files: list[Any]) -> None:
    for count, file in enumerate(files):
        try:
            file.commit()
        except OSError as error:
            if not count:
                raise
            reason = (
                f"the transaction has saved its first {count} files, and has then failed: {error}"
            )
            raise _from_kind("OutcomeUnknown", reason, "/".join(files[0].at), False) from error


class Transactional:
    """Takes the place of the fields in which a file system keeps its transaction."""

    @property
    def transaction(self) -> Transaction:
        return next(iter(_own(self)), None) or Transaction(self)

    @property
    def _intrans(self) -> bool:
        return bool(_own(self))

    @_intrans.setter
    def _intrans(self, _: bool) -> None:
        pass

    def start_transaction(self) -> Transaction:
        begun = Transaction(self)
        begun.start()
        return begun

    def end_transaction(self) -> None:
        self.transaction.complete()


def _own(fs: object) -> list[Transaction]:
    return [it for it in _begun.get() if it in _open and it.fs is fs]


def _of_any_job(fs: object) -> list[Transaction]:
    """What a thread that runs no job of its own may be working for."""
    found = [it for it in _open.copy() if it.fs is fs]
    return found if found and is_native_thread() else []


def note_look(fs: object, at: tuple[str, str]) -> None:
    for it in _own(fs):
        it.looked_at.add(at)


def for_native_thread(fs: Any, at: tuple[str, str]) -> Transaction | None:
    """The transaction of the job for which a thread of DuckDB's or Arrow's opens a file."""
    if not (candidates := _of_any_job(fs)):
        return None
    jobs = {it for it in threading.enumerate() if not isinstance(it, threading._DummyThread)}
    jobs.discard(asyn.iothread[0])
    found = [it for it in candidates if it.has_looked_for(*at)]
    is_shared = any(it is fs for it in list(type(fs)._cache.values()))
    found = found or [it for it in candidates if jobs == {it.thread} or not is_shared]
    if len(found) != 1:
        raise RuntimeError(
            "native code does not tell which thread's transaction it writes for: give the job that "
            "has the transaction its own file system, with skip_instance_cache=True"
        )
    return found[0]


def expect_none_on_other_threads(fs: object) -> None:
    """Nothing tells a pool that works for a transaction from a thread that has its own job."""
    if any(it.fs is fs and it.thread is not threading.current_thread() for it in _open.copy()):
        raise RuntimeError(
            "another thread is in a transaction. To join it, run in its contextvars.copy_context(). "
            "To keep apart, give it a file system of its own, with skip_instance_cache=True"
        )


def expect_no_block_waits(at: tuple[str, str]) -> None:
    closed = closed_in_blocks.get(at)
    if closed is not None and not closed._has_ended:
        raise RuntimeError(f"{'/'.join(at)} is written only when its file's `with` block ends")


def expect_not_deferred(fs: object, at: tuple[str, str]) -> None:
    """A call that acts at once would come before a write that was made earlier."""
    expect_no_block_waits(at)
    for file in (file for it in _own(fs) or _of_any_job(fs) for file in list(it.files)):
        if getattr(file, "at", None) == at:
            raise RuntimeError(f"{'/'.join(at)} is written only when this transaction ends")


def in_doubt(fs: object, at: tuple[str, str]) -> list[tuple[Transaction, Any]]:
    """What DuckDB has closed there for this job, and may yet remove or move."""
    return [
        (it, file)
        for it in _own(fs) or _of_any_job(fs)
        for file in list(it.files)
        if getattr(file, "in_doubt_at", None) == at
    ]
