"""A copy that is repeated after an interruption is not counted until it commits, so no quota stops it.

Promises 244 and 240: a quota is passed by two seconds of uploads and 96 MiB at most.

A copy of 500 MiB, into a bucket whose quota is 100 MiB, is killed after its first checkpoint. It is run
again with the same key, as a client does by itself when it loses its gateway. The quota should stop it.
Disks are throttled to 40 MB/s. With --control, the second run has another key.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import scene

MIB = 1 << 20


def serve(home, *settings):
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    server = scene.spawn(
        "serve", home, *(f"--set=storage.throttle.{it}" for it in settings), **quiet
    )
    scene.need(scene.until(lambda: scene.kh("ls").returncode == 0, 60), "no server")
    return server


def used():
    lines = map(json.loads, scene.must("quota", "--json").splitlines())
    return next(it for it in lines if it.get("bucket") == "small")


def play():
    home = Path(os.environ["SCENE_WORK"]) / "store"
    os.environ["KEELHAUL_CONFIG"] = str(home / "client.toml")
    server = serve(home)
    scene.must("mb", "kh://b")
    scene.must("mb", "kh://small")
    scene.must("cp", "-", "kh://b/master", input=bytes(500 * MIB))
    scene.must("admin", "quota", "default", "--bucket=small", "--space=100MiB")
    server.send_signal(signal.SIGTERM)
    server.wait(30)
    serve(home, "operations=100000", "rate=40MB/s", "cache=1MiB")

    copy = ("cp", "kh://b/master", "kh://small/master")
    first = scene.spawn(*copy, "--idempotency-key=one")
    scene.need(scene.until(lambda: used()["unfinished_bytes"], 30), "no checkpoint was made")
    first.kill()
    began = time.monotonic()
    done = scene.kh(*copy, f"--idempotency-key={'two' if scene.IS_CONTROL else 'one'}", within=200)
    took, total = time.monotonic() - began, used()["bytes"]
    seen = f"the copy exited with {done.returncode} after {took:.0f} s, and the bucket has {total // MIB} MiB"
    return total > (100 + 96) * MIB + 2 * 40e6, f"{seen} under a quota of 100 MiB"


scene.main(play)
