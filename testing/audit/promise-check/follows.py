"""Judges the live uploads of one name and their follows, as `live.py` recorded them."""

import math
from typing import Any

from content import digest

Line = dict[str, Any]
WAIT_S = 8  # How long each follower asks to wait.
# After the end of all uploads. The rig's `abandon_after` and `grace` are within it too.
ENDED_WITHIN_S = 60


class Follows:
    def __init__(self, lines: list[Line], judge: Any) -> None:
        self.lines, self.check, self.is_unpromised = lines, judge.check, judge.is_unpromised
        self.uploads = [it for it in lines if it["op"] == "upload"]
        self.saved = [it for it in self.uploads if it["code"] == "OK"]

    def judge(self) -> None:
        for line in self.lines:
            getattr(self, f"judge_{line['op']}")(line)

    def has_met_worse(self, *lines: Line) -> bool:
        """Worse than one node's loss. A request by HTTP also ends with its own front."""
        span = {"start": min(it["start"] for it in lines), "end": max(it["end"] for it in lines)}
        fronts = [via for it in lines if it["by"] == "http" for via in it.get("vias", [])]
        fronts += [front for it in lines for front in it.get("fronts", [])]
        return any(self.is_unpromised(span, it) for it in [None, *fronts])

    def is_overtaken(self, line: Line) -> bool:
        """A front refuses a PUT that ends after a later one through the same URL has been saved."""
        return line["code"] == "409" and any(
            it["by"] == "http" and it["vias"] == line["vias"] and it["end"] > line["start"]
            for it in self.committed_by(line["end"])
        )

    def committed_by(self, at: float) -> list[Line]:
        """The uploads that may have been."""
        alive = (it for it in self.uploads if not it.get("is_dead"))
        return [it for it in alive if it.get("marked", math.inf) < at]

    def judge_upload(self, line: Line) -> None:
        what = f"a live upload by {line['by']}"
        if line.get("fate") in ("cancelled", "killed"):
            promise = 176 if line["by"] == "exec" else 44
            self.check([promise], line["code"] != "OK", f"{what} failed, and was saved", line)
        elif line["by"] not in ("plain", "native") and not self.has_met_worse(line):
            has_result = line["code"] in ("OK", "ConditionFailed") or self.is_overtaken(line)
            self.check([85], has_result, f"{what} failed: {line.get('why')}", line)
        is_sound = line["code"] not in ("WrongPrefix", "Invalid", "ChecksumMismatch", "Internal")
        self.check([47], is_sound, f"{what} got {line['code']}: {line.get('why')}", line)

    def judge_head(self, line: Line) -> None:
        if line["code"] == "OK":
            sizes = [it["size"] for it in self.committed_by(line["end"])]
            self.check([2, 171], line["size"] in sizes, "a head saw an upload with no commit", line)
        self.judge_freshness(line, "a head")

    def judge_freshness(self, line: Line, what: str) -> None:
        """A follow that has ended well is as good a witness of a commit as its writer is."""
        for it in self.lines * (line["code"] in ("OK", "NotFound")):
            if it.get("code") == "OK" and it["end"] < line["start"]:
                is_older = line.get("version", math.inf) < it.get("version", 0)
                self.check(
                    [5, 170] if "follow" in (it["op"], line["op"]) else [5],
                    line["code"] == "OK" and not is_older,
                    f"{what} is behind an earlier {it['op']}: that of line {it['line']}",
                    line,
                )

    def judge_flush(self, line: Line) -> None:
        if line["waited_for"] and not self.has_met_worse(line, *self.uploads):
            self.check(
                [172] + [174] * line["is_beside_a_stall"],
                not line["behind"],
                f"a flush by {line['by']} did not arrive: {line['behind']} of {line['at']}",
                line,
            )

    def judge_follow(self, line: Line) -> None:
        what, code, end = f"a follow by {line['by']}", line["code"], line["offset"] + line["bytes"]
        sources = [
            it
            for it in self.uploads
            if not line["bytes"]
            or end <= it["size"]
            and line["sha"] == digest(it["content"], line["offset"], line["bytes"])
        ]
        is_sound = sources and code not in ("BadBlock", "Violation", "Internal", "Invalid")
        self.check([6, 169], is_sound, f"{what} gave bytes of no one upload: {code}", line)
        self.judge_freshness(line, what)
        is_http = line["by"] == "http"  # It has no empty range, and can only cut an answer short.
        is_short = any(it["size"] < line["offset"] + is_http for it in self.uploads)
        if code == "OK":
            is_whole = any(
                it in sources and it["size"] == end and self.agree(it, line)
                for it in self.committed_by(line["end"])
            )
            self.check([170], is_whole, f"{what} ended well without the saved bytes", line)
            self.check([173], True, "")
        elif code == "BadRange" or is_http and is_short and (code, line["bytes"]) == ("Lost", 0):
            self.check([170], is_short, f"{what} was refused its range", line)
        elif code == "NotFound":
            has_waited = line["end"] - line["start"] >= WAIT_S
            self.check([66, 172], has_waited, f"{what} did not wait", line)
        elif sources:
            self.judge_failure(line, sources, what)

    @staticmethod
    def agree(upload: Line, follow: Line) -> bool:
        return len({it["version"] for it in (upload, follow) if "version" in it}) < 2

    def judge_failure(self, line: Line, sources: list[Line], what: str) -> None:
        has_met_worse = self.has_met_worse(line, *self.uploads)
        last = max(it["end"] for it in self.uploads)
        if not has_met_worse:
            is_prompt = line["end"] < last + ENDED_WITHIN_S
            self.check([177], is_prompt, f"{what} outlasted its upload: {line['code']}", line)
        # This is an answer about a live upload, so it must be true whatever the faults.
        is_denied = line["code"] == "UploadAborted"
        sources = [it for it in sources if not (is_denied and it["by"] == "plain")]
        # Of the calls that share a key, all get the result, and only one has its bytes saved.
        is_due = all(it in self.saved and not it.get("shares_key") for it in sources)
        if is_due and (is_denied or not has_met_worse):
            failure = f"{what} got {line['code']}, and its upload was saved"
            self.check([173], False, f"{failure}: {line.get('why')}", line)
