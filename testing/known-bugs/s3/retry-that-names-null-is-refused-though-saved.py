"""boto3's own retry of a copy from the version `null` gets a 4xx, though the call has replaced its destination.

Promise 110 (a 4xx has no effect), and guide/s3 "Retries".

Versioning is suspended. The first answer is discarded, and before the retry someone replaces the source, or removes it.
Right: the call succeeds, or ends with a 5xx. With --control the source is left alone.
"""

import glob
import sys

sys.path.extend(glob.glob("target/s3-tools/lib/*/site-packages"))
import boto3
from botocore.exceptions import ClientError
from scene import CONTROL, main


def reproduce(scene):
    front, seen, is_wrong = scene.front(), [], False
    front.must("PUT", "/media")
    for status in ["Enabled", "Suspended"]:
        xml = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
        front.must("PUT", "/media?versioning", xml.encode())
    for between in [("PUT", "/media/from", b"newer"), ("DELETE", "/media/from?versionId=null")]:
        front.must("PUT", "/media/from", b"source")
        front.must("PUT", "/media/to", b"precious")

        def lose_first_answer(attempts, **_):
            if attempts == 1:
                CONTROL or front.must(*between)
                return 0

        keys = {"aws_access_key_id": front.access_key, "aws_secret_access_key": front.secret_key}
        s3 = boto3.client("s3", "us-east-1", endpoint_url=front.endpoint, **keys)
        s3.meta.events.register_first("needs-retry.s3", lose_first_answer)
        try:
            s3.copy_object(Bucket="media", Key="to", CopySource="media/from?versionId=null")
            status, code = 200, ""
        except ClientError as error:
            status, code = (
                error.response["ResponseMetadata"]["HTTPStatusCode"],
                error.response["Error"]["Code"],
            )
        holds = front.must("GET", "/media/to").body
        is_wrong |= status // 100 == 4 and holds != b"precious"
        seen.append(f"after a {between[0]}: {status} {code}, and the destination holds {holds}")
    return is_wrong, "; ".join(seen)


main(reproduce)
