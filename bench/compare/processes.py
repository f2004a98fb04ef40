"""Starting and stopping programs. Only those that were started here are ever signalled."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path


class Failed(Exception):
    """A system could not be started, or could not finish a workload."""


def pinned(command: Iterable[object], cores: list[int]) -> list[str]:
    """The same command, confined to `cores` along with whatever it starts."""
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)]


def run(*command: object, timeout: float = 180) -> str:
    """Runs a command to its end, and returns its output."""
    words = list(map(str, command))
    try:
        done = subprocess.run(words, capture_output=True, text=True, timeout=timeout, check=False)
    except subprocess.TimeoutExpired as error:
        raise Failed(str(error)) from None
    if done.returncode != 0:
        raise Failed(f"{' '.join(words)}: {done.stderr.strip()[-600:]}")
    return done.stdout


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def free_port() -> int:
    """A port below the ephemeral range. The one 10,000 higher, for SeaweedFS, is free too."""
    while True:
        port = random.randrange(11_000, 21_000)
        if not is_listening(port) and not is_listening(port + 10_000):
            return port


class Daemons(contextlib.AbstractContextManager):
    """Servers that are killed when the block ends. Each logs to a file in `folder`."""

    def __init__(self, folder: Path, cores: list[int]):
        self.folder, self.cores = folder, cores
        self.running: dict[str, subprocess.Popen] = {}

    def start(self, name: str, *command: object) -> int:
        with open(self.folder / f"{name}.log", "wb") as log:
            self.running[name] = subprocess.Popen(
                pinned(command, self.cores),
                cwd=self.folder,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        return self.running[name].pid

    def pids(self) -> list[int]:
        return [process.pid for process in self.running.values()]

    def wait_until(self, what: str, holds: Callable[[], bool], seconds: float = 180) -> None:
        deadline = time.monotonic() + seconds
        while not holds():
            for name, process in self.running.items():
                if process.poll() is not None:
                    log = (self.folder / f"{name}.log").read_text(errors="replace")
                    raise Failed(f"{name} ended: {log[-600:]}")
            if time.monotonic() > deadline:
                raise Failed(f"gave up waiting for {what}")
            time.sleep(0.2)

    def __exit__(self, *_) -> None:
        for process in self.running.values():
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
        for process in self.running.values():
            process.wait()
