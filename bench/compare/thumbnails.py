"""20,000 thumbnails copied up with each system's usual tools, timed from start to exit."""

import math
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from .processes import Failed, pinned
from .systems import SYSTEMS
from .systems.common import Cluster, Setup
from .trial import Rig

FILES = 20_000
TRANSFERS = 128

# Each tool, and the system that it copies to.
TOOLS = {"keelhaul": "keelhaul", "rclone": "ceph", "aws": "ceph"}


def race(rig: Rig, tools: list[str]) -> Iterator[tuple[str, float]]:
    """Each tool's seconds, on a new cluster. A copy counts only if every file is then listed."""
    with tempfile.TemporaryDirectory(prefix="keelhaul-thumbnails-", dir=rig.scratch) as source:
        make_files(Path(source))
        for tool in tools:
            with tempfile.TemporaryDirectory(prefix="keelhaul-bench-", dir=rig.scratch) as name:
                setup = Setup(
                    rig.keelhaul, Path(name), rig.server_cores, 1, rig.gateway_memory, rig.settings
                )
                with SYSTEMS[TOOLS[tool]].start(setup) as cluster:
                    yield tool, copy(rig, tool, cluster, source, Path(name))


def make_files(folder: Path) -> None:
    """Their sizes are those of farm-mix's thumbnails."""
    chance = random.Random(1)
    for number in range(FILES):
        size = min(max(chance.lognormvariate(math.log(10 << 10), 0.9), 2 << 10), 256 << 10)
        (folder / f"{number:05}.jpg").write_bytes(chance.randbytes(int(size)))
    os.sync()


def copy(rig: Rig, tool: str, cluster: Cluster, source: str, folder: Path) -> float:
    environment = os.environ | cluster.environment
    environment["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{environment['PATH']}"
    if tool == "keelhaul":
        common = [rig.keelhaul, *cluster.flags]
        bucket = "kh://thumbs/"
        steps = [["mb", bucket], ["cp", "-r", source, bucket], ["ls", "-r", bucket]]
    elif tool == "rclone":
        # With nothing to compare and nothing read back, it sends one request a file.
        common = ["rclone", "--s3-provider=Ceph", "--s3-env-auth", "--s3-no-head"]
        common += [f"--s3-endpoint={cluster.flags[1]}", f"--transfers={TRANSFERS}"]
        common += ["--ca-cert", environment.pop("AWS_CA_BUNDLE")]
        bucket = ":s3:thumbs"
        upload = ["copy", "--no-check-dest", "--s3-no-check-bucket", source, bucket]
        steps = [["mkdir", bucket], upload, ["lsf", bucket]]
    else:
        config = folder / "aws.conf"
        config.write_text(f"[default]\ns3 =\n  max_concurrent_requests = {TRANSFERS}\n")
        environment["AWS_CONFIG_FILE"] = str(config)
        environment["AWS_REQUEST_CHECKSUM_CALCULATION"] = "when_required"
        common = ["aws", f"--endpoint-url={cluster.flags[1]}", "--region=us-east-1", "s3"]
        bucket = "s3://thumbs/"
        steps = [["mb", bucket], ["cp", "--recursive", "--quiet", source, bucket], ["ls", bucket]]

    def call(words: list[str]) -> str:
        command = pinned([*common, *words], rig.client_cores)
        done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise Failed(f"{tool} {words[0]}: {done.stderr.strip()[-300:]}")
        return done.stdout

    make_bucket, upload, listing = steps
    call(make_bucket)
    started = time.monotonic()
    call(upload)
    seconds = time.monotonic() - started
    if (listed := call(listing).count(".jpg")) != FILES:
        raise Failed(f"{tool} left {listed} objects")
    return seconds
