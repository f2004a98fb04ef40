"""Programs that fight over a few names, through mounts and jobs, and note what they were told."""

import json
import os
import random
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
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
        ways = [self.read] * 12 + [self.write] * 2 + [self.rename, self.die]
        while time.monotonic() < end:
            self.call(random.choice(ways), random.choice(NAMES))
            time.sleep(0.01)

    def read_back(self) -> None:
        for name in NAMES:
            until("a mount serves", partial(self.call, self.read, name, "read-back"))

    def call(self, way: Callable[[int, Call], None], name: str, label: str = "") -> bool:
        """Gives false if no mount is there."""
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

    def job(self, call: Call, script: str) -> None:
        """The script has the body in $1, and is to write it to $2."""
        source, folder = (self.scene.folder / f"{it}-{self.number}" for it in ("source", "job"))
        source.write_bytes(body_of(call["size"]))
        call["closed"] = time.monotonic_ns()
        job: Words = ["sh", "-ec", script, "job", source, folder / call["name"]]
        command: Words = [self.scene.keelhaul, "run", "kh://video", folder, "--", *job]
        subprocess.run(command, env=self.scene.env, stderr=subprocess.DEVNULL, check=True)

    def write(self, _: int, call: Call) -> None:
        """Its header comes last, as a muxer's does."""
        body = '{ head -c 8 /dev/zero; tail -c +9 "$1"; } | head -c $(wc -c < "$1") > "$2"'
        self.job(call, f'{body}; dd if="$1" of="$2" bs=8 count=1 conv=notrunc')

    def rename(self, _: int, call: Call) -> None:
        self.job(call, 'cp "$1" "$2.tmp"; mv "$2.tmp" "$2"')

    def die(self, _: int, call: Call) -> None:
        with suppress(subprocess.CalledProcessError):
            self.job(call, """sh -c 'cat "$0"; kill -KILL $$' "$1" > "$2" || true""")
        call["status"] = "aborted"
