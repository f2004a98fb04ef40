"""A cluster with an S3 front and the bucket `video`, and mounts of it."""

import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, Self

Words = list[str | Path]


def until(what: str, condition: Callable[[], object], pause: float = 0.02) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(pause)


def is_mounted(folder: Path) -> bool:
    return f" {folder} " in Path("/proc/self/mounts").read_text()


def metric(node: dict[str, Any], name: str) -> float:
    with urllib.request.urlopen(node["metrics"], timeout=5) as page:
        found = re.findall(
            rf"^keelhaul_{name}(?:{{.*}})? (\S+)$", page.read().decode(), re.MULTILINE
        )
    return sum(map(float, found))


class Scene:
    def __init__(self, keelhaul: Path, scratch: str | None, grace: str = "5s") -> None:
        self.keelhaul, self.grace, self.stack = keelhaul, grace, ExitStack()
        self.folder = Path(self.stack.enter_context(tempfile.TemporaryDirectory(dir=scratch)))
        self.farm = self.folder / "farm"
        self.env = {name: it for name, it in os.environ.items() if not name.startswith("AWS_")}
        self.env |= {"KEELHAUL_CONFIG": f"{self.farm}/client.toml", "TMPDIR": str(self.folder)}
        self.env["AWS_EC2_METADATA_DISABLED"] = "true"

    def __enter__(self) -> Self:
        with ExitStack() as undo:
            undo.push(self)
            self.stack.callback(self.run, "cluster", "down", self.farm, "--force")
            up = ["--detach", "--storage=7", "--s3", f"--set=keeper.grace={self.grace}"]
            said = self.run("cluster", "up", self.farm, *up)
            self.env |= dict(re.findall(r"export (AWS_\w+)=(\S+)", said))
            self.run("mb", "kh://video")
            undo.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self.stack.close()

    def run(self, *words: str | Path) -> str:
        return subprocess.check_output([self.keelhaul, *words], env=self.env, text=True)

    def nodes(self, role: str) -> list[dict[str, Any]]:
        nodes = json.loads(self.run("cluster", "status", self.farm, "--json"))["nodes"]
        return [it for it in nodes if it["role"] == role]

    def fetched(self) -> float:
        return sum(metric(it, "downloaded_bytes_total") for it in self.nodes("gateway"))

    @contextmanager
    def program(self, command: Words, **more: Any) -> Iterator[subprocess.Popen[bytes]]:
        with subprocess.Popen(command, env=self.env, **more) as process:
            try:
                yield process
            finally:
                process.kill()

    @contextmanager
    def mounted(self, command: Words, folder: Path) -> Iterator[subprocess.Popen[bytes]]:
        with self.program(command, stdout=subprocess.DEVNULL) as process:
            until(f"{command[0]} has mounted", lambda: is_mounted(folder))
            try:
                yield process
            finally:
                subprocess.run(["fusermount3", "-uz", folder], check=True)
