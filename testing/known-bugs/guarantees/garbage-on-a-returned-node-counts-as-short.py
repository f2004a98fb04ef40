"""Objects are deleted while a storage node is down. When it returns, its garbage counts as chunks that lack copies.

The cluster is unhealthy until that has gone, at a few thousand chunks a second.
Right: no chunk is short, since nothing was written. With --control they are deleted before the node stops.
"""
# Takes about 40 s.

from scene import CONTROL, Cluster, main, need, until

COUNT = 20_000


def scenario(work):
    cluster, counts = Cluster(work, "--set=keeper.grace=2s"), []
    cluster.fill("old", COUNT)
    cluster.healthy()
    if not CONTROL:
        cluster.kill("storage-2")
    cluster.must("rm", "-r", "kh://media/old/")
    need(until(lambda: cluster.status().get("chunks") == 0, 60), "their chunks are not collected")
    cluster.kill("storage-2")
    cluster.start("storage-2")
    short = lambda: counts.append(cluster.status()["under_replicated_chunks"]) or counts[-1]
    until(lambda: short() > COUNT / 10, 10)
    return max(counts) > COUNT / 10, f"with no object left, up to {max(counts)} chunks are short"


main(scenario)
