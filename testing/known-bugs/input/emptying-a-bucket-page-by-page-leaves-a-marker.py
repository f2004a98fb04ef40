"""Removing each page of versions as it is listed leaves a delete marker, so the bucket cannot be removed.

That is how boto3's `bucket.object_versions.delete()` works, with the same pages of 1,000. Nobody else writes.
O-133 allows the native list to miss such a marker. guide/s3 does not name this among its differences from S3.
Right: every entry is listed, and DeleteBucket succeeds. In the control, the first page ends elsewhere.
"""

from concurrent.futures import ThreadPoolExecutor

from scene import keep_versions, main


def reproduce(scene, control):
    s3 = scene.serve()
    keep_versions(s3)

    def put(name):
        s3.put_object(Bucket="films", Key=str(name), Body=b"")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(put, range(1000 if control else 999)))
    put("z")
    s3.delete_object(Bucket="films", Key="z")
    put("z")
    for page in s3.get_paginator("list_object_versions").paginate(Bucket="films"):
        entries = page.get("Versions", []) + page.get("DeleteMarkers", [])
        objects = [{"Key": it["Key"], "VersionId": it["VersionId"]} for it in entries]
        assert not s3.delete_objects(Bucket="films", Delete={"Objects": objects}).get("Errors")
    try:
        s3.delete_bucket(Bucket="films")
    except s3.exceptions.ClientError as error:
        left = [
            it["Key"] for it in s3.list_object_versions(Bucket="films").get("DeleteMarkers", [])
        ]
        return False, f"{error.response['Error']['Code']}: the markers of {left} were never listed"
    return True, "the bucket was emptied and removed"


main(reproduce)
