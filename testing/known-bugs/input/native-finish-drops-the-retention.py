"""An upload that S3 began with a COMPLIANCE retention has none if `keelhaul upload finish` ends it.

Promise 156, and guide/s3: nobody can remove a version before its retention has passed.
Right: the version is locked, or the command refuses and saves nothing. The control completes through S3.
"""

from datetime import UTC, datetime, timedelta

from scene import main


def reproduce(scene, control):
    s3, at = scene.serve(), {"Bucket": "vault", "Key": "film.ts"}
    s3.create_bucket(Bucket="vault", ObjectLockEnabledForBucket=True)
    until = datetime.now(UTC) + timedelta(days=30)
    upload = s3.create_multipart_upload(
        **at, ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=until
    )["UploadId"]
    etag = s3.upload_part(**at, UploadId=upload, PartNumber=1, Body=b"frames")["ETag"]
    if control:
        s3.complete_multipart_upload(
            **at, UploadId=upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]}
        )
    else:
        native_id = scene.run("upload", "ls", "kh://vault").stdout.split()[1]
        done = scene.run(
            "upload",
            "finish",
            "kh://vault/film.ts",
            "--upload",
            native_id,
            "--parts",
            1,
            check=False,
        )
        if done.returncode and "Versions" not in s3.list_object_versions(Bucket="vault"):
            return True, f"refused: {done.stderr.strip()}"
    version = s3.head_object(**at)["VersionId"]
    try:
        s3.delete_object(**at, VersionId=version)
    except s3.exceptions.ClientError as error:
        assert error.response["Error"]["Code"] == "AccessDenied", error
        return True, "the version is locked"
    return False, "a version that was to be kept for 30 days was removed at once"


main(reproduce)
