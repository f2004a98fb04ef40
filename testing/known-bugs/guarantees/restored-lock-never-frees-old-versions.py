"""A bucket that was locked after the backup keeps its old versions for ever after the restore.

Right (promise 161): they go once they are due. --control sets the lock before the backup.
"""
# Takes about 40 s.

from scene import CONTROL, Cluster, main, until


def scenario(work):
    cluster = Cluster(work)
    lock = lambda: cluster.must("bucket", "set", "kh://media", "--keep-old", "3s", "--lock")
    if CONTROL:
        lock()
    backup = cluster.back_up(work / "backup")
    if not CONTROL:
        lock()
    cluster.restore(backup)
    for take in "123":
        cluster.put("kh://media/film", take)
    old = lambda: len(cluster.lines("ls", "--versions", "kh://media/")) - 1
    until(lambda: not old(), 25, 1)
    return (count := old()), f"the bucket keeps old versions for 3 s, and has {count} after 25 s"


main(scenario)
