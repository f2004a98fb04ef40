"""Holds 1,000 files open, each stalled after 2 MiB, and reads others beside them"""

import argparse
import os
import re
import resource
import time
from contextlib import ExitStack
from pathlib import Path

from .scene import Scene, Words

MIB = 1 << 20
FILES, SIZE, READ, SMALL_FILES = 1000, 5 * MIB, 2 * MIB, 1000


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--memory", type=int, default=64, help="in MiB")
    parser.add_argument("--rest", type=int, default=300, help="seconds, once they are replaced")
    parser.add_argument("--grace", default="2m", help="the keeper's")


def measure(scene: Scene, options: argparse.Namespace) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (4 * FILES,) * 2)
    body, source, folder = os.urandom(SIZE), scene.folder / "source", scene.folder / "mount"
    source.mkdir()

    def upload(name: str, count: int, data: bytes) -> None:
        """Each is an object of its own, so they share no page in the kernel."""
        (source / name).mkdir(exist_ok=True)
        (source / f"{name}.bytes").write_bytes(data)
        for link in (source / name / str(it) for it in range(count)):
            link.unlink(missing_ok=True)
            link.hardlink_to(source / f"{name}.bytes")
        scene.run("cp", "-r", f"{source / name}/", f"kh://video/{name}/")

    upload("stalled", FILES, body)
    for phase in ("alone", "beside", "after"):
        upload(f"{phase}-small", SMALL_FILES, body[:8000])
        upload(f"{phase}-large", 1, body * 40)

    def show(phase: str, pid: int) -> None:
        times, most = [], 0
        for number in range(SMALL_FILES):
            start = time.monotonic()
            assert (folder / f"{phase}-small/{number}").read_bytes() == body[:8000]
            times.append(time.monotonic() - start)
        resting, start = heap_mib(pid), time.monotonic()
        with open(folder / f"{phase}-large/0", "rb") as file:
            while piece := file.read(SIZE):
                assert piece == body
                most = max(most, heap_mib(pid))
        rate, p99 = 40 * SIZE / (time.monotonic() - start), sorted(times)[SMALL_FILES * 99 // 100]
        print(
            f"{phase:7} small p99 {p99 * 1e3:.1f} ms, heap {resting} MiB;"
            f" a large file at {rate / 1e6:.0f} MB/s, heap up to {most} MiB",
            flush=True,
        )

    command: Words = [
        scene.keelhaul,
        "mount",
        "kh://video",
        folder,
        f"--memory={options.memory}MiB",
    ]
    with scene.mounted(command, folder) as mount:
        show("alone", mount.pid)
        with ExitStack() as stack:
            files, most = [], 0
            for number in range(FILES):
                files.append(stack.enter_context(open(folder / f"stalled/{number}", "rb")))
                assert all(files[-1].read(MIB // 8) for _ in range(8 * READ // MIB))
                most = max(most, heap_mib(mount.pid))
            print(f"while they were opened, heap up to {most} MiB")
            show("beside", mount.pid)
            upload("stalled", FILES, b"newer")
            time.sleep(options.rest)
            assert all(file.read() == body[READ:] for file in files)
            print(f"all were read to their ends, {options.rest} s after they were replaced")
        show("after", mount.pid)


def heap_mib(pid: int) -> int:
    (kib,) = re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(kib) >> 10
