"""The commands of a user: conditions, keys, folders, patterns and parts."""

import json
import os
import time
from pathlib import Path

from teller import Teller
from telling import story


def write_files(folder: Path, files: dict[str, str]) -> Path:
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    return folder


@story(413)
def conditions_and_keys(it: Teller) -> None:
    old, new, url = it.make().put("a", b"old"), it.put("a", b"new"), it.url("a")
    it.exits([413], 4, "cp", "-", url, "--if-absent")
    it.exits([413], 4, "cp", "-", url, f"--if-version={old}")
    it.exits([413], 4, "rm", url, f"--if-version={old}")
    it.exits([413], 4, "cp", url, it.folder / "a", f"--if-version={old}")
    for size in ("4B", "6B"):
        it.exits([415], "size", "cp", "-", url, f"--size={size}")
    found = it.get("a"), (it.folder / "a").exists()
    it.expect([413, 415], "after refusals", found, (b"new", False))
    it.exits([413], 0, "cp", "-", url, f"--if-version={new}")
    for keyed in (("cp", "-", url, "--idempotency-key=cp"), ("rm", url, "--idempotency-key=rm")):
        it.run(*keyed, data=b"piped")
        it.put("a", b"later")
        it.exits([414], 0, *keyed)
        it.expect([414], f"after a repeated {keyed[0]}", it.get("a"), b"later")
    it.exits([412], 0, "mb", "-p", it.url())
    it.exits([412], 0, "rm", "-f", it.url("none"))
    it.exits([116], 3, "rm", it.url("none"))


@story(416)
def copy_and_describe(it: Teller) -> None:
    it.make().put("a", b"0123456789", {5: {1: "text/a", 2: {1: "k", 2: "v"}}})
    for option, right in {
        "--jobs=1": ("text/a", {"k": "v"}),
        "--content-type=text/b": ("text/b", {"k": "v"}),
        "--attribute=n=1": ("text/a", {"k": "v", "n": "1"}),
        "--replace-metadata": ("", {}),
    }.items():
        it.run("cp", it.url("a"), it.url("in/b"), option)
        it.expect([416], f"a copy with {option}", it.metadata("in/b"), right)
    for span, text in {"2-4": "234", "7-": "789", "-2": "89", "8-99": "89"}.items():
        it.expect([423], f"the range {span}", it.run("cat", it.url("a"), f"--range={span}"), text)
    listed = [(line["name"], line.get("size")) for line in it.lines("ls", it.url())]
    it.expect([424], "ls", listed, [("a", 10), ("in/", None)])
    [total] = it.lines("du", it.url())
    it.expect([424], "du", (total["objects"], total["bytes"]), (2, 20))


@story(419)
def sync_a_folder(it: Teller) -> None:
    source = write_files(it.folder / "show", {"a.m3u8": "one", "b": "two"})
    sync = "sync", source, it.make().url("show")
    it.run(*sync)
    it.expect([359], "a playlist's type", "mpegurl" in it.metadata("show/a.m3u8")[0].lower())
    same, times = it.versions("show/b"), (source / "a.m3u8").stat()
    write_files(source, {"a.m3u8": "ONE", "b": "two"})
    os.utime(source / "a.m3u8", ns=(times.st_atime_ns, times.st_mtime_ns))
    for name in ("show/extra", "show/spared.log", "shows"):
        it.put(name, b"extra")
    before, said = it.versions(), it.run(*sync, "--delete", "--dry-run")
    it.expect([227], "a dry sync", ("extra" in said, it.versions()), (True, before))
    it.exits([420], "", "sync", it.folder / "typo", it.url("show"), "--delete")
    it.expect([420], "after a sync of nothing", it.versions(), before)
    said = it.run(*sync, "--delete", "--exclude=*.log")
    found = it.get("show/a.m3u8"), it.versions("show/b"), "a.m3u8" in said
    it.expect([419], "a sync", found, (b"ONE", same, True))
    it.expect(
        [421], "what is left", it.names(), ["show/a.m3u8", "show/b", "show/spared.log", "shows"]
    )
    (source / "disk").symlink_to(it.folder / "unmounted")
    it.put("show/disk/a", b"only copy")
    it.command(*sync, "--delete")
    it.expect([420], "a name under a broken link", it.get("show/disk/a"), b"only copy")


@story(421)
def choose_names(it: Teller) -> None:
    names = ["1.ts", "hd/2.ts", "hd/deep/3.ts", "index", "takes/a/b/final", "tmp/index", "x/tmp"]
    it.make()
    for name in ("in", "inland", *(f"in/{name}" for name in names)):
        it.put(name, name.encode())
    for options, right in {
        "--include=*.ts": names[:3],
        "--include=hd/*.ts": ["hd/2.ts"],
        "--include=/index": ["index"],
        "--include=tmp/": ["tmp/index"],
        "--include=takes/**/final": ["takes/a/b/final"],
        "--exclude=deep --include=[2-3].{ts,m4s}": ["hd/2.ts"],
    }.items():
        said = it.run("rm", "-r", it.url("in/"), "--dry-run", *options.split())
        chosen = sorted(line.removeprefix(it.url("in/")) for line in said.splitlines())
        it.expect([227, 421], options, chosen, right)
    before = it.versions()
    it.expect([227], "the names after dry runs", len(before), len(names) + 2)
    it.exits([417], "", "mv", "-r", it.url("in/hd"), it.url("in/x/hd/y"), it.url("in/x/"))
    it.expect([417], "after a move into a source", it.versions(), before)
    it.run("rm", "-r", it.url("in"))
    it.expect([422], "what rm -r leaves", it.names(), ["inland"])


@story(427)
def join_parts(it: Teller) -> None:
    url = it.make().url("film")
    number = it.run("upload", "begin", url).strip()
    upload = url, f"--upload={number}"
    for part, data in [(3, b"three"), (1, b"wrong"), (1, b"one ")]:
        it.run("cp", "-", *upload, f"--part={part}", data=data)
    it.exits([426], "", "cp", "-", *upload, "--part=10001")
    it.exits([427], "not saved yet: 2", "upload", "finish", *upload, "--parts=3")
    signed = it.presign("film", upload[1], "--part=2")
    for wrong in (signed.replace("partNumber=2", "partNumber=1"), signed.replace("/film", "/a")):
        it.expect([360], "a part's URL, altered", it.fetch("PUT", wrong, b"x").status, 403)
    it.expect([360], "a part's URL", it.fetch("PUT", signed, b"").status, 200)
    it.exits([427], "3", "upload", "finish", *upload, "--parts=2")
    it.expect([427], "the object before its finish", it.get("film"), "NotFound")
    parts = [(line["part"], line["size"]) for line in it.lines("upload", "ls", *upload)]
    it.expect([428], "the parts", parts, [(1, 4), (2, 0), (3, 5)])
    first = it.lines("upload", "finish", *upload, "--parts=3")
    it.expect([426], "the object", it.get("film"), b"one three")
    it.put("film", b"later")
    found = it.lines("upload", "finish", *upload, "--parts=3"), it.get("film")
    it.expect([427], "a repeated finish", found, (first, b"later"))
    other = it.run("upload", "begin", url).strip()
    listed = [line["upload"] for line in it.lines("upload", "ls", it.url())]
    it.expect([428], "the open uploads", listed, [other])
    it.run("upload", "abort", url, f"--upload={other}")
    it.exits([412, 428], 3, "upload", "ls", url, f"--upload={other}")


@story(425, needs_quiet=True)
def wait_and_watch(it: Teller) -> None:
    it.make("--feed").put("early", b"early")
    with (
        it.running("watch", it.url(), "--json") as fresh,
        it.running("watch", it.url(), "--json", "--from=start") as whole,
        it.running("cat", it.url("late"), "--wait=1m") as waiting,
    ):
        time.sleep(3)
        it.put("late", b"late")
        it.expect([423], "cat --wait", waiting.communicate(timeout=10)[0], b"late")
        changes = [json.loads(watch.stdout.readline()) for watch in (whole, fresh)]
    with it.running("watch", it.url(), "--json", f"--from={changes[0]['cursor']}") as resumed:
        changes.append(json.loads(resumed.stdout.readline()))
    it.expect([425], "first changes", [line["name"] for line in changes], ["early", "late", "late"])


@story(380, needs_quiet=True)
def configs_that_do_not_work(it: Teller) -> None:
    it.config = it.configured(timeuot="1s")
    it.exits([380], "timeuot", "ls")
    it.config, start = it.configured(gateways=["127.0.0.1:1"]), time.monotonic()
    code, _, said = it.command("ls", "--timeout=4s")
    found = code, said.lower().count("refused") > 1, time.monotonic() - start > 3.9
    it.expect([411], "a command with no connection", found, (1, True, True))
