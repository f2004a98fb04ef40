"""Judges a record against promise-list.md. It shares nothing with keelhaul-check.

Versions give each name one order of states, which the answers, the reads and the feed all testify to. Position 2i is the
change into state i, and 2i + 1 is the time for which it lasts. A name is linearizable if every call can be given a
position that fits its answer, and that is not before the position of any call which had ended when it began. Taking
the earliest position each time finds such an order if there is one, so no search is needed.
"""

import bisect
import collections
import copy
import heapq
import itertools
import json
import math
import random
import re
from types import SimpleNamespace

from access import judge_log
from content import digest
from follows import Follows
from ledgers import Ledger
from lives import Life
from mirrors import judge_mirror

# No attempt of ours should ever get these, unless it was meant to fail.
WRONG_CODES = {
    "BadBlock": [6],
    "Violation": [81],
    "WrongPrefix": [47],
    "KeyReused": [37, 40],
    "KeyExpired": [41],
    "Invalid": [37],
    "BucketNotFound": [51],
    "404 NoSuchBucket": [51],
    "Internal": [92],
    "ChecksumMismatch": [37],
    "SizeMismatch": [37],
    "PartMismatch": [59],
    "PartialFile": [115],
    "Forbidden": [123],
    "CreditKept": [70],
    "404 NoSuchUpload": [107, 111],
}
LASTING = {"StorageFull", "UploadNotFound", "SourceChanged", "507 InsufficientStorage"}
ANSWERS = {"OK", "NotFound", "ConditionFailed", "BadRange"}
EXITS = {"NotFound": 3, "ConditionFailed": 4, "KeyReused": 4}
THROUGH = {"native": [], "s3": [105], "command": [115], "python": [119], "go": [119]}
LIBRARIES = ("command", "python", "go")
ABSENT = SimpleNamespace(version=None, size=None, content=None, crc=None, writer=None)


def holds(cond, state):
    kind, value = (cond or [None, None])[:2]
    return {
        None: True,
        "absent": state.version is None,
        "present": state.version is not None,
        "version": state.version == value,
        "not_version": state.version != value,
        "content": state.content == value,
    }[kind]


def selected(wanted, size):
    kind, a, b = wanted or ("all", 0, 0)
    return {
        "all": (0, size),
        "bounded": (a, min(b, size)),
        "from": (a, size),
        "suffix": (max(0, size - a), size),
    }[kind]


def shows(read, state):
    """Whether a read gave what it should have of this state."""
    if read["code"] == "NotFound" or state.version is None:
        return read["code"] == "NotFound" and state.version is None and not read.get("bytes")
    start, end = selected(read.get("range"), state.size)
    if read["code"] == "BadRange":
        return start >= end
    if any(read.get(it) not in (None, getattr(state, it)) for it in ("version", "size")):
        return False
    if None not in (read.get("crc"), state.crc) and read["crc"] != state.crc:
        return False
    if (
        "sha" not in read or state.content is None
    ):  # If nobody wrote the state, that has been reported.
        return True
    is_long_enough = (
        read["bytes"] == end - start or read["code"] != "OK" and read["bytes"] < end - start
    )
    return (
        is_long_enough
        and read.get("from", start) == start
        and read["sha"] == digest(state.content, start, read["bytes"])
    )


def place(calls, count, mirror=False):
    """Gives each call the earliest of `count` positions that it can have, or in a mirror the latest."""
    sign, ended, floor, cause = -1 if mirror else 1, [], count - 1 if mirror else 1, None
    first, last = ("end", "start") if mirror else ("start", "end")
    for number, call in enumerate(sorted(calls, key=lambda it: sign * getattr(it, first))):
        while ended and ended[0][0] < sign * getattr(call, first):
            _, _, at, other = heapq.heappop(ended)
            if sign * at > sign * floor:
                floor, cause = at, other
        at = next(filter(call.fits, range(floor, 0, -1) if mirror else range(floor, count)), None)
        yield call, at, cause
        if at is not None:
            heapq.heappush(ended, (sign * getattr(call, last), number, at, call))


class Judge:
    def __init__(self, lines):
        self.lines = collections.defaultdict(list)
        for number, line in enumerate(lines, 1):
            self.lines[line["t"]].append(line | {"line": number})
        self.checked, self.broken = collections.Counter(), collections.defaultdict(list)
        self.run, self.faults = self.lines["run"][0], self.lines["fault"]
        self.writes, self.looks, self.feeds = (collections.defaultdict(list) for _ in range(3))
        self.contents = {
            (it["size"], it["crc"]): it["content"] for it in self.lines["write"] if "crc" in it
        }
        self.judge_attempts()
        self.copies = collections.defaultdict(list)
        for write in (it for writes in self.writes.values() for it in writes):
            if write.op == "copy" and write.code in ("OK", "NotFound"):
                self.copies[write.source].append(write)
        self.judge_lists()
        if not self.run.get("is_apart"):  # Those faults bring their own load, which has no feed.
            self.judge_feeds()
        for name in sorted({*self.writes, *self.looks, *self.feeds}):
            self.judge_name(name)
        lives = sorted(self.lines["life"], key=lambda it: it["name"])
        for _, life in itertools.groupby(lives, lambda it: it["name"]):
            Life(list(life), self.check).judge()
        owned = sorted(self.lines["owner"], key=lambda it: it["bucket"])
        for _, calls in itertools.groupby(owned, lambda it: it["bucket"]):
            Ledger(self.check).judge(list(calls))
        broadcasts = sorted(self.lines["live"], key=lambda it: it["name"])
        for _, broadcast in itertools.groupby(broadcasts, lambda it: it["name"]):
            Follows(list(broadcast), self).judge()
        for line in self.lines["log"]:
            judge_log(line, self)
        for line in self.lines["mirror"]:
            judge_mirror(line, self.check)
        self.judge_hung_disks()
        self.judge_the_rest()

    def check(self, promises, is_kept, what, line=None):
        """`what` gives the kind of violation, and then after a colon its details. It may be a function."""
        self.checked.update(set(promises))
        if not is_kept:
            kind, _, details = (what() if callable(what) else what).partition(": ")
            if line:
                fault = next(
                    (it for it in reversed(self.faults) if it["start"] < line["end"]), None
                )
                details += f" (line {line['line']}" + (
                    f", after {fault['kind']} of {fault['nodes'][:4]})" if fault else ")"
                )
            self.broken[tuple(sorted(set(promises))), kind].append(details)

    def is_unpromised(self, line, node=None):
        """Whether more than one node was in trouble during a call, or the very one that it had to use.

        No promise says that such a call succeeds. A limit that the documents state is never a reason.
        """
        return (
            any(
                (not it["mild"] or node in it["nodes"])
                and it["start"] < line["end"]
                and line["start"] < it["end"] + 5
                for it in self.faults
            )
            or line["end"] > self.lines["stop"][0]["end"]
        )

    def judge_attempts(self):
        attempts = collections.defaultdict(list)
        for line in self.lines["write"]:
            attempts[line["id"]].append(line)
        for line in self.lines["write"] + self.lines["read"] + self.lines["list"]:
            if line["code"] in WRONG_CODES and not line.get("doomed"):
                self.check(
                    WRONG_CODES[line["code"]],
                    False,
                    f"an attempt got {line['code']}: {line.get('why')}",
                    line,
                )
            if "exit" in line:
                code = (
                    "NotFound" if line["code"] == "OK" else line["code"]
                )  # A delete that found nothing.
                is_right = (
                    line["exit"] == EXITS[code] if code in EXITS else line["exit"] not in (3, 4)
                )
                self.check(
                    [116],
                    is_right,
                    f"a command had the wrong exit code: {line['exit']} for {line.get('why')}",
                    line,
                )
        for line in self.lines["read"]:
            self.checked[81] += line["by"] == "native"
            if (
                line["code"] in ("NotFound", "BadRange", "VersionGone")
                or line.get("size") is not None
                or line.get("bytes")
            ):
                self.looks[line["name"]].append(line)
        for lines in attempts.values():
            self.judge_write(lines)

    def judge_write(self, lines):
        results = sorted(
            (it for it in lines if it["outcome"] == "result"), key=lambda it: it["end"]
        )
        live = [it for it in lines if it["outcome"] != "failed"]
        line = (results or live or lines)[0]
        write = SimpleNamespace(
            **dict.fromkeys(["cond", "size", "content", "source", "doomed"]) | line, lines=lines
        )
        # Its checkpoint has expired, which settles the attempts that are in doubt (O-14, O-167).
        has_expired = write.how == "live" and any(it["code"] == "UploadNotFound" for it in lines)
        write.first, write.is_dead = line, not live or has_expired
        write.code, write.result = line["code"] if results else None, line.get("result", {})
        write.start, write.end = (
            min(it["start"] for it in live or lines),
            line["end"] if results else math.inf,
        )
        write.crc = next((it["crc"] for it in lines if "crc" in it), None)
        is_s3, what = write.by == "s3", f"{write.by} {write.op} ({write.how})"
        self.writes[write.name].append(write)
        answer = lambda it: (it["code"], it.get("status"), it.get("result"))
        for other in results[1:]:
            promises = [4] + (
                [107 if write.how.startswith("parts") else 106]
                if is_s3
                else [36 if other["start"] < write.end else 35]
            )
            self.check(
                promises,
                answer(other) == answer(line),
                lambda other=other: (
                    f"a repeat of a {what} got another answer: {answer(line)} and then {answer(other)}"
                ),
                other,
            )
        for other in (it for it in lines if it["start"] > write.end and it["code"] in LASTING):
            self.check(
                [4, 34], False, f"a repeat of a {what} that has a result got {other['code']}", other
            )
        # A library speaks for the whole write, and not for one attempt at it (O-14).
        for other in (it for it in lines if it["start"] > write.end and write.by in LIBRARIES):
            self.check(
                [33, 34],
                other["outcome"] != "failed" or write.code != "OK",
                f"the resend of a saved {write.by} write was said to have had no effect: {other.get('why')}",
                other,
            )
        if write.doomed:
            self.check([write.doomed], write.code != "OK", f"a {what} succeeded", line)
        elif has_expired:
            self.check([32, 34], not results, f"a {what} got UploadNotFound and a result", line)
        elif write.keyed and any(it["outcome"] == "unknown" for it in lines):
            is_aborted = write.how == "parts-and-abort" and any(
                it["code"] == "UploadNotFound" for it in lines
            )
            self.check(
                [34],
                results or is_aborted,
                f"a {what} stayed in doubt: {[it['code'] for it in lines]}",
                line,
            )
        if write.op == "put" and "crc" in write.result:
            self.check(
                [1, 46],
                (write.result["size"], write.result["crc"]) == (write.size, write.crc),
                f"a {what} was answered with another body's size or checksum",
                line,
            )
        if write.code == "OK" and any(it["outcome"] == "failed" for it in lines):
            self.checked[37] += 1
        self.checked[47] += any(it.get("resumed_at") for it in lines)
        self.checked[40] += write.how == "other-identity"
        if aborted := lines[0].get("abort"):
            both_lost = aborted == lines[0]["code"] == "UploadNotFound"
            self.check(
                [60],
                (aborted, write.code) != ("OK", "OK") and not both_lost,
                "an abort and a completion agreed",
                line,
            )

    def judge_lists(self):
        names = sorted(self.writes)
        for line in (it for it in self.lines["list"] if it["code"] == "OK"):
            found = {
                name: {"version": version, "size": size, "code": "OK"}
                for name, version, size in line["entries"]
            }
            listed, prefix = [it[0].encode() for it in line["entries"]], line["prefix"]
            self.check(
                [56, 61],
                listed == sorted(set(listed))
                and all(it.startswith(prefix.encode()) for it in listed),
                "a list is out of order, repeats a name, or has a stray one",
                line,
            )
            common = {key: line[key] for key in ("by", "start", "end", "line")} | {"op": "list"}
            for name in {
                *found,
                *names[
                    bisect.bisect_left(names, prefix) : bisect.bisect(names, prefix + "\U0010ffff")
                ],
            }:
                self.looks[name].append(common | found.get(name, {"code": "NotFound"}))

    def judge_feeds(self):
        """Sorts the changes by name. With each goes the start of the last page that said "no more" without it."""
        self.complete_at = collections.defaultdict(lambda: -math.inf)
        for page in self.lines["feed"]:
            for name, kind, version, size in page["changes"]:
                self.feeds[name].append(
                    SimpleNamespace(
                        kind=kind,
                        version=version,
                        size=size,
                        page=page,
                        missing_at=self.complete_at[page["reader"]],
                    )
                )
            if not page["more"]:
                self.complete_at[page["reader"]] = page["start"]
        if not any(reader.startswith("final") for reader in self.complete_at):
            self.check([64, 84], False, "the feed could not be read to its end")

    def states_of(self, name):
        """Every version that anyone has heard of, with the write that made it, and the deletes between them."""
        writes, versions, removers = self.writes[name], {}, {}

        def version(number, size):
            return versions.setdefault(
                number,
                SimpleNamespace(version=number, size=size, content=None, crc=None, writer=None),
            )

        for write in (it for it in writes if it.code == "OK" and it.result.get("version")):
            number = write.result["version"]
            if write.op == "delete":
                other = removers.setdefault(number, write)
                self.check([57, 3], other is write, "two deletes removed one version", write.first)
            else:
                state = version(number, write.result["size"])
                self.check(
                    [50],
                    not state.writer,
                    f"two writes got one version: {number} of {name[:30]!r}",
                    write.first,
                )
                state.writer, state.crc = write, write.result["crc"]
                state.content = (
                    write.content
                    if write.op == "put"
                    else self.contents.get((state.size, state.crc))
                )
                self.check(
                    [58] * (write.op == "copy"),
                    state.content is not None,
                    "a copy has bytes that nobody wrote",
                    write.first,
                )
        witnesses = [(it.version, it.size, it.page) for it in self.feeds[name] if it.kind == "put"]
        witnesses += [
            (it["version"], it["size"], it) for it in self.looks[name] if it.get("version")
        ]
        puts, placed = (
            {it.size: it for it in writes if it.op == "put"},
            {it.writer.id for it in versions.values()},
        )
        for number, size, line in sorted(witnesses, key=lambda it: it[0]):
            if number not in versions:
                state, write = version(number, size), puts.get(size)
                # A copy that has no key is never settled, and may have any size of its source.
                blind = [
                    it
                    for it in writes
                    if it.op == "copy"
                    and it.code is None
                    and not it.is_dead
                    and it.id not in placed
                    and it.start < line["end"]
                    and any(change.size == size for change in self.feeds.get(it.source, []))
                ]
                if blind and (
                    not write
                    or write.id in placed
                    or write.is_dead
                    or write.code == "ConditionFailed"
                    or write.start > line["end"]
                    or any(
                        it.version > number and it.writer and it.writer.end < write.start
                        for it in versions.values()
                    )
                ):
                    state.writer, state.size = (
                        SimpleNamespace(**vars(blind[0]) | {"cond": None, "start": 0}),
                        size,
                    )
                    placed.add(blind[0].id)
                elif not write:
                    self.check(
                        [2, 3, 46],
                        False,
                        f"a version that no write made: {number} of {name[:30]!r}, {size} bytes",
                        line,
                    )
                else:
                    what, state.content, state.crc = (
                        f"{write.by} {write.op} ({write.how})",
                        write.content,
                        write.crc,
                    )
                    if write.id in placed:
                        self.check(
                            [3] + [106] * (write.by == "s3") + [43] * (write.by in LIBRARIES),
                            False,
                            f"a {what} took effect twice",
                            write.first,
                        )
                    elif write.is_dead or write.doomed or write.code == "ConditionFailed":
                        self.check(
                            [2, 32, write.doomed or 33] + [110] * (write.by == "s3"),
                            False,
                            f"a {what} failed, and took effect",
                            write.first,
                        )
                    else:
                        state.writer = write
                    placed.add(write.id)
        for number in (it.version for it in self.feeds[name] if it.kind == "delete"):
            removers.setdefault(number, None)
        for number in removers.keys() - versions.keys():
            self.check(
                [57], False, f"a delete removed a version that never was: {number} of {name[:30]!r}"
            )
        for write in (it for it in writes if it.op == "put"):
            if write.code == "OK":
                self.check(
                    [1] + THROUGH[write.by],
                    write.id in placed,
                    "a put that succeeded made no version",
                    write.first,
                )
            self.checked.update(
                [3] * (len(write.lines) > 1)
                + [43] * (write.by in LIBRARIES and not write.keyed)
                + [2, 32] * write.is_dead
                + [33] * (write.is_dead and write.by in LIBRARIES)
            )
        states = [ABSENT]
        for number in sorted(versions):
            states.append(versions[number])
            if number in removers:
                states.append(SimpleNamespace(**vars(ABSENT) | {"writer": removers[number]}))
        return states

    def judge_name(self, name):
        states, calls, blind = self.states_of(name), [], []
        changes = [
            ("put", it.version) if it.version else ("delete", states[i].version)
            for i, it in enumerate(states[1:])
        ]

        def call(promises, what, line, fits, start=None, end=None):
            calls.append(
                SimpleNamespace(
                    promises=promises,
                    what=what,
                    line=line,
                    fits=fits,
                    start=line["start"] if start is None else start,
                    end=end or line["end"],
                )
            )
            return calls[-1]

        def during(test):
            return lambda at: at % 2 and test(states[at // 2])

        for i, (before, state) in enumerate(itertools.pairwise(states), 1):
            if write := state.writer:
                what, promises = (
                    f"{write.by} {write.op} ({write.how})",
                    [49, 50] + THROUGH[write.by],
                )
                promises += [57] * (write.op == "delete") + [59] * write.how.startswith("parts")
                call(
                    promises,
                    f"a {what}",
                    write.first,
                    lambda at, i=i: at == 2 * i,
                    write.start,
                    write.end,
                )
                if write.cond:
                    self.check(
                        [48] + [108] * (write.by == "s3"),
                        holds(write.cond, before),
                        f"a {what} took effect against its condition: {write.cond}",
                        write.first,
                    )
                if write.op == "copy" and write.source == name and write.code:
                    # Nobody was told the bytes of a copy that was never settled, but only its size.
                    is_blind = before.version and before.content is None
                    self.check(
                        [58],
                        state.size == before.size if is_blind else state.content == before.content,
                        "a copy onto itself undid a write",
                        write.first,
                    )
        unclaimed = {2 * i for i, it in enumerate(states) if i and not it.version and not it.writer}
        for write in self.writes[name]:
            what, times = f"a {write.by} {write.op} ({write.how})", (write.start, write.end)
            if write.code == "ConditionFailed":
                call(
                    [48] + [108] * (write.by == "s3"),
                    f"{what} whose condition failed",
                    write.first,
                    during(lambda it, cond=write.cond: not holds(cond, it)),
                    *times,
                )
            elif write.op == "delete" and write.result == {"version": None}:
                call(
                    [51, 57],
                    f"{what} that found nothing",
                    write.first,
                    during(lambda it, cond=write.cond: not it.version and holds(cond, it)),
                    *times,
                )
            elif (
                write.op == "delete" and "version" not in write.result and not write.is_dead
            ):  # It was told no version.

                def fits(at, write=write):
                    if at % 2:
                        return (
                            write.code is None or not write.result and not states[at // 2].version
                        )
                    return at in unclaimed and holds(write.cond, states[at // 2 - 1])

                blind.append(call([57] + THROUGH[write.by], what, write.first, fits, *times))
        for write in self.copies[name]:
            seen = write.result | {"code": write.code, "version": None}
            call(
                [58],
                "a copy's read of its source",
                write.first,
                during(lambda it, seen=seen: shows(seen, it)),
                write.start,
                write.end,
            )
        for read in self.looks[name]:
            self.judge_read(read, states, call, during)
        self.judge_feed(name, states, changes, call)
        self.judge_copies_that_gave_way(name, states)

        for it, at, cause in place(calls, 2 * len(states)):
            it.earliest = at
            self.check(
                it.promises,
                at is not None,
                lambda it=it, cause=cause: (
                    f"{it.what} fits no moment of its call: {name[:30]!r} had got further "
                    f"by line {cause.line['line']}"
                    if cause
                    else f"{it.what} fits no state of its name: {name[:30]!r}"
                ),
                it.line,
            )
        if unclaimed:
            for it, at, _ in place(
                [it for it in calls if it.earliest], 2 * len(states), mirror=True
            ):
                it.latest = at or math.inf
        matches = {}

        def match(at, tried):
            """Finds a delete for this removal, and another for any removal that had taken it."""
            for number, it in enumerate(blind):
                is_open = number not in tried and it.earliest and it.earliest <= at <= it.latest
                if is_open and it.fits(at):
                    tried.add(number)
                    if number not in matches or match(matches[number], tried):
                        matches[number] = at
                        return True
            return False

        for at in sorted(unclaimed):
            self.check(
                [1, 3, 57],
                match(at, set()),
                f"an object went, and no delete was under way: {changes[at // 2 - 1]} of {name[:30]!r}",
            )

    def judge_copies_that_gave_way(self, name, states):
        """A copy onto itself that was superseded at rest must have met a change of its name."""
        changes = [line for it in states[1:] if it.writer for line in it.writer.lines]
        for line in (it for write in self.writes[name] for it in write.lines):
            is_at_rest = line["start"] > self.lines["stop"][0]["end"]
            if is_at_rest and line["code"] == "Superseded" and line.get("source") == name:
                has_met = any(
                    it["start"] < line["end"] and line["start"] < it["end"]
                    for it in changes
                    if it["id"] != line["id"] and it["outcome"] != "failed"
                )
                self.check([34], has_met, "a copy onto itself gave way to nothing", line)

    def judge_read(self, read, states, call, during):
        what, through = (
            f"a {read['by']} {read['op']}",
            [{119: 120}.get(it, it) for it in THROUGH[read["by"]]],
        )
        index = read.get("pinned") and next(
            (i for i, it in enumerate(states) if it.version == read["pinned"]), None
        )
        if read["code"] == "VersionGone":
            if index:  # It cannot have been replaced before the write that replaced it began.
                writers = [it.writer for it in states[index : index + 2] if it.writer]
                replaced = (
                    max((it.start for it in writers), default=0)
                    if index + 1 < len(states)
                    else math.inf
                )
                self.check(
                    [51, 53],
                    read["end"] > replaced + self.run["grace"],
                    "a pinned version went within the grace time",
                    read,
                )
            return
        if "sha" in read and read["code"] != "NotFound":
            promises = (
                [6, 52] + [54] * bool(read.get("range")) + [53] * bool(read.get("pinned")) + through
            )
            promises += [178] * read.get("name", "").startswith("hot/popular/")
            promises += [181] * (read["by"] == "s3" and read["via"].startswith("gateway"))
            promises += [170] * (read.get("how") == "follow")
            promises += [14, 24] * (read.get("how") == "final")
            is_true = any(shows(read, it) for it in ([states[index]] if index else states))
            self.check(promises, is_true, f"{what} gave wrong bytes", read)
            if not is_true:
                return
        if read.get("wait_ms") and read["code"] == "NotFound":
            self.check(
                [66],
                read["end"] - read["start"] >= read["wait_ms"] / 1000,
                "a get did not wait",
                read,
            )
        if not read.get("pinned"):
            promises = (
                [1, 5, 49]
                + through
                + {"head": [55], "list": [56]}.get(read["op"], [])
                + [51] * (read["code"] == "NotFound")
            )
            call(promises, what, read, during(lambda it: shows(read, it)))

    def judge_feed(self, name, states, changes, call):
        for reader, complete_at in self.complete_at.items():
            seen = [it for it in self.feeds[name] if it.page["reader"] == reader]
            told = [(it.kind, it.version) for it in seen]
            is_right = told == changes[: len(told)]
            self.check(
                [64],
                is_right,
                f"a feed lacks, repeats or misplaces a change: {name[:30]!r}, reader {reader}",
            )
            for i, state in enumerate(states[1:] if is_right else []):
                missing_at = seen[i].missing_at if i < len(seen) else complete_at
                self.check(
                    [64],
                    not state.writer or state.writer.end > missing_at,
                    f"a feed said that it had no more, without a saved write: {name[:30]!r}",
                    state.writer and state.writer.first,
                )
                if i < len(seen):
                    call(
                        [49, 64],
                        "a change in the feed",
                        seen[i].page,
                        lambda at, i=i: at >= 2 * i + 2,
                        start=-math.inf,
                    )

    def judge_hung_disks(self):
        """No small call needs any one storage disk. A put may wait half a second for it."""
        for fault in self.faults:
            if fault["kind"] == "hung-disk" and fault["nodes"][0].startswith("storage"):
                times = [
                    it["end"] - it["start"]
                    for it in self.lines["write"] + self.lines["read"]
                    if it["by"] == "python"
                    and it.get("size", 0) < 100_000
                    and fault["start"] < it["start"] < fault["mended"]
                ]
                slow = sum(it > 3 for it in times)
                what = f"calls waited for a hung disk: {slow} of {len(times)} took over 3 s"
                self.check([76], slow <= len(times) / 100, what, fault)

    def judge_the_rest(self):
        full = [it for it in self.faults if 102 in it["promises"]]
        for line in self.lines["claim"]:
            if line.get("found_no_room") and any(
                it["start"] < line["end"] < it["end"] for it in full
            ):
                continue
            if "start" not in line or not self.is_unpromised(line, line["via"]):
                kind = re.sub(r"\d[\d.]*|\[.*?\]|'.*?'", "_", line["what"])[:110].replace(
                    ": ", ", "
                )
                self.check(line["promises"], line["holds"], f"{kind}: {line['what']}", line)
        for line in self.lines["memory"]:
            self.check(
                [8, 72],
                line["held"] <= line["granted"],
                f"a {line['role']} holds more than it has granted: {line}",
                line,
            )
            self.check(
                [12, 72],
                line["granted"] + line["overhead"] <= line["limit"],
                f"a {line['role']} is over its budget: {line}",
                line,
            )
            if line["role"] == "gateway":
                self.check(
                    [12, 71, 73] + [181] * bool(line["hosted"]),
                    line["real"] <= line["limit"] + line["hosted"],
                    f"a gateway's real memory is over its budget: {line}",
                    line,
                )
                used = line["granted"] + line["overhead"] + line["cached"]
                self.check(
                    [278], used <= line["limit"], f"a cache is over the budget: {line}", line
                )
                is_within = line["cached"] <= line["limit"] / 2
                self.check([179], is_within, f"a cache has over half the budget: {line}", line)
        # The project's own clients, when they were given time, and one node or machine at most was in trouble.
        own = [
            it
            for it in self.lines["write"] + self.lines["read"] + self.lines["list"]
            if it["by"] != "native"
            and it["limit"] > 10
            and not it.get("doomed")
            and not self.is_unpromised(it, it.get("via"))
        ]
        has_failed = lambda it: it["code"] not in ANSWERS and it["code"] != "501 NotImplemented"
        reads = [it for it in own if it["t"] != "write"]
        is_often = sum(map(has_failed, reads)) > len(reads) / 1000
        for line in own:
            fault = next(
                (
                    it
                    for it in self.faults
                    if it["start"] < line["end"] and line["start"] < it["end"]
                ),
                {},
            )
            is_hidden = line["t"] == "write" or line["by"] in LIBRARIES
            promises = (
                [85] * is_hidden
                + [83] * (line["t"] != "write" and (is_often or not has_failed(line)))
                + [86] * (86 in fault.get("promises", []))
                + [111] * (line["by"] == "s3")
            )
            self.check(
                promises,
                not has_failed(line) or not (is_hidden or is_often),
                f"a call of the {line['by']} client failed during {fault.get('kind')}: {line['code']} {line.get('why')}",
                line,
            )
        # What a fault is meant to test is broken only by a wrong answer, which is reported under its own number too.
        wrong = sum(
            len(it) for (promises, _), it in self.broken.items() if {1, 2, 3, 5, 6} & set(promises)
        )
        self.check(
            [9] * bool(self.faults),
            not wrong,
            f"there were wrong answers or losses in a run with faults: {wrong}",
        )

    def tell(self):
        lines = self.lines
        print(
            f"{self.run['layout']}, seed {self.run['seed']}, {self.run.get('commit')}: {len(self.writes)} names, {len(self.faults)} faults"
        )
        print(
            "  faults:", dict(sorted(collections.Counter(it["kind"] for it in self.faults).items()))
        )
        for by in THROUGH:
            calls = [it for it in lines["write"] + lines["read"] + lines["list"] if it["by"] == by]
            print(
                f"  {by}: {len(calls)} attempts,",
                dict(collections.Counter(it["code"] for it in calls).most_common(12)),
            )
        for kind, whose in {
            "call": "the faults' own",
            "life": "kept versions",
            "owner": "sole owners",
            "live": "live",
            "asked": "logged",
            "story": "stories",
        }.items():
            if calls := [it for it in lines[kind] if "code" in it]:
                codes = dict(collections.Counter(it["code"] for it in calls).most_common(12))
                print(f"  {whose}: {len(calls)} attempts, {codes}")
        real = [it["real"] >> 20 for it in lines["memory"] if it["role"] == "gateway"]
        print(f"  a gateway's real memory was at most {max(real, default=0)} MiB")
        hits = max((it["hits"] for it in lines["memory"]), default=0)
        print(f"  one gateway's cache served up to {hits / 1e6:.0f} MB between its starts")
        print(
            "  checks by promise:",
            " ".join(f"{it}:{count}" for it, count in sorted(self.checked.items()) if count),
        )
        faulted = collections.Counter(it for fault in self.faults for it in fault["promises"])
        print(
            "  faults by promise:",
            " ".join(f"{it}:{count}" for it, count in sorted(faulted.items())),
        )
        for (promises, kind), cases in sorted(self.broken.items()):
            print(
                f"BROKEN {', '.join(map(str, promises))}: {kind} ({len(cases)} times)\n    {cases[0][:400]}"
            )
        for what, count in collections.Counter(it["what"] for it in lines["rig-error"]).items():
            print(f"THE RIG FAILED, {count} times:\n{what}")
        broken = sorted({it for promises, _ in self.broken for it in promises})
        print(
            f"VERDICT: promises {broken} are broken"
            if broken
            else "VERDICT: none"
            if lines["rig-error"]
            else "VERDICT: all that were checked held"
        )
        return 1 if broken else 2 if lines["rig-error"] else 0


def load(path):
    with open(path, encoding="utf-8") as file:
        return [json.loads(line) for line in file]


def doctor(lines):
    """Shows that the judge can fail: tells one lie at a time in a true record, and sees that it is caught."""

    def find(kind, test):
        return random.choice([it for it in lines if it["t"] == kind and test(it)])

    def is_saved(it):
        return (
            it["by"] == "native"
            and it["op"] == "put"
            and it["code"] == "OK"
            and counts[it["id"]] == 1
        )

    def is_read(it):
        return (
            it["op"] == "get"
            and it["code"] == "OK"
            and it.get("version")
            and it["bytes"]
            and not it.get("pinned")
        )

    def hot(it):
        return it["name"].startswith("hot") and it["start"] < end - 60

    end, counts = (
        lines[-1]["end"],
        collections.Counter(it["id"] for it in lines if it["t"] == "write"),
    )
    is_final = lambda it: is_read(it) and it.get("how") == "final"
    finals = {it["name"]: it["version"] for it in lines if it["t"] == "read" and is_final(it)}
    is_list = lambda it: it["code"] == "OK" and not it["prefix"]
    change = lambda **new: lambda it: it | new
    is_look = lambda it: it["kind"] == "locked" and it.get("is_final") and it["entries"]
    entries = lambda lie: lambda it: it | {"entries": lie(it["entries"])}
    did = lambda op: lambda it: (it["op"], it["code"], it["kind"]) == (op, "OK", "locked")
    is_refused = lambda it: it["code"] == "Forbidden" and it["kind"] == "locked"
    uploads = collections.Counter(it["name"] for it in lines if it.get("op") == "upload")
    calm = min(it["start"] for it in lines if it["t"] == "fault")
    live = lambda op: lambda it: it["op"] == op and uploads[it["name"]] == 1 and it["end"] < calm
    followed = lambda it: live("follow")(it) and is_whole(it)
    shared = {it["name"] for it in lines if it.get("shares_key")}
    is_whole = lambda it: it["op"] == "follow" and it["code"] == "OK" and it["bytes"] > 8
    has_rival = lambda it: (
        is_whole(it) and it["end"] < calm and uploads[it["name"]] > 1 and it["name"] not in shared
    )
    is_cut = lambda it: it["op"] == "follow" and it["code"] == "UploadAborted" and it["bytes"] > 8
    is_head = lambda it: live("head")(it) and it["code"] == "OK"
    is_waited_for = lambda it: live("flush")(it) and it["waited_for"]
    records = lambda lie: lambda it: it | {"records": lie(it["records"])}
    op = lambda op: lambda it: it["op"] == op
    owned = lambda op: lambda it: it["op"] == op and it.get("got")
    shorten = lambda it: it | {"got": it["got"][:-1]}
    lies = [
        (208, "an owner's lost version", "owner", owned("versions"), shorten),
        (215, "an owner's feed without a change", "owner", owned("feed"), shorten),
        (457, "an owner's list without a name", "owner", owned("list"), shorten),
        (4, "an owner's repeat that is refused", "owner", owned("replay"), change(code="Invalid")),
        (169, "a follow with a wrong byte", "live", is_cut, change(sha="0")),
        (170, "a good end with no commit", "live", is_cut, change(code="OK")),
        (170, "a good end before the commit", "live", followed, change(start=0, end=1)),
        (170, "a short follow", "live", followed, change(bytes=0)),
        (171, "a head that sees a live upload", "live", is_head, change(start=0, end=1)),
        (172, "a flush that is held back", "live", is_waited_for, change(behind=[["go", 0]])),
        (173, "a follow that fails beside a rival", "live", has_rival, change(code="VersionGone")),
        (173, "a follow that denies a commit", "live", followed, change(code="UploadAborted")),
        (
            176,
            "a failed program's output",
            "live",
            lambda it: it.get("fate") == "cancelled",
            change(by="exec", code="OK"),
        ),
        (179, "a cache that is too large", "memory", lambda it: it["hits"], change(cached=1 << 40)),
        (182, "a log without a record", "log", bool, records(lambda it: it[1:])),
        (
            182,
            "a gap with no end",
            "log",
            bool,
            lambda it: it | {"gaps": [*it["gaps"], ["", "", "missing", 0, math.inf]]},
        ),
        (183, "a record that is there twice", "log", bool, records(lambda it: it * 2)),
        (187, "a copy with other metadata", "mirror", op("copy"), change(marks={})),
        (
            188,
            "a mirror that goes back",
            "mirror",
            op("feeds"),
            lambda it: it | {"west": it["west"] * 2},
        ),
        (189, "a mirror that lags for good", "mirror", op("running"), change(west=["Other"])),
        (190, "a mirror that ends too soon", "mirror", op("once"), change(west=["Other"])),
        (150, "a lost version", "life", is_look, entries(lambda it: it[:-1])),
        (150, "a version with other bytes", "life", did("put"), change(size=1)),
        (152, "a version that is listed twice", "life", is_look, entries(lambda it: it * 2)),
        (153, "a set whose change is lost", "life", did("set"), change(number=0)),
        (154, "an undo over a later write", "life", did("undo"), change(latest=0)),
        (155, "a removal under a lock", "life", is_refused, change(code="OK")),
        (
            5,
            "a stale read",
            "read",
            lambda it: is_read(it) and it["version"] < finals.get(it["name"], 0),
            change(start=end, end=end),
        ),
        (
            49,
            "a read from the future",
            "read",
            lambda it: is_read(it) and hot(it),
            change(start=0, end=1),
        ),
        (6, "a wrong byte", "read", is_read, change(sha="0" * 16)),
        (
            6,
            "a wrong byte in a download that failed",
            "read",
            lambda it: it["code"] != "OK" and it.get("bytes"),
            change(sha="0"),
        ),
        (6, "a short success", "read", is_read, change(bytes=0, sha=digest(0, 0, 0))),
        (
            1,
            "a lost object",
            "read",
            is_final,
            lambda it: (
                {k: it[k] for k in ("t", "op", "name", "by", "start", "end", "limit")}
                | {"code": "NotFound"}
            ),
        ),
        (
            32,
            "a failed put that is seen",
            "write",
            is_saved,
            change(outcome="failed", code="Unavailable"),
        ),
        (48, "a condition that was false", "write", is_saved, change(cond=["version", 1 << 60])),
        (
            48,
            "a condition that failed for nothing",
            "write",
            lambda it: it["code"] == "ConditionFailed" and counts[it["id"]] == 1,
            change(cond=["not_version", 1 << 60]),
        ),
        (
            4,
            "a repeat with another answer",
            "write",
            is_saved,
            lambda it: [it, it | {"end": end, "result": it["result"] | {"modified": 1}}],
        ),
        (
            3,
            "a put that is applied twice",
            "write",
            is_saved,
            lambda it: [
                it,
                {
                    "t": "feed",
                    "reader": "live",
                    "start": end,
                    "end": end,
                    "more": True,
                    "changes": [[it["name"], "put", 1 << 60, it["size"]]],
                },
            ],
        ),
        (
            56,
            "a list without a name",
            "list",
            is_list,
            lambda it: it | {"entries": it["entries"][1:]},
        ),
        (
            64,
            "a feed without a change",
            "feed",
            lambda it: it["changes"] and it["reader"] != "live",
            lambda it: it | {"changes": it["changes"][1:]},
        ),
        (
            12,
            "a gateway a byte over its budget",
            "memory",
            lambda it: it["role"] == "gateway",
            lambda it: it | {"real": it["limit"] + it["hosted"] + 1},
        ),
        (72, "a gateway over its budget", "memory", bool, change(granted=1 << 40)),
    ]
    tally = lambda judge, promise: sum(
        len(it) for (promises, _), it in judge.broken.items() if promise in promises
    )
    true, missed = Judge(lines), 0
    for promise, what, kind, test, lie in lies:
        told = lie(copy.deepcopy(line := find(kind, test)))
        at = next(i for i, it in enumerate(lines) if it is line)
        is_caught = tally(
            Judge(lines[:at] + (told if isinstance(told, list) else [told]) + lines[at + 1 :]),
            promise,
        ) > tally(true, promise)
        print(
            f"{'caught' if is_caught else 'MISSED'} as promise {promise}: {what} (line {at + 1})",
            flush=True,
        )
        missed += not is_caught
    return int(missed > 0)
