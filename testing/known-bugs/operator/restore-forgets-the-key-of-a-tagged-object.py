"""After a restore, the key that wrote one of the backup's objects is applied again.

Promise (runbooks "Restore"; 38, 101): a backup remembers "the idempotency keys that wrote its objects".

An object is put with a key, and then tagged through S3, which changes it in place: it keeps its version id,
its bytes and its time. Another is last written by `set` with a key and `--if-version`. Both are in the backup.

Right behaviour: each repeat gets its result, and changes nothing. With --control, the objects are not
tagged or set, so each is as its put left it.
"""

from scene import *

enter("s3-tools")


def scenario(work):
    cluster = Cluster(work, "--gateways=1", "--storage=3", "--s3")
    must("mb", "kh://media")
    s3, where = s3_client(cluster), {"Bucket": "media", "Key": "film"}
    version = lambda name: json.loads(must("stat", "--json", f"kh://media/{name}"))["version"]

    def put():
        s3.key = "job-1"
        s3.put_object(**where, Body=b"frames")
        s3.key = None

    put()
    cluster.put("kh://media/poster", "poster")
    change = ["set", "kh://media/poster", "--attribute=qc=passed"]
    if CONTROL:
        (work / "poster").write_text("second")
        change = ["cp", work / "poster", "kh://media/poster"]
    else:
        s3.put_object_tagging(**where, Tagging={"TagSet": [{"Key": "qc", "Value": "passed"}]})
    change += [f"--if-version={version('poster')}", "--idempotency-key=job-2"]
    must(*change)
    state = lambda: (version("film"), s3.get_object_tagging(**where)["TagSet"])
    before = state()
    put(), must(*change)
    need(state() == before, "the repeat was applied before the restore")

    cluster.back_up(work / "catalog.backup")
    must("recover", cluster.dir, "--backup", work / "catalog.backup", "--yes")
    need(cluster.healthy(), "not healthy after the restore")
    before, bugs = state(), []
    put()
    if state() != before:
        bugs.append(
            f"the put was applied again, and version and tags went from {before} to {state()}"
        )
    if (done := kh(*change)).returncode:
        bugs.append(
            f"the repeat of the saved {change[0]} exits with {done.returncode}: {done.stderr.strip()}"
        )
    return "; ".join(bugs)


main(scenario)
