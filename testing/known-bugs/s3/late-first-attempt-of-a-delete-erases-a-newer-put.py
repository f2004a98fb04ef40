"""A delete call has returned 204. A put then gets 200, and the call's delayed first attempt removes it for good.

Promises 1 and 4, and guide/s3 "Retries" (an SDK's write "takes effect once").

boto3 clears a name that happens to be empty, and then writes it. Its first attempt is held up on the way, as by a proxy.
A delete of the version `null`, or by size, that finds nothing leaves no receipt. Right: the put stays.
With --control the deletes are plain ones, which do leave one.
"""

import glob
import sys

sys.path.extend(glob.glob("target/s3-tools/lib/*/site-packages"))
import boto3
from botocore.exceptions import ReadTimeoutError
from scene import CONTROL, main


def reproduce(scene):
    front, seen, is_wrong = scene.front(), [], False
    front.must("PUT", "/plain")
    front.must("PUT", "/suspended")
    for status in ["Enabled", "Suspended"]:
        xml = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
        front.must("PUT", "/suspended?versioning", xml.encode())
    for bucket, how in [("suspended", {"VersionId": "null"}), ("plain", {"IfMatchSize": 5})]:
        held, how = [], {} if CONTROL else how

        def hold_first(request, **_):
            if not held:
                held.append((request.method, request.url, None, dict(request.headers)))
                raise ReadTimeoutError(endpoint_url=request.url)

        keys = {"aws_access_key_id": front.access_key, "aws_secret_access_key": front.secret_key}
        s3 = boto3.client("s3", "us-east-1", endpoint_url=front.endpoint, **keys)
        s3.meta.events.register("before-send.s3.DeleteObject", hold_first)
        s3.delete_object(Bucket=bucket, Key="a", **how)
        s3.put_object(Bucket=bucket, Key="a", Body=b"newer")
        late, read = front.plain(*held[0]).status, front.signed("GET", f"/{bucket}/a").status
        is_wrong |= read == 404
        seen.append(f"{bucket} {how}: the late attempt got {late}, and a read of the put {read}")
    return is_wrong, "; ".join(seen)


main(reproduce)
