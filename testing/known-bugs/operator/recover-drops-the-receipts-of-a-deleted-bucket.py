"""A recovery that loses nothing forgets the keys of a bucket that has been deleted.

Promise (38, 135): a receipt outlives its bucket, and `recover` keeps every receipt of each shard's best copy.

A job puts an object with a chosen key. The object and its bucket are deleted. The healthy cluster is recovered.

Right behaviour: the job's repeat gets its first result, and writes nothing, also once the bucket is made
again. With --control, the cluster is only restarted.
"""

from scene import *

enter()


def scenario(work):
    cluster = Cluster(work, "--gateways=1", "--storage=3")
    (work / "film").write_text("frames")
    job = ["cp", work / "film", "kh://media/film", "--idempotency-key=job-1"]
    must("mb", "kh://media")
    must(*job)
    must("rm", "kh://media/film")
    must("rb", "kh://media")
    must(*job)
    if CONTROL:
        must("cluster", "down", cluster.dir)
        must("cluster", "up", cluster.dir, "--detach")
    else:
        need(
            "No confirmed write" in must("recover", cluster.dir, "--yes"),
            "the plan tells of a loss",
        )
    need(cluster.healthy(), "not healthy")

    bugs = []
    if (done := kh(*job)).returncode:
        bugs.append(
            f"the repeat exits with {done.returncode} ({done.stderr.strip().rsplit(': ', 1)[-1]})"
        )
    must("mb", "kh://media")
    cluster.put("kh://media/film", "newer")
    kh(*job)
    if must("cat", "kh://media/film") != "newer":
        bugs.append(
            "once the bucket is made again, the repeat is applied again and replaces a newer object"
        )
    return "; ".join(bugs)


main(scenario)
