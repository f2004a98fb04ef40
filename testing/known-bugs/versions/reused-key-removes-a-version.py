"""An S3 `DELETE ?versionId` with a key that a put of that name has used is not refused, and removes the version.

Promises 39 and 106 (a key with another operation is refused, and has no effect). The command refuses this.

Right: 400, and the version stays. The control sends a plain DELETE with the key, which is refused.
"""

from scene import CONTROL, lines, main, must, need


def scenario(cluster):
    must("bucket", "set", "kh://bkt", "--keep-old", "forever")
    key = {"Idempotency-Key": "job-1"}
    status, headers = cluster.send("PUT", "/bkt/a", b"frames", key)
    need(status == 200, f"the put got {status}")
    query = "" if CONTROL else f"?versionId={headers['x-amz-version-id']}"
    status, *_ = cluster.send("DELETE", f"/bkt/a{query}", b"", key)
    left = len(lines("ls", "kh://bkt/a", "--versions"))
    return (
        status < 400 or left != 1,
        f"the delete with the put's key got {status}, and left {left} versions",
    )


main(scenario)
