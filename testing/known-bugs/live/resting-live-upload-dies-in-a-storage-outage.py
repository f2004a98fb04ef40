"""A live upload that is resting is lost when storage is down for a while, though it is back before the next write.

The check of replicas takes "no answer" for "has lost it", and forces a seal that cannot
succeed. The attempt fails, and the client runs out of time with nothing to send. A pipe cannot be read again.

`cp --live -` flushes 100 KB and rests. Two of three storage nodes are down for 42 s, and return. The writer then
goes on, and should be saved, as it is by the older program. With --control, only one node is killed.
--quick has a timeout of 8 s and an outage of 14 s.
"""

import os
import sys
import time

import scene

URL, IS_QUICK = "kh://b/channel", "--quick" in sys.argv


def play():
    cluster, body = scene.Cluster(gateways=1), os.urandom(100_000)
    names = list(cluster.nodes("storage"))[: 1 if scene.IS_CONTROL else 2]
    scene.feed(writer := scene.spawn("cp", "--live", "-", URL, *["--timeout=8s"] * IS_QUICK), body)
    time.sleep(1)
    for name in names:
        cluster.stop(name)
    scene.note("killed")
    scene.until(lambda: writer.poll() is not None, 14 if IS_QUICK else 42)
    scene.note("starting")
    for name in names:
        cluster.start(name)
    time.sleep(2)
    _, said = writer.communicate(b"end", timeout=60)
    read = scene.kh("cat", URL)
    return (
        read.stdout != body + b"end",
        f"cp exited with {writer.returncode} {said[-250:]}; cat gave {len(read.stdout)} bytes",
    )


scene.main(play)
