"""A CopyObject of over 10 s into a bucket with versioning succeeds with no `x-amz-version-id`.

Promise: versioning works through S3 (guide/s3), where that header names the new version.
The server stands still for 12 s, in place of a master of many gigabytes. In the control it is 1 s.
AWS's SDKs are spared, so here boto3 passes for a client that marks no retries.
Right: boto3's answer has the `VersionId` that a head then shows.
"""

from scene import keep_versions, main


def disguise(request, **_):
    request.headers["User-Agent"] = "MinIO"
    del request.headers["amz-sdk-invocation-id"]


def reproduce(scene, control):
    s3 = scene.serve()
    keep_versions(s3)
    scene.put("master.mov", "frames")
    at = {"Bucket": "films", "Key": "copy.mov"}

    def copy(s3):
        s3.meta.events.register("before-send", disguise)
        return s3.copy_object(**at, CopySource="films/master.mov")

    answer = scene.while_paused(1 if control else 12, copy)
    given, real = answer.get("VersionId"), s3.head_object(**at)["VersionId"]
    return given == real, f"the copy's answer has the VersionId {given}, and the object has {real}"


main(reproduce)
