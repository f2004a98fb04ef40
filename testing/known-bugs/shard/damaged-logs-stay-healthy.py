"""Nothing reads a running member's log, so the disks can go one at a time while all is healthy.

The log is the only durable copy of every write since the store's last flush, and a quiet shard
goes for days without one. The operator keeps the rule of guarantees.md: the next disk is harmed
only once `keelhaul admin status` is healthy again.
"""

import time

import rig
from rig import note


def survives(folder, harm):
    cluster = rig.Cluster(folder)
    client = rig.Client(cluster.dir)
    client.make_bucket()
    names = client.save(rig.numbered("saved", 500))
    for name in cluster.members:
        harm(next(cluster.data(name).glob("log-*/*.raftlog")))
        time.sleep(12)  # The scrub goes round a small store every five seconds.
        assert cluster.is_healthy(20)
        failures = cluster.metric(name, "catalog_disk_failures_total")
        note(f"{harm.__name__} on {name}: healthy, and it has counted {failures:.0f} failures")
    cluster.stop(*cluster.members)
    cluster.start(*cluster.members)
    if cluster.is_healthy(10):
        return rig.Client(cluster.dir).missing(names) == 0
    errors = lambda name: cluster.said(name, "cannot use")
    for name in cluster.members:
        note(f"after a crash, {name}: {[it.split('error=')[1] for it in errors(name)]}")
    note(f"  {cluster.said(name, 'not ready')[-1]}")
    return False


def flip_a_bit(log):
    """Each batch ends with the key "count", and this is a batch from the middle of the puts."""
    held = log.read_bytes()
    rig.flip(log, held.index(b"count", held.index(b"saved/100")))


def scene(folder):
    if survives(folder / "cluster", flip_a_bit):
        return False, "each member found the damage before the next disk was harmed"
    return True, "the disks were harmed one at a time, healthy in between, and all three are lost"


rig.play(scene)
