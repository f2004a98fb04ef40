"""`recover --backup FILE --yes` exits with 0 and restores nothing, since an old `recovery.json` is left.

Promise (runbooks "Restore"; 137, 336): it takes every shard back to the backup.

An earlier restore is killed in its last step, while it waits for the nodes that it has started. The
cluster comes up, is healthy, and is used, and collection is resumed. Later backups go to the same path,
as in the runbook. Then the operator restores the latest one.

Right behaviour: the backup's objects are back, or the command fails. With --control, the earlier
restore runs to its end.
"""

from scene import *

enter()


def scenario(work):
    cluster = Cluster(work, "--gateways=1", "--storage=3")
    backup = work / "catalog.backup"
    must("mb", "kh://media")
    cluster.put("kh://media/first", "first")
    cluster.back_up(backup)
    first = spawn("recover", cluster.dir, "--backup", backup, "--yes")
    if not CONTROL:
        need(
            any(line.startswith("loaded") for line in first.stdout),
            "the first restore loaded nothing",
        )
        time.sleep(0.05)
        first.kill()
    need(first.wait(90) == (0 if CONTROL else -9), "the first restore did not end as planned")
    if (up := kh("cluster", "up", cluster.dir, "--detach")).returncode and "recover" in up.stderr:
        return None
    need(cluster.healthy(), "not healthy after the first restore")
    must("admin", "resume-collection")

    cluster.put("kh://media/second", "second")
    cluster.back_up(backup)
    must("rm", "kh://media/second")
    cluster.put("kh://media/after-the-backup", "third")
    done = kh("recover", cluster.dir, "--backup", backup, "--yes")
    say(done.returncode, done.stderr, done.stdout)
    need(cluster.healthy(), "not healthy at the end")
    names = cluster.names("kh://media")
    if done.returncode == 0 and names != ["first", "second"]:
        return f"the restore exited with 0, but the bucket has {names}, and the backup has first and second"


main(scenario)
