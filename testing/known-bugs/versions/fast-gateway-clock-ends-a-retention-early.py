"""A version can be removed before its S3 retention's date, if the gateway that wrote it had a fast wall clock.

Promises 155 (no wall clock hurries a lock) and 366. One gateway is 10 minutes ahead for the puts, and is
then restarted with the true time. Both ways to ask for a retention of 5 minutes get 200, and lock nothing.

Right: a retention that was answered with 200 stops the removal. In the control the clock is true.
"""

import os
import subprocess
from datetime import UTC, datetime, timedelta

from scene import CONTROL, ROOT, main, must, need, wait_for


def scenario(cluster):
    s3, shim = cluster.s3(), cluster.work / "shim.so"
    source = ROOT / "testing/audit/promise-check/shim.c"
    need(
        not subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source]).returncode,
        "no C compiler",
    )

    def succeeds(call, **arguments):
        try:
            return call(Bucket="vault", **arguments)
        except s3.exceptions.ClientError:
            return None

    def restart(**environment):
        cluster.kill("gateway-0")
        must("cluster", "start", cluster.dir, "gateway-0", env=os.environ | environment)
        need(
            wait_for(lambda: succeeds(s3.head_bucket), 30) is not None, "the gateway does not serve"
        )

    s3.create_bucket(Bucket="vault", ObjectLockEnabledForBucket=True)
    restart(LD_PRELOAD=str(shim), WALL_SHIFT_S="0" if CONTROL else "600")
    until = datetime.now(UTC) + timedelta(minutes=5)
    lock = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": until}
    locked = {"with-the-put": succeeds(s3.put_object, Key="with-the-put", Body=b"evidence", **lock)}
    later = s3.put_object(Bucket="vault", Key="afterwards", Body=b"evidence")
    restart()
    retention = {"Mode": "COMPLIANCE", "RetainUntilDate": until}
    locked["afterwards"] = (
        succeeds(s3.put_object_retention, Key="afterwards", Retention=retention) and later
    )
    gone = [
        key
        for key, it in locked.items()
        if it and succeeds(s3.delete_object, Key=key, VersionId=it["VersionId"])
    ]
    early = (until - datetime.now(UTC)).total_seconds()
    need(early > 0, "the scene took too long")
    return bool(gone), f"removed for good {early:.0f} s before the retention's date: {gone}"


main(scenario)
