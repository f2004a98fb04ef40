"""Refuses the transfers in which fsspec would leave a source out, or give it another's place."""

import errno
import os
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from collections.abc import Set as AbstractSet
from contextlib import suppress
from fnmatch import fnmatchcase
from glob import escape, has_magic
from itertools import takewhile
from typing import Any

from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import common_prefix, stringify_path


class _FolderPath(str):
    """A path that has lost its last slash. fsspec strips a URL before it asks us to open that."""

    __slots__ = ()


def names_a_folder(path: Any) -> bool:
    return isinstance(path, _FolderPath) or stringify_path(path).endswith("/")


def marked_as(given: Any, stripped: Any) -> Any:
    return _FolderPath(stripped) if is_one(given) and names_a_folder(given) else stripped


def expect_no_folder(path: Any) -> None:
    if names_a_folder(path):
        raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), path)


def is_one(paths: object) -> bool:
    return isinstance(paths, str | os.PathLike)


def as_lists(sources: Any, dests: Any) -> tuple[Any, Any]:
    """fsspec pairs only two lists. Of anything else it sorts the sources, and not the destinations."""
    if is_one(dests):
        return sources if is_one(sources) else list(sources), dests
    if any(isinstance(it, AbstractSet) and not hasattr(it, "mapping") for it in (sources, dests)):
        raise ValueError("a set has no order in which to pair sources with destinations")
    return [sources] if is_one(sources) else list(sources), list(dests)


def taken_for_a_pattern(name: str) -> ValueError:
    return ValueError(f"{name} exists, but would be taken for a pattern: write {escape(name)}")


async def expect_own_places(
    sources: Any,
    dest: Any,
    expand: Callable[[str], Awaitable[list[str]]],
    is_file: Callable[[str], Awaitable[bool]],
    maxdepth: int | None,
) -> None:
    """Fails if the base class would drop one of a list of `sources`, or write over its copy, or if it
    would misplace the files of one folder."""
    if is_one(sources):
        if maxdepth is not None and not has_magic(source := stringify_path(sources)):
            found = await expand(source)
            _expect_same_root(found, [it for it in found if await is_file(it)])
        return
    if isinstance(dest, list):
        pairs = list(zip(sources, dest, strict=True))
    else:
        # One by one, since together they are missing only if all are.
        found = [it for source in sources for it in await expand(source)]
        pairs = [(it, it.rstrip("/").rpartition("/")[2]) for it in found]
    counts = Counter(place for _, place in pairs)
    expect_apart([it for it in pairs if counts[it[1]] > 1 and await is_file(it[0])])


def _expect_same_root(tree: list[str], files: list[str]) -> None:
    """With a depth, fsspec takes what the files have in common for the folder, even a lone file."""
    if files and (root := common_prefix(files)) != common_prefix(tree):
        raise ValueError(f"with maxdepth, {root} would take its folder's place: name it instead")


def expect_apart(pairs: Iterable[tuple[str, str]]) -> None:
    """From a list of sources, fsspec takes every file of every tree straight into one folder."""
    sources: dict[str, str] = {}
    for source, dest in pairs:
        if (other := sources.setdefault(dest, source)) != source:
            raise ValueError(f"{other} and {source} would both become {dest}")


class LocalSearch(LocalFileSystem):  # type: ignore[misc]
    """Follows fsspec's own search for a local source, which passes over a folder that is unreadable,
    or is behind a link."""

    cachable = False

    def __init__(self, source: str):
        super().__init__()
        self._source: str = self._strip_protocol(source)
        self._entered: set[str] = set()
        self._links: set[str] = set()

    def expect_all_listed(self, recursive: bool, maxdepth: int | None) -> None:
        # The put itself reports a source that is missing.
        with suppress(FileNotFoundError):
            self.expand_path(self._source, recursive=recursive, maxdepth=maxdepth)
        for link in sorted(self._links - self._entered):
            with suppress(FileNotFoundError, NotADirectoryError):
                if os.listdir(link):
                    raise ValueError(f"{link} is a link to a folder, whose files would be left out")

    def walk(self, path: str, maxdepth: int | None = None, *arguments: Any, **options: Any) -> Any:
        """The base class calls this again for each folder, with the depth that is left."""
        if self._may_have_sources(path := self._strip_protocol(path)):
            self._entered.add(path)
            # As the base class lists it: a folder may give its names, and nothing else about them.
            with suppress(FileNotFoundError, NotADirectoryError):
                links = [it["name"] for it in self.ls(path, detail=True) if it["islink"]]
                self._links.update(filter(self._may_have_sources, links if maxdepth != 1 else []))
        return super().walk(path, maxdepth, *arguments, **options)

    def _may_have_sources(self, folder: str) -> bool:
        patterns = takewhile(lambda it: "**" not in it, self._source.split("/"))
        pairs = zip(folder.rstrip("/").split("/"), patterns, strict=False)
        return all(fnmatchcase(name, pattern) for name, pattern in pairs)
