"""Judges the calls of `owners.py` by an exact model of one bucket, from docs/spec/requests.md."""

import collections
import dataclasses
from typing import Any

from content import digest

Line = dict[str, Any]


class Diverged(Exception):
    """After a wrong answer, the model no longer knows what the bucket has."""


@dataclasses.dataclass
class Version:
    content: int = 0
    size: int = 0
    marks: frozenset[str] = frozenset()
    is_marker: bool = False
    is_kept: bool = False  # It was written while the bucket kept versions.
    numbers: tuple[int, ...] = ()  # The first is its id, and the last its `version`.

    def describe(self) -> Line:
        numbers = {"id": self.numbers[0], "version": self.numbers[-1]}
        return {**numbers, "size": self.size, "marks": sorted(self.marks)}


class Ledger:
    def __init__(self, check: Any) -> None:
        self.check, self.setting = check, "plain"
        self.names: dict[str, list[Version]] = collections.defaultdict(list)  # The oldest first.
        self.highest: collections.Counter[str] = collections.Counter()
        self.unread: dict[str, list[Any]] = collections.defaultdict(list)  # Of its feed.
        self.line: Line = {}

    def judge(self, lines: list[Line]) -> None:
        for line in lines:
            self.line, name = line, line.get("name", "")
            before = self.version_of(name)
            try:
                getattr(self, f"on_{line['op']}")(name, line.get("got"))
            except Diverged:
                return
            if (after := self.version_of(name)) != before:
                self.unread[name].append([not after, after or before])

    def expect(self, promises: list[int], found: Any, right: Any) -> None:
        what = f"a sole owner's {self.line['op']} got a wrong answer"
        self.check(promises, found == right, lambda: f"{what}: {found} for {right}", self.line)
        if found != right:
            raise Diverged

    def ends_with(self, promises: list[int], code: str) -> bool:
        self.expect(promises, self.line["code"], code)
        return code == "OK"

    def find(self, name: str, number: int | None) -> Version | None:
        found = (it for it in reversed(self.names[name]) if not number or number in it.numbers)
        return next(found, None)

    def select(self, name: str, number: int | None = None) -> tuple[str, Version | None]:
        if (it := self.find(name, number)) and not it.is_marker:
            return "OK", it
        return "VersionGone" if number and not it else "NotFound", None

    def version_of(self, name: str) -> int | None:
        return it.numbers[-1] if (it := self.select(name)[1]) else None

    def is_made(self, promises: list[int], name: str, code: str = "OK") -> bool:
        """Of a write that ends with `code` if its condition holds."""
        (kind, number), version = self.line.get("cond", (None, 0)), self.version_of(name)
        holds = {
            None: True,
            "absent": not version,
            "present": version,
            "version": version == number,
            "not_version": version != number,
            # Another name's delete may make it fail too.
            "absent_since": not version
            and number >= self.highest[name]
            and self.line["code"] != "ConditionFailed",
        }[kind]
        promises = promises + [48] * bool(kind) + [458] * (kind == "absent_since")
        promises += [217] * (self.setting == "locked")
        return self.ends_with(promises, code if holds else "ConditionFailed")

    def renumber(self, name: str, it: Version, number: int) -> None:
        self.expect([50, 206, 459], number > self.highest[name], True)
        it.numbers, self.highest[name] = (*it.numbers, number), number

    def keeps(self) -> bool:
        return self.setting in ("kept", "locked")

    def add(self, name: str, like: Version, number: int) -> Version:
        rows, new = self.names[name], dataclasses.replace(like, numbers=(), is_kept=self.keeps())
        if rows and not new.is_kept and not rows[-1].is_kept:
            rows.pop()
        rows.append(new)
        self.renumber(name, new, number)
        return new

    def on_put(self, name: str, got: Any) -> None:
        if self.is_made([1], name):
            content = self.line["content"]
            like = Version(content, self.line["size"], frozenset([str(content)]))
            self.expect([1, 46], got["size"], self.add(name, like, got["version"]).size)

    def on_delete(self, name: str, got: Any) -> None:
        if not self.is_made([57, 204], name):
            return
        old, (kind, since) = self.version_of(name), self.line.get("cond", (None, 0))
        marks = self.setting != "plain" and bool(old or self.line["marks"])
        self.expect([57, 201, 204], [got["removed"], bool(got["version"])], [old, marks])
        if marks:
            self.add(name, Version(is_marker=True), got["version"])
        elif old:
            self.names[name].pop()
        elif kind == "absent_since":  # It counts as a write, so that an earlier probe goes stale.
            self.renumber(name, self.find(name, None) or Version(), since + 1)

    def on_remove_version(self, name: str, got: Any) -> None:
        rows, it = self.names[name], self.find(name, self.line["number"])
        if it and not it.is_marker and self.setting == "locked":
            self.ends_with([155, 218], "Forbidden")
            return
        self.expect([151, 210], got, {"found": bool(it), "marker": bool(it and it.is_marker)})
        if it:
            was_latest = it is rows[-1]
            rows.remove(it)
            if was_latest and rows:
                self.renumber(name, rows[-1], it.numbers[-1] + 1)

    def on_set(self, name: str, got: Any) -> None:
        line, latest, old = self.line, self.find(name, None), self.select(name)[1]
        code, source = self.select(name, line.get("number"))
        if "if_latest" in line:
            if line["if_latest"] != (latest.numbers[-1] if latest else 0):
                code = "ConditionFailed"
            elif source and old and source is not old and not (old.is_kept or self.keeps()):
                code = "Invalid"  # O-137
        if not self.is_made([153, 231], name, code) or not source:
            return
        marks = frozenset([line["mark"]] if "mark" in line else [])
        marks |= frozenset() if line.get("clears") else source.marks
        if line.get("in_place"):
            source.marks = marks
            if source is old:
                self.renumber(name, source, got["version"])
            self.expect([232], got["id"], source.numbers[0])
        else:
            new = self.add(name, dataclasses.replace(source, marks=marks), got["version"])
            self.expect([154, 223, 229], got["size"], new.size)

    def on_copy(self, name: str, got: Any) -> None:
        source = self.select(self.line["source"], self.line.get("number"))[1]
        if not source and self.line["code"] == "NotFound":  # Whatever its condition.
            self.ends_with([58, 207], "NotFound")
        elif self.is_made([58, 233], name, "OK" if source else "NotFound") and source:
            self.expect([58, 233], got["size"], self.add(name, source, got["version"]).size)

    def on_replay(self, _: str, got: Any) -> None:
        self.expect([3, 4, 35, 38], [self.line["code"], got], self.line["first"])

    def on_get(self, name: str, got: Any) -> None:
        code, it = self.select(name, self.line.get("number"))
        promises = [150, 151, 206, 207, 214] if "number" in self.line else [1, 5, 6, 51, 205]
        if self.ends_with(promises, code) and it:
            self.expect(promises, got, it.describe() | {"sha": digest(it.content, 0, it.size)})

    def on_versions(self, _: str, got: Any) -> None:
        right = [
            it.describe()
            | {"marks": [], "name": name, "marker": it.is_marker, "latest": it is rows[-1]}
            for name, rows in sorted(self.names.items())
            for it in reversed(rows)
        ]
        self.expect([3, 32, 150, 152, 201, 203, 204, 208, 214, 232], got, right)

    def on_list(self, _: str, got: Any) -> None:
        right: dict[str, int | None] = {}
        for name in filter(self.version_of, sorted(self.names)):
            is_rolled_up = self.line["delimiter"] and "/" in name
            folder = name.split("/")[0] + "/"
            right |= {folder: None} if is_rolled_up else {name: self.version_of(name)}
        self.expect([56, 205, 457], got, [list(it) for it in right.items()])

    def on_probe(self, name: str, got: Any) -> None:
        self.ends_with([55, 458], "OK")
        is_recent = bool(got["version"]) or got["since"] >= self.highest[name]
        self.expect([55, 458], [got["version"], is_recent], [self.version_of(name), True])

    def on_feed(self, _: str, got: Any) -> None:
        self.ends_with([64, 65], "OK")
        right = [[name, *it] for name, changes in sorted(self.unread.items()) for it in changes]
        self.expect([64, 65, 215], sorted(got, key=lambda it: it[0]), right)
        self.unread.clear()

    def on_configure(self, *_: Any) -> None:
        unlocks = self.setting == "locked" != self.line["how"]
        if self.ends_with([156, 218] if unlocks else [63, 201], "Forbidden" if unlocks else "OK"):
            self.setting = self.line["how"]

    def on_create_bucket(self, *_: Any) -> None:
        self.ends_with([62], "OK")

    def on_delete_bucket(self, *_: Any) -> None:
        if self.ends_with([62, 156, 211], "BucketNotEmpty" if any(self.names.values()) else "OK"):
            self.setting = "plain"
