"""After a restore, a keyed CreateMultipartUpload succeeds with the id of an upload that the restore has lost.

A regression of 7bab25b5: a backup now has that receipt, and still no uploads. It needs boto3.
Right: the job that is run again can upload. With --control, its first run begins after the backup.
"""

from scene import *

enter()


def scenario(work):
    farm = Cluster(work, "--gateways=1", "--storage=3", "--s3")
    must("mb", "kh://masters")

    def job():
        s3 = s3_client(farm)
        s3.key = "job-17"
        upload = s3.create_multipart_upload(Bucket="masters", Key="film")["UploadId"]
        s3.key = None
        try:
            return s3.upload_part(
                Bucket="masters", Key="film", UploadId=upload, PartNumber=1, Body=b"frames"
            )
        except s3.exceptions.NoSuchUpload:
            return None

    need(CONTROL or job(), "the job failed")
    farm.back_up(work / "backup")
    need(job(), "the job failed")
    must("recover", farm.dir, "--yes", "--backup", work / "backup")
    if not any(job() for _ in range(3)):
        return "three times, the create succeeded and its first part got NoSuchUpload"


main(scenario)
