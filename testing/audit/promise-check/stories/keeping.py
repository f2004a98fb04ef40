"""Kept versions, locks, `undo` and `set`."""

import asyncio
import datetime
import os
import time

from farm import GRACE_S
from teller import Teller
from telling import story
from wire import decode, new_key


def moment() -> str:
    time.sleep(0.5)
    since = datetime.datetime.now(datetime.UTC).strftime("%FT%T.%f")[:-3] + "Z"
    time.sleep(0.5)
    return since


@story(201)
def turn_keeping_on_and_off(it: Teller) -> None:
    unkept, first = it.make().put("a", b"unkept"), it.put("a", b"first")
    it.expect([201, 208], "a new bucket's versions", it.versions(), [first])
    it.expect([207], "a version that is not kept", it.get("a", unkept), "VersionGone")
    it.exits([412], 3, "stat", it.url("a"), f"--version={first + 1000}")
    it.run("bucket", "set", it.url(), "--keep-old=forever")
    second = it.put("a", b"second")
    marker = decode(decode(it.must("delete", "a"))[2])
    it.expect([204], "a marker is later, and empty", marker[1] > second and 2 not in marker)
    it.expect([201, 209], "the versions", it.versions(), [marker[1], second, first])
    sizes = [line["size"] for line in it.lines("ls", "--versions", it.url())]
    it.expect([209], "their sizes, with no markers", sizes, [6, 5])
    it.expect([209], "cat --version", it.run("cat", it.url("a"), f"--version={first}"), "first")
    it.expect([205], "a get and a list", (it.get("a"), it.must("list", "")), ("NotFound", b""))
    it.expect([207], "a get of a marker", it.get("a", marker[1]), "NotFound")
    for version in (unkept, marker[1]):
        code = it.code("copy", "b", {6: it.bucket, 7: "a", 12: version})
        it.expect([207], "a copy of no version", code, "NotFound")
    third = it.put("a", b"third")
    it.run("bucket", "set", it.url(), "--keep-old=off")
    fourth, _ = it.put("a", b"fourth"), it.put("a", b"fifth")
    found = [it.get("a", version) for version in (first, third, fourth)]
    it.expect([203], "versions after off", found, [b"first", b"third", "VersionGone"])
    it.exits([224], "kee", "undo", it.url("a"), f"--version={first}")
    it.expect([224], "the object after a refused undo", it.get("a"), b"fifth")
    it.must("delete", "a")
    it.exits([211], "not empty", "rb", it.url())
    it.run("rm", "-r", "--all-versions", it.url())
    it.exits([211], 0, "rb", it.url())


@story(202, needs_quiet=True)
def time_counts_from_replacement(it: Teller) -> None:
    old = it.make("--keep-old=6s").put("a", b"old")
    time.sleep(7)
    it.put("a", b"new")
    time.sleep(2)
    it.expect([202], "an old version that was just replaced", it.get("a", old), b"old")
    it.run("bucket", "set", it.url(), "--keep-old=1d")
    time.sleep(7)
    it.expect([202], "that version, under a longer time", it.get("a", old), b"old")
    it.must("delete", "a")
    it.run("bucket", "set", it.url(), "--keep-old=1s")
    it.soon([202, 204], "versions and markers, under a shorter time", it.versions, [], 30)


@story(210)
def remove_the_latest(it: Teller) -> None:
    old, new = it.make("--keep-old=1d", "--feed").put("a", b"old"), it.put("a", b"new")
    cursor, removal = decode(it.must("watch", ""))[2], {3: new_key(), 4: new}
    answers = [it.call("remove_version", "a", removal) for _ in range(2)]
    it.expect([210], "a removal and its repeat", answers, [b"\x08\x01"] * 2)
    it.expect([210], "a removal of nothing", it.call("remove_version", "a", {4: new}), b"")
    risen = decode(it.must("head", "a"))[1]
    it.expect([206], "the version rises", risen > new)
    it.expect([206], "either number", [it.get("a", old), it.get("a", risen)], [b"old"] * 2)
    it.expect([206], "a condition on its id", it.code("put", "a", {4: {3: old}}), "ConditionFailed")
    edited = decode(it.must("set", "a", {4: {3: risen}, 5: {4: "text/plain"}}))[1]
    for version in (old, edited):
        it.must("remove_version", "a", {4: version})
    right = [("a", "put", risen), ("a", "put", edited), ("a", "delete", edited)]
    it.expect([215], "the feed", it.changes({3: cursor}), right)


@story(217)
def live_under_a_lock(it: Teller) -> None:
    first, second = it.make("--keep-old=1d", "--lock").put("a", b"first"), it.put("a", b"second")
    it.expect([217], "a delete", it.code("delete", "a"), "OK")
    for setting in ("off", "1h"):
        it.exits([218], "lock", "bucket", "set", it.url(), f"--keep-old={setting}")
    it.expect([218], "a removal", it.code("remove_version", "a", {4: first}), "Forbidden")
    it.expect([217], "the kept", [it.get("a", first), it.get("a", second)], [b"first", b"second"])
    other = it.elsewhere().make("--keep-old=1d", "--lock")
    other.run("rb", other.url())
    version = other.make().put("a", b"free")
    code = other.code("remove_version", "a", {4: version})
    it.expect([222], "a removal in a later bucket", (code, other.get("a")), ("OK", "NotFound"))


@story(230)
def set_metadata(it: Teller) -> None:
    first, url = it.make().put("a", b"bytes", {5: {1: "text/a", 2: {1: "k", 2: "v"}}}), it.url("a")
    keyed = "set", url, "--attribute=n=1", "--idempotency-key=once"
    answer = it.lines(*keyed)
    it.expect([229], "a set in a plain bucket", it.metadata("a"), ("text/a", {"k": "v", "n": "1"}))
    it.exits([230], 4, "set", url, "--attribute=late=1", f"--if-version={first}")
    it.run("set", url, "--remove-attribute=n")
    it.expect([230], "a repeat's answer", it.lines(*keyed), answer)
    it.expect([230], "the metadata after it", it.metadata("a"), ("text/a", {"k": "v"}))
    it.run("set", url, "--replace-metadata", f"--attribute=big={'x' * 3000}")
    it.expect([230], "replaced metadata", it.metadata("a"), ("", {"big": "x" * 3000}))
    refused = {
        "Invalid": ("a", {3: new_key(), 5: {6: {2: {1: "more", 2: "x" * 3000}}}}),
        "NotFound": ("b", {3: new_key(), 5: {4: "text/b"}}),
    }
    for right, (name, request) in refused.items():
        before = it.code("set", name, request)
        it.put(name, b"plain")
        found = before, it.code("set", name, request), it.metadata(name)
        it.expect([231], "a refused set and its repeat", found, (right, right, ("", {})))


@story(233)
def shared_bytes_outlive_their_source(it: Teller) -> None:
    first = it.make("--keep-old=1d").put("a", data := os.urandom(400_000))
    it.must("copy", "b", {6: it.bucket, 7: "a"})
    copied = decode(it.must("copy", "c", {6: it.bucket, 7: "b"}))
    it.run("rm", "-r", "--all-versions", it.url("b"))
    edited = decode(it.must("set", "a", {5: {4: "text/plain"}}))[1]
    it.must("delete", "a")
    it.run("undo", it.url("a"), f"--version={edited}")
    for version in (first, edited):
        it.must("remove_version", "a", {4: version})
    time.sleep(2 * GRACE_S + 3)
    it.expect([223, 229], "shared bytes are whole after the collector", it.get("a") == data)
    it.expect([233], "a copy is whole after its source", it.get("c", copied[1]) == data)


@story(226, needs_quiet=True)
def undo_by_time(it: Teller) -> None:
    it.make("--keep-old=1d")
    for name in ("show/same", "show/spoilt", "shows"):
        it.put(name, b"good")
    it.exits([224], 3, "undo", "-r", it.url("show"), "--since=1h")
    good = moment()
    for name in ("show/spoilt", "show/new", "shows"):
        it.put(name, b"bad")
    bad, before, same = moment(), it.versions(), it.versions("show/same")
    said = it.run("undo", "-r", it.url("show"), f"--since={good}", "--dry-run")
    it.expect([227], "a dry undo", ("show/spoilt" in said, it.versions()), (True, before))
    said = it.run("undo", "-r", it.url("show"), f"--since={good}")
    it.expect([226], "an undo", (good in said, it.get("show/spoilt")), (True, b"good"))
    it.expect([223], "a name that did not differ", it.versions("show/same"), same)
    it.expect([225], "a name that is newer", it.get("show/new"), b"bad")
    it.expect([422], "a name beside the folder", it.get("shows"), b"bad")
    it.run("undo", "-r", it.url("show"), f"--since={bad}")
    it.expect([223], "an undo that is undone", it.get("show/spoilt"), b"bad")


@story(234, needs_quiet=True)
def download_through_changes(it: Teller) -> None:
    first = it.make("--keep-old=1d").put("a", data := os.urandom(6_000_000))

    def change() -> None:
        it.must("set", "a", {5: {4: "text/plain"}})
        it.put("a", b"other")
        it.run("undo", it.url("a"), f"--version={first}")

    async def download() -> bytes:
        async with it.link() as link, link.open("get", {1: it.bucket, 2: "a"}, 1) as stream:
            await stream.until(lambda: stream.blocks)
            await asyncio.to_thread(change)
            return b"".join([block async for block in stream.body(stream.head.get(5, 0))])

    it.expect([234], "the download is whole", asyncio.run(download()) == data)
