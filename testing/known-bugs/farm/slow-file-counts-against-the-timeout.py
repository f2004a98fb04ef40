"""Time spent reading a file counts against an upload's timeout, though it is said never to count.

The file's disk pauses for 40 s, and all settings are the defaults. A small file then fails with no
fault at all. A larger one fails if its gateway was restarted meanwhile, with no second attempt.
The controls are the same uploads with a pause of 20 s, and a pipe that pauses for 40 s. It needs `cc`.
"""

import os
import subprocess
import time
from pathlib import Path

from scene import KEELHAUL, MIB, kh, main, need


def scenario(cluster):
    shim, body = cluster.work / "slowread.so", os.urandom(6 * MIB)
    source = Path(__file__).with_name("slowread.c")
    need(
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source]).returncode == 0, "cc failed"
    )

    def from_file(name, size, at, pause):
        (cluster.work / name).write_bytes(body[:size])
        stall = {"LD_PRELOAD": str(shim), "STALL_AT": str(at), "STALL_FOR": str(pause)}
        return cluster.spawn(
            KEELHAUL, "cp", name, "kh://b/", cwd=cluster.work, env=os.environ | stall
        )

    def is_saved(upload, name, size):
        said = upload.stderr.read().decode().strip().splitlines()[-1:]
        print(f"{name}: exit {upload.wait()} {' '.join(said)}")
        return upload.returncode == 0 and kh("cat", f"kh://b/{name}").stdout == body[:size]

    small = {pause: from_file(f"small-{pause}s", 10_000, 0, pause) for pause in (20, 40)}
    need(is_saved(small[20], "small-20s", 10_000), "a control failed")
    failed = [] if is_saved(small[40], "small-40s", 10_000) else ["a small file, with no fault"]

    large = {pause: from_file(f"large-{pause}s", 6 * MIB, 5 * MIB, pause) for pause in (20, 40)}
    pipe = cluster.spawn(KEELHAUL, "cp", "-", "kh://b/pipe-40s", bufsize=-1)
    pipe.stdin.write(body[: 5 * MIB]), pipe.stdin.flush()
    time.sleep(5)
    for gateway in ("gateway-0", "gateway-1"):
        cluster.restart(gateway)
        time.sleep(2)
    time.sleep(31)
    pipe.stdin.write(body[5 * MIB :]), pipe.stdin.close()
    need(is_saved(large[20], "large-20s", 6 * MIB), "a control failed")
    need(is_saved(pipe, "pipe-40s", 6 * MIB), "a control failed")
    if not is_saved(large[40], "large-40s", 6 * MIB):
        failed.append("a larger one, whose gateway was restarted")
    if failed:
        return f"after a pause of their disk, uploads failed: {'; and '.join(failed)}"


main(scenario, "--gateways=2", "--storage=3")
