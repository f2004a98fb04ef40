"""The protocol's limits, lists in pages, and buckets that are made again."""

from typing import Any

from teller import Teller
from telling import story
from wire import Fixed, decode, encode, fields


@story(455)
def at_and_past_the_limits(it: Teller) -> None:
    it.make()
    for past, right in enumerate(["OK", "Invalid"]):
        metadata = encode({2: {1: "k", 2: "v" * (4087 + past)}})
        assert len(metadata) == 4096 + past
        codes = {
            "name": it.code("put", "é" * 512 + "n" * past),
            "metadata": it.code("put", "a", {5: metadata}),
            "key": it.code("put", "a", {3: {1: b"k" * (128 + past)}}),
            "prefix": it.code("list", "p" * (1024 + past)),
        }
        it.expect([455], f"{past} past the limits", codes, dict.fromkeys(codes, right))
    it.expect([455], "no name", it.code("put", ""), "Invalid")
    it.expect([455], "too large", it.code("put", "a", {6: 2**40 + 1}), "Invalid")
    it.expect([455], "an unknown operation", it.code("unknown", "a"), "Unsupported")
    it.expect([460], "an unknown field", it.code("head", "a", {999: "new"}), "OK")
    part = {1: decode(it.must("create_multipart", "b"))[1], 2: 1}
    it.expect([260], "a live part", it.code("put", "b", {10: Fixed(1), 15: part}), "Invalid")


@story(457)
def list_in_pages(it: Teller) -> None:
    it.make("--keep-old=1d")
    names = ["a", "a/1", "a/2", "a/3", "a0", "b/c/1", "b/d", "c", "gone/1"]
    versions = [it.put(name, b"") for name in ["c", "c", *names]]
    versions.append(decode(decode(it.must("delete", "gone/1"))[2])[1])

    def entries(op: str, delimiter: str, cursor: bytes | None = None) -> list[Any]:
        page = it.must(op, "", {3: delimiter, 5: 2, 6: cursor})
        found = [decode(entry) for number, entry in fields(page) if number == 1]
        return found + (entries(op, delimiter, rest) if (rest := decode(page).get(2)) else [])

    folded = [entry[1] for entry in entries("list", "/")]
    it.expect([205, 457], "folders", folded, [b"a", b"a/", b"a0", b"b/", b"c"])
    listed = [decode(entry[2])[1] for entry in entries("list_versions", "")]
    it.expect([208], "versions", sorted(listed), sorted(versions))


@story(458)
def absent_all_along(it: Teller) -> None:
    since = {4: {6: decode(it.make().must("probe", "a")).get(2, 0)}}
    it.put("a", b"brief")
    it.must("delete", "a")
    it.expect([458], "a name that has had an object", it.code("put", "a", since), "ConditionFailed")


@story(459)
def make_a_bucket_again(it: Teller) -> None:
    old = it.make().put("a", b"old")
    it.expect([280], "a recent object", it.get("a"), b"old")
    it.code("put", "a", {4: {1: True}}, b"bad")
    it.expect([280], "after a refused put", it.get("a"), b"old")
    twin = it.holder(f"--tenant={it.bucket}", "--grant=all:*").make()
    it.expect([124, 280], "another tenant's bucket of that name", twin.get("a"), "NotFound")
    part = {1: decode(it.must("create_multipart", "b"))[1], 2: 1}
    it.must("delete", "a")
    it.run("rb", it.url())
    found = it.make().get("a"), it.code("put", "b", {15: part}), it.lines("upload", "ls", it.url())
    it.expect([280, 459], "the later bucket", found, ("NotFound", "UploadNotFound", []))
    it.expect([459], "its versions rise", it.put("a", b"new") > old)
