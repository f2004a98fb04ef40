"""After the upgrade from ef32bf44, the very same request is refused as "a different request".

Promises 3 and 348: a retry with its key returns the original result, and receipts survive the upgrade.

The writes are S3's PutObjectTagging and DeleteObjectTagging with an `Idempotency-Key`, and `cp` between
two objects with `--content-type` and `--idempotency-key`. Each is saved before the upgrade, and sent again after it.

Right behaviour: each repeat succeeds as the first did. With --control, the new program runs throughout.
"""

from scene import *

enter("s3-tools")


def scenario(work):
    need(PREVIOUS, "KEELHAUL_PREVIOUS is not set")
    old = KEELHAUL if CONTROL else PREVIOUS
    cluster = Cluster(work, "--gateways=1", "--storage=3", "--s3", program=old)
    must("mb", "kh://media", program=old)
    for name in ("tagged", "untagged", "source"):
        cluster.put(f"kh://media/{name}", name, "--attribute=take=1", program=old)
    s3 = s3_client(cluster)

    def send_all(program):
        failures, tags = {}, {"TagSet": [{"Key": "qc", "Value": "passed"}]}
        for s3.key, call in {
            "PutObjectTagging": lambda: s3.put_object_tagging(
                Bucket="media", Key="tagged", Tagging=tags
            ),
            "DeleteObjectTagging": lambda: s3.delete_object_tagging(Bucket="media", Key="untagged"),
        }.items():
            try:
                call()
            except s3.exceptions.ClientError as error:
                failures[s3.key] = error.response["Error"]["Code"]
        copy = ["cp", "kh://media/source", "kh://media/copy", "--content-type=video/mp4"]
        if (done := kh(*copy, "--idempotency-key=job-1", program=program)).returncode:
            failures["cp"] = f"exit {done.returncode}: {done.stderr.strip()}"
        return failures

    need(
        not send_all(old) and not send_all(old),
        "the writes or their repeats failed before the upgrade",
    )
    must("cluster", "down", cluster.dir, program=old)
    must("cluster", "up", cluster.dir, "--detach")
    need(cluster.healthy(), "not healthy after the upgrade")
    failures = send_all(KEELHAUL)
    return failures and f"repeats of saved writes fail for certain: {failures}"


main(scenario)
