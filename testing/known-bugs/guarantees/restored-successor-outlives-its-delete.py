"""After a restore, a deleted object stays for ever in a bucket that keeps no versions, which cannot be removed.

After the backup it was overwritten and collected, `--keep-old` was set, and it was written again.
Right (promise 161): the delete frees it. --control never sets `--keep-old`.
"""
# Takes about 40 s.

from scene import CONTROL, Cluster, main, need, until

FILM = "kh://media/film"


def scenario(work):
    cluster = Cluster(work, "--set=keeper.grace=2s")
    cluster.put(FILM, "1" * 50000)
    backup = cluster.back_up(work / "backup")
    cluster.put(FILM, "2" * 50000)
    need(until(lambda: cluster.status()["chunks"] == 1, 40, 1), "nothing is collected")
    if not CONTROL:
        cluster.must("bucket", "set", "kh://media", "--keep-old", "3s")
    cluster.put(FILM, "3" * 50000)
    cluster.restore(backup)
    need(cluster.text(FILM) == "3" * 50000, "it has not kept its later version")
    cluster.must("rm", FILM)
    is_gone = until(lambda: not cluster.kh("rb", "kh://media").returncode, 15, 2)
    return not is_gone, f"the emptied bucket {'is' if is_gone else 'cannot be'} removed"


main(scenario)
