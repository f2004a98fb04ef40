"""A long copy fails in a rolling restart of gateways, though it moves all the time.

Promises 85, 93 and 98: clients see no error for the loss of a gateway, and what makes progress is not timed out.

Throttled disks make a copy last over two minutes. Its gateway is restarted 45 s in, so it begins again on the
other. That one is restarted 25 s later. The copy should begin a third time, and succeed. The client has
its default timeout. With --control, only the first gateway is restarted.
"""

# Takes about 90 s.

import os
import signal
import time

import scene


def play():
    cluster = scene.Cluster()
    scene.must("cp", "-", "kh://b/master", input=os.urandom(80 << 20))

    def throttle(rate):
        fields = ["operations=100000", f"rate={rate}", "cache=1MiB"]
        scene.must("cluster", "down", cluster.dir)
        scene.must(
            "cluster",
            "up",
            cluster.dir,
            "--detach",
            *(f"--set=storage.throttle.{it}" for it in fields),
        )
        cluster.heal()

    def restart_its_gateway(after):
        """Its streams end `after` so many seconds, of which the last ten are those of the drain."""
        time.sleep(after - 12)

        def read():
            return {
                it: cluster.metrics(it)["cache_missed_bytes_total"]
                for it in cluster.nodes("gateway")
            }

        before = read()
        time.sleep(2)
        name, _ = max(read().items(), key=lambda it: it[1] - before[it[0]])
        scene.need(copy.poll() is None, "the copy ended too soon")
        cluster.stop(name, signal.SIGTERM)
        time.sleep(1)
        cluster.start(name)

    throttle("1400KB/s")
    began, copy = time.monotonic(), scene.spawn("cp", "kh://b/master", "kh://b/copy")
    for after in [45] if scene.IS_CONTROL else [45, 34]:
        restart_its_gateway(after)
    code = copy.wait(scene.BEGAN + 280 - time.monotonic())
    return (
        code != 0,
        f"the copy exited with {code} after {time.monotonic() - began:.0f} s {scene.said(copy)}",
    )


scene.main(play)
