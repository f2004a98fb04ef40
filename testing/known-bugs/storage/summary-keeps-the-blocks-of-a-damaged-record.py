"""Promises 18 and 29, and the runbook's "A dead disk": the old blocks of a chunk whose record was damaged
take up their space only "until the node next starts".

A bit flips in the records of four large chunks, in a segment that has a summary. Repair replaces them.
The objects are then deleted, and the node is restarted. Their space should come back.

The control removes the summary before that restart.
"""

# Takes about 50 s.

from scene import *

NODE, MIB = "storage-0", 1 << 20


def scenario():
    cluster = Cluster("--storage=3", settings=["keeper.grace=1s", "storage.scrub_pause=2s"])
    data, metric = cluster.data(NODE), lambda name: cluster.metrics(NODE)[f"storage_{name}"]

    def restart(meanwhile=lambda: None):
        cluster.stop(NODE, signal.SIGTERM)
        meanwhile()
        need(cluster.start(NODE) and cluster.is_healthy(60), "the node restarts")

    need(
        cluster.put("gone", [30 * MIB] * 4) and cluster.put("kept", [MIB]), "the objects are saved"
    )
    need(cluster.is_healthy(30), "the cluster is healthy")
    restart()
    [summary] = need(until(lambda: list(data.glob("*.summary")), 20), "a summary is made")
    time.sleep(2)

    segment = summary.with_suffix(".large")
    content, times = bytearray(segment.read_bytes()), segment.stat()
    for name in cluster.names("gone"):
        content[content.index(name.encode()) + len(name)] ^= 1
    with open(segment, "r+b") as file:
        file.write(content)
        os.fsync(file.fileno())
    # A bit that flips on a disk changes no time.
    os.utime(segment, ns=(times.st_atime_ns, times.st_mtime_ns))
    need(until(lambda: metric("damage_found_total") >= 4, 60), "the damage is found")
    need(cluster.is_healthy(60), "it is mended")

    need(cluster.client("rm", "-r", "kh://bucket/gone/").returncode == 0, "the objects are deleted")
    need(until(lambda: metric("live_bytes") == MIB, 60), "their chunks are collected")
    restart(lambda: CONTROL and summary.unlink())
    restart()
    taken = lambda: int(shell("du", "-sm", data).split()[0])
    if not until(lambda: taken() < 40, 20, pause=2):
        return f"two restarts later, the folder takes {taken()} MiB for 1 MiB of objects"


main(scenario)
