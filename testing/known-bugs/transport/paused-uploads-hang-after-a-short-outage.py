"""Promises 70, 75 and 88: an upload may pause for as long as it likes, and outlasts a short outage.

16 Go clients of 2 MiB have 6,000 paused or slow uploads, beside storage nodes of 32 MiB. All nodes are
killed, and started again 3 s later. The uploads go on 32 s after that.
Right: all are saved. --control kills nothing.
"""

# Takes about 80 s.

from scene import *


def scenario():
    cluster = Cluster("--gateway-memory=128MiB", "--set=storage.node.memory=32MiB", gateways=2)
    crowd = Load(cluster, cluster.variant("little", memory="2MiB"), clients=16)
    crowd.tell("rest-put 5000 40000 1000", "rest-live 500 20000 1000", "trickle 500 40000 800")
    time.sleep(8)
    if not CONTROL:
        for node in cluster.nodes.values():
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(3)
        must("cluster", "up", cluster.dir, "--detach")
        cluster.refresh()
    for _ in range(4):
        time.sleep(8)
        note(
            cluster.metrics()["checkpoints_total"],
            "checkpoints; a storage node:",
            cluster.memory("storage-0"),
        )
    report = crowd.tell("go").finish(120)
    errors = {key: n for key, n in report.items() if "error" in key}
    saved = sum(n for key, n in report.items() if key.endswith(" ok"))
    return saved != 6000, f"{saved} of 6000 uploads were saved {errors}"


main(scenario)
