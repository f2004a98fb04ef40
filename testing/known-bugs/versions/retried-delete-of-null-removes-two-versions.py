"""One `delete_object(VersionId="null")` whose answer is lost removes two versions for good.

Promises 150 and 152: a version stays until it is removed, under an id that never changes. In S3 a delete
by id is safe to repeat, and this one refuses an `Idempotency-Key`, so a client has no way to be careful.

The original is from before versioning was enabled. Later, while versioning is suspended, a draft is
written. The list shows the draft as `null`, and the original under a number. boto3 deletes `null`, the
connection drops before the answer, and boto3 retries by itself.

Right: only the draft goes. The control loses no answer.
"""

import scene as it
from link import Link


def scenario(cluster):
    s3, at = cluster.s3(), {"Bucket": "bkt", "Key": "master"}

    def versions():
        ids = [v["VersionId"] for v in s3.list_object_versions(Bucket="bkt")["Versions"]]
        return {s3.get_object(**at, VersionId=v)["Body"].read().decode(): v for v in ids}

    for body, status in ("original", "Enabled"), ("edit", "Suspended"), ("draft", "Enabled"):
        s3.put_object(**at, Body=body)
        s3.put_bucket_versioning(Bucket="bkt", VersioningConfiguration={"Status": status})
    before = versions()
    it.need(before.get("draft") == "null", f"the versions are {before}")

    losses = iter([not it.CONTROL])
    link = Link(
        cluster.exports["AWS_ENDPOINT_URL"].removeprefix("http://"), lambda: next(losses, False)
    )
    cluster.exports["AWS_ENDPOINT_URL"] = f"http://{link.address}"
    answer = cluster.s3(attempts=None).delete_object(**at, VersionId="null")["ResponseMetadata"]
    after = versions()
    saw = (
        f"one delete of null, with {answer['RetryAttempts']} retries, turned {before} into {after}"
    )
    return after.keys() != before.keys() - {"draft"}, saw


it.main(scenario)
