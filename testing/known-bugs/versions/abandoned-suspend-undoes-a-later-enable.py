"""An S3 `Suspended` whose client gave up long ago overrides a later `Enabled` that was answered with 200.

Promises 63 and 113 (a change that succeeded is in force, and reads back as it was set), 93 and 150.
While a shard is down, the front repeats the first change without end, each time on the newest revision.

Right: after `Enabled` has got 200, the bucket stays enabled, and keeps what is overwritten.
The control has the same outage, and no `Suspended`.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from scene import CONTROL, main, need, time

BUCKETS = [f"masters-{number}" for number in range(8)]


def scenario(cluster):
    s3, hasty = cluster.s3(attempts=None), cluster.s3(attempts=None, read_timeout=2)
    pool = ThreadPoolExecutor(len(BUCKETS))

    def switch(client, bucket, status):
        with contextlib.suppress(Exception):
            return client.put_bucket_versioning(
                Bucket=bucket, VersioningConfiguration={"Status": status}
            )

    for bucket in BUCKETS:
        s3.create_bucket(Bucket=bucket)
    need(all(pool.map(lambda it: switch(s3, it, "Enabled"), BUCKETS)), "versioning was not enabled")
    cluster.kill("catalog-1-")
    if not CONTROL:
        list(pool.map(lambda it: switch(hasty, it, "Suspended"), BUCKETS))
    hasty.close()
    time.sleep(45)
    enablings = [pool.submit(switch, s3, it, "Enabled") for it in BUCKETS]
    time.sleep(6)
    cluster.start()
    enabled = [bucket for bucket, it in zip(BUCKETS, enablings) if it.result()]
    need(enabled, "no `Enabled` succeeded")
    time.sleep(8)
    suspended = lost = 0
    for bucket in enabled:
        suspended += s3.get_bucket_versioning(Bucket=bucket)["Status"] != "Enabled"
        for body in (b"the master", b"a mistake"):
            s3.put_object(Bucket=bucket, Key="pilot.mov", Body=body)
        lost += len(s3.list_object_versions(Bucket=bucket)["Versions"]) < 2
    saw = f"of {len(enabled)} buckets whose last request was an Enabled with 200, {suspended} are suspended"
    return suspended + lost > 0, f"{saw}, and {lost} lost an overwritten object"


main(scenario, shards=2)
