"""Judges the life of one name in a bucket that keeps versions, as `versions.py` recorded it."""

import math
from collections.abc import Callable
from typing import Any

from content import digest
from versions import BUCKETS, RESULTS

Line = dict[str, Any]


class Life:
    def __init__(self, lines: list[Line], check: Callable[..., None]) -> None:
        self.lines, self.check = lines, check
        self.keep_s, self.is_locked = BUCKETS[lines[0]["kind"]]
        self.made = sorted((it for it in lines if "made" in it), key=lambda it: it["made"])
        self.removals = [it for it in lines if it["op"] == "remove"]
        # A write with no result may have made a version that nobody was told of.
        self.doubts = [it for it in lines if it["op"] != "look" and it["code"] not in RESULTS]
        self.contents: dict[int, Line] = {}

    def judge(self) -> None:
        for before, line in zip([0, *(it["made"] for it in self.made)], self.made):
            self.judge_write(before, line)
        for line in self.removals:
            if self.is_locked and line["source"] in self.contents:
                is_early = line["code"] == "OK" and line["end"] < self.due(line["source"])
                self.check([155], not is_early, "a locked version was removed", line)
        for line in self.lines:
            if line["op"] == "look":
                self.judge_look(line)

    def judge_write(self, before: int, line: Line) -> None:
        op, made, mark = line["op"], line["made"], str(line["number"])
        is_late = any(it["made"] > made and it["end"] < line["start"] for it in self.made)
        self.check([50], made > before and not is_late, "a kept version is out of order", line)
        if op == "put":
            sha = digest(line["number"], 0, line["size"])
            self.contents[made] = {"size": line["size"], "sha": sha, "marks": [mark]}
        elif op == "undo":
            self.check([154], before <= line["latest"], "an undo replaced a later write", line)
            if source := self.contents.get(line["source"]):
                self.contents[made] = source
        elif op == "set" and not self.doubts:
            self.check([153], before in self.contents, "a set brought a deleted name back", line)
            if source := self.contents.get(before):
                self.contents[made] = source | {"marks": sorted([*source["marks"], mark])}

    def due(self, version: int) -> float:
        """It cannot have been replaced before a later write began."""
        later = [it for it in self.made if it["made"] > version][:1] + self.doubts
        return float(min((it["start"] for it in later), default=math.inf) + self.keep_s)

    def may_be_gone(self, version: int, at: float) -> bool:
        return at >= self.due(version) or any(
            it["source"] == version and it["start"] < at and it["code"] != "Forbidden"
            for it in self.removals
        )

    def judge_look(self, look: Line) -> None:
        def check(promises: list[int], holds: bool, what: str) -> None:
            self.check(promises, holds, f"{what} of {look['name']} in {look['kind']}", look)

        if look["is_final"]:
            check([84, 150], look["code"] == "OK", "versions cannot be read back: those")
        if "entries" not in look:
            return
        ids, kept = [it["id"] for it in look["entries"]], [150] + [155] * self.is_locked
        check([152], ids == sorted(set(ids), reverse=True), f"a list is out of order: {ids}")
        ops = {it["made"]: it["op"] for it in self.made}
        for line in self.made:
            is_old_marker = line["op"] == "delete" and look["end"] > line["start"] + self.keep_s
            may_lack = is_old_marker or self.may_be_gone(line["made"], look["end"])
            check(kept, line["made"] in ids or may_lack, f"a version is not listed: {line['made']}")
        for line in (it for it in self.removals if it["code"] == "OK"):
            check([151], line["source"] not in ids, f"a removed version is back: {line['source']}")
        if not self.doubts:
            check([3, 152], set(ids) <= set(ops), f"a version that no write made: among {ids}")
            latest = [it["id"] for it in look["entries"] if it["latest"]]
            check([152], latest == ids[:1], f"the latest is not the newest: {latest} in {ids}")
        for entry in (it for it in look["entries"] if it.get("code")):
            version, code = entry["id"], entry["code"]
            is_there = code == "OK" or self.may_be_gone(version, look["end"])
            check(kept, is_there, f"a listed version gave {code}: {version}")
            if code == "OK" and (content := self.contents.get(version)):
                check(
                    [6, {"put": 150, "set": 153, "undo": 154}[ops[version]]],
                    (content | {"id": version}).items() <= entry["got"].items(),
                    f"a version made by {ops[version]} has wrong bytes or metadata: {version}",
                )
