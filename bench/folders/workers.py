"""Programs that fight over a few names through mounts, and note what they were told."""

import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from .scene import Scene, Words, until

Call = dict[str, Any]

WORKERS = 6
NAMES = [f"film-{it}" for it in range(4)]
# One put, one chunk, and parts.
SIZES = [0] * 12 + [1 << 20] * 3 + [17 << 20]


def body_of(size: int) -> bytes:
    """A write is known by its size."""
    return random.Random(size).randbytes(size)


class Worker:
    def __init__(self, scene: Scene, number: int, folders: list[Path]) -> None:
        self.scene, self.number, self.folders = scene, number, folders
        self.log, self.serial = scene.folder / f"calls-{number}", number

    def work(self, end: float) -> None:
        ways = [self.read] * 12 + [self.write] * 4 + [self.rename, self.die, self.job]
        while time.monotonic() < end:
            self.call(random.choice(ways), random.choice(NAMES))
            time.sleep(0.01)

    def read_back(self) -> None:
        for name in NAMES:
            until("a mount serves", partial(self.call, self.read, name, "read-back"))

    def call(self, way: Callable[[int, Call], None], name: str, label: str = "") -> bool:
        """Gives false if no mount is there. The bare folder is not written."""
        try:
            root = os.open(random.choice(self.folders), os.O_DIRECTORY)
        except OSError:
            return False
        self.serial += WORKERS
        call: Call = {"way": label or way.__name__, "name": name, "status": "ok", "reason": ""}
        call |= {"size": random.choice(SIZES) + self.serial, "closed": None}
        try:
            if os.fstat(root).st_dev == self.scene.folder.stat().st_dev:
                return False
            call["start"] = time.monotonic_ns()
            way(root, call)
        except (OSError, subprocess.CalledProcessError) as error:
            if "start" not in call:
                return False
            is_absent = way == self.read and isinstance(error, FileNotFoundError)
            status = "not_found" if is_absent else "unknown" if call["closed"] else "failed"
            call |= {"status": status, "reason": str(error)}
        finally:
            os.close(root)
        with self.log.open("a") as log:
            print(json.dumps(call | {"end": time.monotonic_ns()}), file=log)
        return True

    def read(self, root: int, call: Call) -> None:
        with open(os.open(call["name"], os.O_RDONLY, dir_fd=root), "rb") as file:
            data = file.read(100)
            time.sleep(random.choice([0, 0, 0.05]))
            data += file.read()
        call["size"] = len(data)
        if data != body_of(len(data)):
            call |= {"status": "wrong", "reason": "wrong bytes"}

    def fill(self, root: int, name: str, size: int, before_close: Callable[[], None]) -> None:
        """Its header comes last, as a muxer's does."""
        file = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, dir_fd=root)
        try:
            body = body_of(size)
            for piece, offset in (bytes(8) + body[8:], 0), (body[:8], 0):
                if os.pwrite(file, piece[:size], offset) < len(piece[:size]):
                    raise OSError("a short write")
            before_close()
        finally:
            os.close(file)

    def write(self, root: int, call: Call) -> None:
        self.fill(root, call["name"], call["size"], lambda: call.update(closed=time.monotonic_ns()))

    def rename(self, root: int, call: Call) -> None:
        self.fill(root, draft := f"draft-{self.serial}", call["size"], lambda: None)
        call["closed"] = time.monotonic_ns()
        os.rename(draft, call["name"], src_dir_fd=root, dst_dir_fd=root)

    def die(self, root: int, call: Call) -> None:
        if not (child := os.fork()):
            try:
                self.fill(
                    root, call["name"], call["size"], lambda: signal.raise_signal(signal.SIGKILL)
                )
            finally:
                os._exit(1)
        os.waitpid(child, 0)
        call["status"] = "aborted"

    def job(self, _: int, call: Call) -> None:
        source, folder = (self.scene.folder / f"{it}-{self.number}" for it in ("source", "job"))
        source.write_bytes(body_of(call["size"]))
        call["closed"] = time.monotonic_ns()
        copy: Words = ["cp", source, folder / call["name"]]
        self.scene.run("run", "kh://video", folder, "--", *copy)
