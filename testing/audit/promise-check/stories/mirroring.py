"""Mirrors, and copies to a second cluster."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from farm import until
from teller import Teller
from telling import story

from stories.commands import write_files


@contextlib.contextmanager
def second_site(it: Teller, name: str) -> Iterator[Teller]:
    """A bucket of the same name at a new `keelhaul serve`, which only the command reaches."""
    site, pipe = it.elsewhere(), subprocess.DEVNULL
    site.bucket, site.config = it.bucket, it.folder / name / "client.toml"
    command = ["setpriv", "--pdeathsig=KILL", it.scene["program"], "serve", it.folder / name]
    with subprocess.Popen(command, stdout=pipe, stderr=pipe) as server:
        try:
            until(site.config.exists, 30)
            site.run("mb", site.url(), "--feed")
            yield site
        finally:
            server.kill()


def mirror(source: Teller, dest: Teller, *options: str) -> tuple[str, ...]:
    return "mirror", source.url(), dest.url(), f"--dest-config={dest.config}", *options


@story(285)
def mirror_with_the_least_rights(it: Teller) -> None:
    dest = it.make("--feed").elsewhere().make()
    for name in ("a", "b", "c"):
        it.s3_must("PUT", name, name, x_amz_tagging="k=v", x_amz_meta_take="2", content_type="a/b")
    reader, writer = it.granted("read,list"), dest.granted("read,write,list,manage")
    reader.exits([297], 0, *mirror(it, writer, "--once"))
    ends = [(end.metadata("a"), end.s3("HEAD", "a").getheader("etag")) for end in (dest, it)]
    it.expect([284], "a copy's metadata and ETag", *ends)
    it.must("delete", "b")
    it.run(*mirror(it, dest, "--once"))
    it.expect([285], "without --delete", dest.names(), ["a", "b", "c"])
    same = dest.versions("a")
    it.run(*mirror(it, dest, "--forget"))
    it.put("c", b"C")
    it.run(*mirror(it, dest, "--once", "--delete"))
    it.expect([285], "with --delete", dest.names(), ["a", "c"])
    it.expect([289], "after --forget", (dest.versions("a"), dest.get("c")), (same, b"C"))


@story(295, needs_quiet=True)
def a_mirror_vouches(it: Teller) -> None:
    dest, written = it.make("--feed").elsewhere().make(), {}

    def place() -> Any:
        return (dest.lines("bucket", "show", dest.url())[0]["mirrors"] or [{}])[0]

    for _ in range(3):  # Each mirror is killed, and the next goes on.
        with it.running(*mirror(it, dest)):
            for _ in range(25):
                it.put(name := str(time.time()), b"frames")
                written[name] = time.time() * 1000
                time.sleep(0.2)
        complete = place().get("complete_ms") or 0
        due = {name for name, when in written.items() if when < complete}
        it.expect([295], "what it vouches for and lacks", due - {*dest.names()}, set())
    it.expect([288], "the last mirror has saved its place", len(due) > 50)
    time.sleep(4)
    it.expect([294], "a dead mirror's lag rises", place()["lag_seconds"] >= 4)


@story(347, needs_quiet=True)
def back_up_to_a_single_server(it: Teller) -> None:
    names, metadata = ["../up", "a b\x01", "show", "show/", "show//1.ts"], ("a/b", {"k": "v"})
    back = it.make("--feed").elsewhere().make()
    for name in names:
        it.put(name, name.encode(), {5: {1: "a/b", 2: {1: "k", 2: "v"}}})
    with second_site(it, "backup") as site:
        it.run(*mirror(it, site, "--once"))
        site.run("cp", "-r", site.url(), back.url(), f"--dest-config={back.config}")
        found = {name: back.get(name) for name in back.names()}
        it.expect([347], "what is put back", found, {name: name.encode() for name in names})
        it.expect([301, 347], "its metadata", back.metadata("show"), metadata)
        site.run(*mirror(site, copy := it.elsewhere().make(), "--once", "--delete"))
    with second_site(it, "impostor") as site:
        site.run("cp", "-", site.url("other"))
        site.exits([290], "replaced", *mirror(site, copy, "--once", "--delete"))
        it.expect([290], "the copies, after another cluster's mirror", copy.names(), names)
    inside = it.url("show/"), it.url("show/in/"), f"--dest-config={it.configured()}"
    it.exits([301], "", "sync", *inside)


@story(299, needs_quiet=True)
def move_to_a_second_site_and_back(it: Teller) -> None:
    west = it.make("--feed", "--keep-old=1d").elsewhere().make("--feed")
    writer, same = west.granted("all"), it.put("same", b"same")
    it.put("film", b"first cut")
    with it.running(*mirror(it, writer, "--delete")) as process:
        it.soon([187], "the copies", west.names, ["film", "same"], 30)
        process.send_signal(signal.SIGSTOP)
        start, stranded = time.monotonic(), it.put("film", b"second cut")
        it.expect([283], "a put beside a paused mirror is quick", time.monotonic() - start < 5)
        it.run("admin", "revoke", writer.token)
        process.send_signal(signal.SIGCONT)
        time.sleep(4)
    it.expect([299], "after a revoked mirror has woken", west.get("film"), b"first cut")
    west.put("film", b"third cut")
    west.run(*mirror(west, it, "--once", "--delete"))
    found = it.get("film"), it.get("film", stranded), it.versions("same")
    it.expect([300], "after a mirror back", found, (b"third cut", b"second cut", [same]))
    west.config = west.configured(gateways=["127.0.0.1:1"], timeout="2s")
    it.exits([291], 1, *mirror(it, west, "--once"))


@story(286, needs_quiet=True)
def a_mirror_wakes_after_deletes(it: Teller) -> None:
    dest = it.make("--feed").elsewhere().make()
    it.put("stays", b"")
    with it.running(*mirror(it, dest, "--delete")) as sleeper:
        it.soon([187], "the first copy", dest.names, ["stays"], 30)
        write_files(it.folder / "in", {str(number): "x" * 99_000 for number in range(100)})
        it.run("cp", "-r", it.folder / "in", it.url("in"))
        sleeper.send_signal(signal.SIGSTOP)
        it.run("rm", "-r", it.url("in"))
        it.run(*mirror(it, dest, "--once", "--delete"))
        sleeper.send_signal(signal.SIGCONT)
        seen = {name for _ in range(30) for name in dest.names()}
    it.expect([188, 286], "the names that are seen once it has woken", seen, {"stays"})
