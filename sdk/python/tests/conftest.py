"""One real cluster for all the tests, and a bucket for each."""

import io
import itertools
import json
import mmap
import os
import random
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import keelhaul
import pytest

MIB = 1 << 20
TIMEOUT_S = 180
_numbers = itertools.count()


def noise(size: int, seed: int = 0) -> bytes:
    return random.Random(seed).randbytes(size)


def run(*command, **options) -> str:
    """Runs a command that must succeed, and returns what it printed."""
    command = [str(word) for word in command]
    done = subprocess.run(
        command, check=False, capture_output=True, text=True, timeout=TIMEOUT_S, **options
    )
    assert done.returncode == 0, f"{command} exited {done.returncode}\n{done.stdout}{done.stderr}"
    return done.stdout


class Cluster:
    def __init__(self, folder: Path):
        self.folder, self.config = folder, folder / "client.toml"

    def nodes(self) -> list[dict]:
        return json.loads(run("keelhaul", "cluster", "status", self.folder, "--json"))["nodes"]

    def gateways(self) -> list[dict]:
        return [node for node in self.nodes() if node["role"] == "gateway"]

    def assert_no_crash(self):
        """No test would see one, since a client tries again when a node fails it."""
        for node in self.nodes():
            log = Path(node["log"]).read_text(errors="replace")
            _, panic, reason = log.partition("panicked at")
            assert not panic, f"{node['name']} has {panic}{reason[:300]}"
            assert node["pid"], f"{node['name']} has ended by itself: {log[-1000:]}"

    @contextmanager
    def without(self, gateway: dict):
        os.kill(gateway["pid"], signal.SIGKILL)
        try:
            yield
        finally:
            run("keelhaul", "cluster", "start", self.folder, gateway["name"])

    @contextmanager
    def frozen(self):
        pids = [gateway["pid"] for gateway in self.gateways()]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            # A gateway serves on until one of its threads has had a core, and taken the signal.
            while not all(") T " in Path(f"/proc/{pid}/stat").read_text() for pid in pids):
                time.sleep(0.001)
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster") / "farm")
    shape = ["--gateways=2", "--storage=3", "--catalog-shards=1"]
    try:
        run("keelhaul", "cluster", "up", cluster.folder, "--detach", *shape)
        os.environ["KEELHAUL_CONFIG"] = str(cluster.config)
        yield cluster
        cluster.assert_no_crash()
    finally:
        run("keelhaul", "cluster", "down", cluster.folder)
        run("rm", "-r", cluster.folder)


@pytest.fixture(scope="session")
def client(cluster):
    with keelhaul.Client(timeout=TIMEOUT_S) as client:
        yield client


@pytest.fixture
def bucket(client):
    name = f"bucket-{next(_numbers)}"
    client.create_bucket(name)
    return name


@pytest.fixture
def old(client, bucket):
    """An object that the test must leave as it is."""
    written = client.put(bucket, "old", b"old")
    yield bucket, "old"
    assert client.head(bucket, "old").version == written.version


def fail_unseen(file):
    """Writes half a job's output. Native code then raises, and another wrapper hides that."""

    class Stage(io.BufferedIOBase):
        def __init__(self):
            self.held = mmap.mmap(-1, len("half"))
            self.write = self.held.write

        def writable(self):
            return True

        def close(self):
            super().close()
            file.write(self.held[:])
            file.close()

    with io.TextIOWrapper(Stage()) as text:
        text.write("half")
        text.flush()
        text.write("tail")
