"""A bucket as a folder: `run` and `mount`."""

import contextlib
import errno
import os
import random
import re
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from errands import Dropped
from farm import until
from teller import Teller
from telling import story


def is_mounted(folder: Path) -> bool:
    return f" {folder} " in Path("/proc/self/mounts").read_text()


def refusal(call: Callable[..., object], *arguments: object) -> str | None:
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno or 0]
    return None


def job(it: Teller, script: str) -> Any:
    (spool := it.folder / "spool").mkdir(exist_ok=True)
    words = [it.scene["program"], "run", it.url(), it.folder / "v", f"--spool={spool}"]
    words += ["--config", it.config, "--", "sh", "-c", f"cd v; {script}"]
    pipe = subprocess.PIPE
    return subprocess.Popen(words, cwd=it.folder, stdin=pipe, stdout=pipe, stderr=pipe)


def ending(it: Teller, script: str) -> int:
    with job(it, script) as process:
        it.note("run", script, *(said := process.communicate(timeout=90))[::-1])
    if process.returncode == 1 and not it.is_quiet:
        raise Dropped(said)
    return int(process.returncode)


@contextlib.contextmanager
def mounted(it: Teller, name: str, *options: str) -> Iterator[Path]:
    (folder := it.folder / name).mkdir()
    with it.running("mount", it.url(), folder, *options) as process:
        if not until(lambda: is_mounted(folder), 20, 0.05):
            raise Dropped("nothing is mounted")
        try:
            yield folder
        finally:
            process.kill()
            it.soon([511], "a killed mount is still there", lambda: is_mounted(folder), False)


@story(505)
def jobs_in_a_folder(it: Teller) -> None:
    it.make("--feed").put("old", b"old")
    it.put("spent", b"spent")
    it.expect([505], "a job that fails", ending(it, "echo a > old; rm spent; exit 7"), 7)
    killed = "sh -c 'exec > old; echo half; kill -9 $$'; true"
    with job(it, killed) as process:
        it.expect([505], "a job whose writer is killed succeeds", process.wait(90) == 0, False)
    with job(it, "echo a > old; rm spent; echo written; read line") as process:
        process.stdout.readline()
        process.kill()
    it.soon([511], "a killed job's mount is there", lambda: is_mounted(it.folder / "v"), False)
    it.expect([511], "what is in its spool", [*(it.folder / "spool").iterdir()], [])
    it.expect([505], "after those jobs", (it.get("old"), it.get("spent")), (b"old", b"spent"))
    script = "rm spent; echo 1 > list; echo 2 > b; echo 3 > tmp; mv tmp a; echo 4 >> list"
    it.expect([506], "a job that succeeds", ending(it, script), 0)
    found = it.names(), it.get("list"), it.get("a")
    it.expect([506], "what it has saved", found, (["a", "b", "list", "old"], b"1\n4\n", b"3\n"))


@story(506, needs_quiet=True)
def a_job_whose_save_fails(it: Teller) -> None:
    script = "echo 1 > z; set -C; echo 2 > taken; set +C; echo 3 > a; echo written; read line"
    with job(it.make(), script) as process:
        process.stdout.readline()
        it.put("taken", b"theirs")
        process.communicate(b"\n", 90)
    found = bool(process.returncode), it.names(), it.get("taken")
    it.expect([506, 509], "it has saved nothing", found, (True, ["taken"], b"theirs"))


@story(507, needs_quiet=True)
def a_mount_and_a_job(it: Teller) -> None:
    it.make().put("film", first := os.urandom(6 << 20))
    it.put("no//path", b"bytes")
    with mounted(it, "one") as one:
        with (one / "film").open("rb") as reader:
            start = reader.read(10)
            with job(it, "printf second > film; echo written; read line") as process:
                process.stdout.readline()
                it.expect([505], "the old file stays until the job ends", it.get("film") == first)
                process.communicate(b"\n", 90)
            it.expect([506], "a job that has ended", it.get("film"), b"second")
            it.expect([508], "a new open", (one / "film").read_bytes(), b"second")
            it.expect([508], "an open file keeps its version", start + reader.read() == first)
        calls: list[Any] = [
            (os.open, one / "film", os.O_WRONLY | os.O_TRUNC),
            (os.open, one / "new", os.O_WRONLY | os.O_CREAT),
            (os.rename, one / "film", one / "new"),
            (os.unlink, one / "film"),
        ]
        it.expect([507], "changes", [refusal(*call) for call in calls], ["EROFS"] * 4)
        it.expect([509], "a name that is no path", [*one.glob("no/*")], [])
    script = "ln -s film link || ln film link || (echo in place 1<> film) || exit 9"
    it.expect([509], "links, and a change in place", ending(it, script), 9)
    it.expect([507, 509], "after those", (it.get("film"), it.get("new")), (b"second", None))


@story(510, needs_quiet=True)
def stalled_files(it: Teller) -> None:
    def memory_mib() -> int:
        """Of the process that has the mount among its arguments."""
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if b"--memory" in (words := (process / "cmdline").read_bytes()):
                    found = re.search(r"RssAnon:\s*(\d+)", (process / "status").read_text())
                    sizes.extend([int(found[1]) >> 10] if found and bytes(at) in words else [])
        return max(sizes)

    sizes: list[int] = []
    it.make().put("film", data := os.urandom(20 << 20))
    with mounted(it, "one", "--memory=16MiB") as at, contextlib.ExitStack() as files:
        before = memory_mib()
        for _ in range(60):
            files.enter_context((at / "film").open("rb")).read(2 << 20)
        it.expect([510], "a read beside 60 stalled files", (at / "film").read_bytes() == data)
        # Its threads and its allocator may take 32 MiB.
        it.expect([510], f"they take {memory_mib() - before} MiB", sizes[-1] - before <= 16 + 32)


@story(508)
def readers_that_seek(it: Teller) -> None:
    """They share little memory for reading ahead, and their reads begin and end anywhere."""

    def is_read_rightly(name: str) -> bool:
        data, at = films[name], 0
        with (folder / name).open("rb", buffering=0) as file:
            for _ in range(40):
                at = random.choice([at] * 6 + [random.randrange(len(data)), len(data) - 9])
                size = random.choice([1, 4097, 128 << 10, random.randrange(1, 1 << 20)])
                if os.pread(file.fileno(), size, at) != data[at : at + size]:
                    return False
                at += size
        return True

    films = {name: os.urandom(random.randrange(1 << 20, 5 << 20)) for name in "ab"}
    it.make()
    for name, data in films.items():
        it.put(name, data)
    with mounted(it, "one", "--memory=16MiB") as folder, ThreadPoolExecutor(6) as threads:
        try:
            found = list(threads.map(is_read_rightly, "ababab"))
        except OSError as error:
            raise Dropped(repr(error)) from None
    it.expect([6, 508], "each reader gets its file's bytes", found, [True] * 6)
