"""Copies that are killed, and run again."""

import os
import random
import time
from typing import Any

from farm import until
from grey import narrow, total
from teller import Teller
from telling import story_apart

SIZE = 120 << 20


@story_apart(504)
def resume_copies(it: Teller, nemesis: Any) -> None:
    """The links are narrow, so that each copy can be killed when so much of it has moved."""
    gateways, file, back = nemesis.farm.all("gateway"), it.folder / "film", it.folder / "back"

    def interrupt(metric: str, *ends: object) -> None:
        before = total(gateways, metric)
        with narrow(gateways, "80mbit"), it.running("cp", *ends) as process:
            until(lambda: total(gateways, metric) - before > SIZE * 0.7, 60, 0.05)
            if process.poll() is not None:
                raise RuntimeError(f"cp has ended by itself: {process.stderr.read()}")
        time.sleep(1)

    def repeat(metric: str, *ends: object) -> float:
        before = total(gateways, metric)
        it.run("cp", *ends)
        return (total(gateways, metric) - before) / SIZE

    def spoil(path: Any) -> None:
        """It keeps its size and its date."""
        was = path.stat()
        with path.open("r+b") as opened:
            for at in range(random.randrange(1 << 20), was.st_size - 4, 16 << 20):
                os.pwrite(opened.fileno(), os.urandom(4), at)
        os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))

    file.write_bytes(os.urandom(SIZE))
    up = "uploaded_bytes_total", file, it.make().url("film")
    down = "downloaded_bytes_total", it.url("film"), back
    for change in ("nothing", "the source", "the draft"):
        if change != "the draft":
            interrupt(*up)
            if change == "the source":
                spoil(file)
            share = repeat(*up)
            if change == "nothing":
                it.expect([504], f"an upload has resumed, and sent {share:.0%}", share < 0.7)
        back.unlink(missing_ok=True)
        interrupt(*down)
        it.expect([504], "an interrupted download is at its place", back.exists(), False)
        if change == "the source":
            spoil(file)
            it.run("cp", *up[1:])
        for draft in it.folder.glob(".keelhaul-*-draft.part") if change == "the draft" else ():
            spoil(draft)
        share = repeat(*down)
        it.expect(
            [504], f"with {change} changed, it is whole", back.read_bytes() == file.read_bytes()
        )
        if change == "nothing":
            it.expect([504], f"a download has resumed, and got {share:.0%}", share < 0.7)
    interrupt(*up)
    it.soon(
        [504],
        "parts that nobody came back for",
        lambda: it.s3("GET", "?uploads").data.count(b"<Upload>"),
        0,
        90,
    )
