"""Which upload a follower gets, and how its follow ends."""

import asyncio
import contextlib
import http.client
import os
import select
import time
import urllib.parse
from collections.abc import Iterator
from typing import Any

from probes import code_of
from teller import Teller
from telling import story
from wire import Fixed, crc64, new_key


@contextlib.contextmanager
def writing(it: Teller, name: str, data: bytes, *options: str) -> Iterator[Any]:
    with it.running("cp", "-", it.url(name), "--live", *options) as writer:
        writer.stdin.write(data)
        time.sleep(2)
        yield writer


def heard(follower: Any) -> bytes:
    is_ready = select.select([follower.stdout], [], [], 10)[0]
    return os.read(follower.stdout.fileno(), 1000) if is_ready else b""


def ending(process: Any, data: bytes = b"") -> tuple[bytes, int]:
    return process.communicate(data, 30)[0], process.returncode


@contextlib.contextmanager
def getting(url: str, **headers: str) -> Iterator[Any]:
    host = urllib.parse.urlsplit(url).netloc
    with contextlib.closing(http.client.HTTPConnection(host, timeout=10)) as connection:
        connection.request("GET", url.partition(host)[2], headers=headers)
        yield connection.getresponse()


@story(255, needs_quiet=True)
def two_live_uploads(it: Teller) -> None:
    follow = "cat", "--follow", it.make().url("a")
    it.exits([254], 3, *follow)
    it.put("a", b"saved")
    it.expect([254], "a follow with no live upload", it.run(*follow), "saved")
    with writing(it, "a", b"1") as first, it.running(*follow) as early:
        it.expect([253], "a write of one byte", heard(early), b"1")
        with writing(it, "a", b"2") as second, it.running(*follow) as late:
            it.expect([255], "a new follower", heard(late), b"2")
            ending(second, b"second")
            it.expect([255], "its end", ending(late), (b"second", 0))
        ending(first, b"first")
        it.expect([255], "the earlier follower's end", ending(early), (b"first", 0))


@story(257, needs_quiet=True)
def follows_that_end_badly(it: Teller) -> None:
    follow = "cat", "--follow", it.make().url("a")
    with writing(it, "a", b"doomed", "--if-absent") as writer, it.running(*follow) as follower:
        it.expect([253], "a flush", heard(follower), b"doomed")
        it.put("a", b"rival")
        found = ending(writer)[1], b"not been saved" in follower.communicate(timeout=30)[1]
        it.expect([257], "a failed condition", (*found, follower.returncode), (4, True, 1))
    it.expect([258], "a follow after it", it.command(*follow)[:2], (0, "rival"))
    with (
        writing(it, "a", b"01") as writer,
        it.running(*follow, "--range=4-") as ahead,
        it.running(*follow, "--range=99-") as beyond,
    ):
        time.sleep(1)
        ending(writer, b"2345")
        it.expect([256], "a follow that began ahead", ending(ahead), (b"45", 0))
        it.expect([256], "one beyond the end fails", b"range" in beyond.communicate(timeout=30)[1])


@story(266, needs_quiet=True)
def follow_over_http(it: Teller) -> None:
    rules = "--cache-control=a=max-age=1", "--cache-control=*=max-age=9"
    url = it.make().presign("", "--prefix", "--follow", "--wait=1m", *rules)
    start, missing = time.monotonic(), it.fetch("HEAD", f"{url}a")
    it.expect([265], "a HEAD", (missing.status, time.monotonic() - start < 10), (404, True))
    it.exits([265], "10", "presign", it.url(), "--prefix", "--wait=11min")
    it.put("a", b"saved")
    found = [answer.getheader("cache-control") for answer in (missing, it.fetch("GET", f"{url}a"))]
    it.expect([269], "Cache-Control", found, ["no-store", "max-age=1"])
    with (
        writing(it, "a", b"0123456") as writer,
        getting(f"{url}a") as whole,
        getting(f"{url}a", range="bytes=1-3") as part,
    ):
        names = "transfer-encoding", "content-length", "etag", "last-modified"
        it.expect([266], "headers", [*map(whole.getheader, names)], ["chunked", None, None, None])
        span = part.getheader("content-range"), part.read(3)
        it.expect([267], "a range before the commit", span, ("bytes 1-3/*", b"123"))
        size = it.fetch("HEAD", f"{url}a").getheader("content-length")
        saved = size, it.fetch("GET", f"{url}a", range="bytes=-2").data
        it.expect([268], "a HEAD and a suffix", saved, ("5", b"ed"))
        ending(writer, b"789")
        it.expect([170, 266], "the whole", whole.read(), b"0123456789")
    with writing(it, "b", b"early") as writer, getting(f"{url}b") as revoked:
        revoked.read(5)
        it.run("presign", "--revoke", url)
        time.sleep(3)
        ending(writer, b"secret")
        rest = None
        with contextlib.suppress(ConnectionError, http.client.IncompleteRead):
            rest = revoked.read(1)
        it.expect([270], "what a revoked follow gets", rest, None)


@story(264, needs_quiet=True)
def write_live_over_http(it: Teller) -> None:
    url = it.make().presign("", "--prefix", "--live", "--method=PUT")

    def chunks(name: str, right: bytes) -> Iterator[bytes]:
        yield b"first"
        with it.running("cat", "--follow", "--wait=3s", it.url(name)) as follower:
            it.expect([264], f"what a follower has of half of {name}", heard(follower), right)
        yield b"last"

    for name, right in {"1.ts": b"first", "index.m3u8": b""}.items():
        it.fetch("PUT", url + name, chunks(name, right))
        it.expect([264], "what is saved", it.get(name), b"firstlast")


@story(259, needs_quiet=True)
def differ_from_a_preview(it: Teller) -> None:
    request = {1: it.make().bucket, 2: "a", 3: new_key(), 7: Fixed(0), 10: Fixed(1)}

    async def put() -> None:
        async with it.link() as link, link.open("put", request) as stream:
            await stream.send(b"seen", 2**64 - 1, 0, 4)
            await stream.send(b"other", 0, 0, 5)
            stream.end({1: 5, 2: Fixed(crc64(b"other"))})
            await stream.answer()

    it.expect([259], "its end", (asyncio.run(code_of(put())), it.get("a")), ("Invalid", "NotFound"))
