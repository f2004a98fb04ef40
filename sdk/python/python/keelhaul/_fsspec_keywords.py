"""fsspec passes any keyword along, and drops what nobody takes. Here each is heeded or refused."""

from collections.abc import Iterable, Mapping
from typing import Any

from ._core import Options

WRITING = frozenset(Options.__slots__)
OURS = WRITING | {"version"}

_OF_ANY_FILE_SYSTEM = {"asynchronous", "loop", "batch_size", "skip_instance_cache", "fo"}
_OF_ANY_FILE_SYSTEM |= {"use_listings_cache", "listings_expiry_time", "max_paths"}

_TUNING = {"block_size", "blocksize", "chunksize", "batch_size", "max_concurrency", "buffering"}
_TUNING |= {"cache_type", "cache_options", "size", "callback", "refresh", "auto_mkdir"}
"""These change no result, or ask for what is always so."""

_REORDERED = {
    "rm": (2, ["maxdepth"]),
    "copy": (3, ["maxdepth", "on_error"]),
    "put": (4, ["maxdepth"]),
    "put_file": (2, ["callback", "mode"]),
}
"""How many parameters a blocking method has in its coroutine's order, and which come after those."""


def as_documented(method: str, given: tuple[Any, ...]) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """Names the arguments of a blocking call that its coroutine would take for others."""
    shared, names = _REORDERED.get(method, (len(given), []))
    if len(given) > shared + len(names):
        raise TypeError(f"{method}() takes at most {shared + len(names)} positional arguments")
    return given[:shared], dict(zip(names, given[shared:], strict=False))


def heed(options: Mapping[str, Any], *heeded: str) -> dict[str, Any]:
    """Those of `heeded` that are given. Fails if any other keyword would be ignored."""
    given = _given(options)
    _refuse(given.keys() - _TUNING - set(heeded), "here")
    return {name: given[name] for name in heeded if name in given}


def writing(options: Mapping[str, Any], mode: str) -> dict[str, Any]:
    if mode not in ("overwrite", "create"):
        raise ValueError(f"an object cannot be written with the mode {mode!r}")
    return heed(options, *WRITING) | ({"if_absent": True} if mode == "create" else {})


def refuse_ours(options: Mapping[str, Any], *heeded: str) -> None:
    """For a call that fsspec's own methods give their own keywords to."""
    _refuse((_given(options).keys() & OURS) - set(heeded), "here")


def expect_storage_options(options: Mapping[str, Any], *heeded: str) -> None:
    """`fsspec.open` gives all its other keywords to a file system, and none to the file."""
    ignored = _given(options).keys() - _OF_ANY_FILE_SYSTEM - _TUNING - set(heeded)
    _refuse(ignored & OURS, "as a storage option: give it to the file system's open()")
    _refuse(ignored, "by this file system. Behind a layer, Keelhaul's options go in kh={...}")


def _given(options: Mapping[str, Any]) -> dict[str, Any]:
    return {name: it for name, it in options.items() if it is not None and it is not False}


def _refuse(ignored: Iterable[str], where: str) -> None:
    if names := " and ".join(sorted(ignored)):
        raise ValueError(f"{names} cannot be honoured {where}")
