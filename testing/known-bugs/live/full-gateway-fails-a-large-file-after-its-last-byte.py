"""Beside resting live uploads, a file of 128 MiB or more is sent whole, and then refused for want of memory.

Promises 7, 69 and 75: stalled streams hold back no other, and a full gateway only slows down.

Live uploads that rest take what a gateway of 32 MiB has for requests. `cp` of 130 MiB then sends all its
parts, but their completion needs 1.5 MiB at once. It should be saved, as a smaller file is.
With --control, the file has 120 MiB, and so is one put.
"""

import time

import scene

KEPT = []


def play():
    cluster = scene.Cluster("--gateway-memory=32MiB", gateways=1)
    (file := cluster.work / "master").write_bytes(bytes((120 if scene.IS_CONTROL else 130) << 20))
    client = scene.library().Client(connections=6, timeout=250)
    KEPT.extend(client.writer("b", str(number), live=True) for number in range(600))
    time.sleep(4)
    done = scene.kh("cp", file, "kh://b/master", within=200)
    sent = cluster.metrics("gateway-0")["uploaded_bytes_total"] / (1 << 20)
    reason = scene.said(done).rpartition("master: ")[2]
    return (
        done.returncode != 0,
        f"cp sent {sent:.0f} MiB, and exited with {done.returncode} {reason}",
    )


scene.main(play)
