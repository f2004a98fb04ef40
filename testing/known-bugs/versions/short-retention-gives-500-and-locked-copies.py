"""An S3 put whose retention is shorter than the bucket's default is saved, and answered with 500.

boto3 then retries, so one call fails and leaves five versions that nobody can remove for 30 days.
No node fails. Promises 366, 353 and 1; guide/s3 allows that 500 only "if the cluster fails".

Right: the put succeeds once and has the default (or the date asked), or it is refused and saves nothing.
The control asks for 60 days.
"""

from datetime import UTC, datetime, timedelta

from scene import CONTROL, main


def scenario(cluster):
    s3 = cluster.s3(attempts=None)
    s3.create_bucket(Bucket="vault", ObjectLockEnabledForBucket=True)
    rule = {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 30}}
    lock = {"ObjectLockEnabled": "Enabled", "Rule": rule}
    s3.put_object_lock_configuration(Bucket="vault", ObjectLockConfiguration=lock)
    s3.put_object(Bucket="bkt", Key="source", Body=b"frames")
    # The bucket's own 30 days, counted just before the request, are already too short.
    cases = [
        ("put-7d", 7, s3.put_object, {"Body": b"frames"}),
        ("put-30d", 30, s3.put_object, {"Body": b"frames"}),
        ("copy-7d", 7, s3.copy_object, {"CopySource": "bkt/source"}),
    ]
    is_bug, saw = False, []
    for key, days, call, more in cases:
        until = datetime.now(UTC) + timedelta(days=60 if CONTROL else days)
        try:
            call(
                Bucket="vault",
                Key=key,
                ObjectLockMode="COMPLIANCE",
                ObjectLockRetainUntilDate=until,
                **more,
            )
            status = 200
        except s3.exceptions.ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
        count = len(s3.list_object_versions(Bucket="vault", Prefix=key).get("Versions", []))
        is_bug |= count != (1 if status == 200 else 0)
        saw.append(f"{key}: {status} and {count} locked versions")
    return is_bug, "; ".join(saw)


main(scenario)
