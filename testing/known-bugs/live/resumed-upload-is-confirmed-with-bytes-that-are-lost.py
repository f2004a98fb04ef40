"""A resumed upload is confirmed though the server knows that its checkpoint's bytes are lost.

Promises 1 and 47: after the final success every read returns those bytes, and a resumed upload is whole.

`cp --idempotency-key` to `keelhaul serve` is killed after a checkpoint. One bit flips in what it had stored,
and the status reports the loss. The job is then run again, with the whole file at hand. It should send
those bytes again, or fail and leave the old object. With --control, no bit flips.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import scene

URL, KEY = "kh://b/master", "--idempotency-key=job-17"


def serve(home):
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    server = scene.spawn("serve", home, "--set=storage.scrub_pause=1s", **quiet)
    scene.need(scene.until(lambda: scene.kh("ls").returncode == 0, 60), "no server")
    return server


def flip(home, needle):
    for path in (it for it in home.rglob("*") if it.is_file()):
        with open(path, "r+b") as file:
            if (place := file.read(200 << 20).find(needle)) >= 0:
                file.seek(place)
                return file.write(bytes([needle[0] ^ 1]))
    raise scene.NoScene("the checkpoint's bytes were not found")


def lost():
    return json.loads(scene.kh("admin", "status", "--json").stdout or "{}").get("lost_objects")


def play():
    work, body = Path(os.environ["SCENE_WORK"]), os.urandom(60 << 20)
    (file := work / "master").write_bytes(body)
    os.environ["KEELHAUL_CONFIG"] = str((home := work / "store") / "client.toml")
    server = serve(home)
    scene.must("mb", "kh://b")
    scene.must("cp", "-", URL, input=b"old")
    scene.feed(first := scene.spawn("cp", "-", URL, KEY), body[: 40 << 20])
    time.sleep(3)
    first.kill()

    server.send_signal(signal.SIGTERM)
    server.wait(30)
    if not scene.IS_CONTROL:
        flip(home, body[1 << 20 :][:64])
    serve(home)
    known = not scene.IS_CONTROL and scene.until(lost, 90, 1)

    written, read = scene.kh("cp", file, URL, KEY), scene.kh("cat", URL, "--timeout=5s")
    is_right = read.returncode == 0 and read.stdout == (b"old" if written.returncode else body)
    seen = f"listed as lost beforehand: {bool(known)}; cp exited with {written.returncode}, and cat with"
    return (
        not is_right,
        f"{seen} {read.returncode} after {len(read.stdout)} bytes {scene.said(read)}",
    )


scene.main(play)
