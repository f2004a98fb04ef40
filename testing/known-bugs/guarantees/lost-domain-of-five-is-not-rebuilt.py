"""Five machines of two disks lose one for good. The eight disks that remain cannot hold the nine pieces of 5+4.

Right (promise 605): the pieces are made again. With --control there are four machines of three disks.
"""
# Takes about 60 s.

import os
import time

from scene import CONTROL, Cluster, main, until


def scenario(work):
    zones, disks = (4, 12) if CONTROL else (5, 10)
    cluster = Cluster(work, f"--zones={zones}", "--set=keeper.dead_after=5s", storage=disks)
    cluster.healthy()
    cluster.fill("films", 20, 1_400_000)
    cluster.healthy()
    nodes = {it["name"]: it["pid"] for it in cluster.nodes()}
    for number in range(0, disks, zones):
        os.kill(nodes[f"storage-{number}"], 9)
    time.sleep(12)
    short = lambda: cluster.status()["under_replicated_chunks"]
    until(lambda: not short(), 40, 1)
    return (count := short()), f"long after dead_after, {count} chunks are short of pieces"


main(scenario)
