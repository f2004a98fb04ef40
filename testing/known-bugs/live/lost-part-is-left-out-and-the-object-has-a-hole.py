"""A lost part is silently left out of ListParts, so "list, then complete" saves an object that lacks it.

It breaks O-63 (every saved part is listed) and promise 2 (never a partial object).

Three parts are confirmed through S3. All copies of part 2 are damaged, and the status reports the loss. A coordinator
completes the upload with the parts that are listed. That should fail, or the read should. With --control, nothing is damaged.
"""

import glob
import os
import sys

sys.path.extend(glob.glob("target/s3-tools/lib/*/site-packages"))
import boto3
import scene


def flip(home, needle):
    for path in (it for it in home.rglob("*") if it.is_file() and "storage" in str(it)):
        with open(path, "r+b") as file:
            if (place := file.read(64 << 20).find(needle)) >= 0:
                file.seek(place)
                yield file.write(bytes([needle[0] ^ 1]))


def play():
    cluster = scene.Cluster(
        "--s3", gateways=1, settings=["storage.scrub_pause=1s", "storage.scrub_period=4s"]
    )
    keys = {it.lower(): os.environ[it] for it in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")}
    s3 = boto3.client(
        "s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"], region_name="us-east-1", **keys
    )
    name, bodies = {"Bucket": "b", "Key": "film"}, [os.urandom(5 << 20) for _ in range(3)]
    s3.put_object(**name, Body=b"old")
    upload = name | {"UploadId": s3.create_multipart_upload(**name)["UploadId"]}
    for number, body in enumerate(bodies, 1):
        s3.upload_part(**upload, PartNumber=number, Body=body)
    if not scene.IS_CONTROL:
        scene.need(sum(flip(cluster.dir, bodies[1][1 << 20 :][:64])) >= 2, "no copies were found")
        scene.need(
            scene.until(lambda: cluster.report().get("lost_objects"), 60, 1), "no loss was reported"
        )
        scene.until(lambda: len(s3.list_parts(**upload)["Parts"]) < 3, 4)
    parts = [
        {"PartNumber": it["PartNumber"], "ETag": it["ETag"]}
        for it in s3.list_parts(**upload)["Parts"]
    ]
    seen = f"listed {[it['PartNumber'] for it in parts]}"
    try:
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    except s3.exceptions.ClientError as error:
        return False, f"{seen}; refused: {error}"
    read = scene.kh("cat", "kh://b/film", "--timeout=3s")
    seen += f"; completed; cat exited with {read.returncode} after {len(read.stdout)} of {15 << 20} bytes"
    return read.returncode == 0 and read.stdout != b"".join(bodies), seen


scene.main(play)
