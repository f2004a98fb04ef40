"""Copies that are killed, and run again."""

import contextlib
import os
import random
import time
from typing import Any

from farm import until
from grey import narrow, total
from notes import start_all
from teller import Teller
from telling import story_apart

SIZE = 120 << 20


def spoil(path: Any, every: int = 16 << 20) -> None:
    """It keeps its size and its date."""
    was = path.stat()
    with path.open("r+b") as opened:
        for at in range(random.randrange(1 << 20), was.st_size - 4, every):
            os.pwrite(opened.fileno(), os.urandom(4), at)
    os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))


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


@story_apart(504)
def resume_uploads_beside_faults(it: Teller, nemesis: Any) -> None:
    """Each is killed within its parts, again and again. A node dies, a twin runs, or the source changes."""
    farm, file, url = nemesis.farm, it.folder / "film", it.make().url("film")
    gateways = farm.all("gateway")

    def saved() -> bytes:
        it.run("cp", url, back := it.folder / "back")
        return back.read_bytes()

    it.put("film", old := b"old")
    for trouble in ("a node", "a twin", "the source", "the power"):
        file.write_bytes(os.urandom(random.randrange(SIZE // 2, SIZE)))
        for _ in range(3):
            goal = total(gateways, "uploaded_bytes_total") + file.stat().st_size // 4
            with narrow(gateways, "100mbit"), contextlib.ExitStack() as copies:
                for _ in range(1 + (trouble == "a twin")):
                    copies.enter_context(it.running("cp", file, url))
                until(lambda at=goal: total(gateways, "uploaded_bytes_total") > at, 20, 0.05)
                if trouble == "a node":
                    (node := nemesis.pick("gateway", "storage", "catalog")).kill()
                    node.start()
                    time.sleep(1)
            if trouble == "the power":
                farm.power_cut(farm.all())
                start_all(nemesis, but=[])
            nemesis.heal()
            is_whole = (found := saved()) in (old, file.read_bytes())
            it.expect([2], f"with {trouble}, a killed copy leaves one whole version", is_whole)
            old = found
            if trouble == "the source":
                spoil(file, 2 << 20)
        with it.running("cp", file, url) if trouble == "a twin" else contextlib.nullcontext():
            it.run("cp", file, url)
        it.expect([504], f"with {trouble}, it is whole", (old := saved()) == file.read_bytes())
