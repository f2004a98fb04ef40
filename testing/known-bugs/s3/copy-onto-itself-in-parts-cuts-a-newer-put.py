"""A copy of an object onto itself in parts cuts short a put that came after its upload had begun.

Promises 58, 370 and 1. guide/s3 says of a copy in one commit and of one in parts: "Neither way undoes a put
or a delete that came in between."

This sends what `rclone touch` sends for a large object: a head, the beginning of an upload, ranges of the
object as its parts, and the completion. A longer object is put between the beginning and the first part.
Right: the longer object stays whole.

With --control the put comes after the first part.
"""

import os

from scene import CONTROL, MIB, brief, main, texts

PATH = "/videos/master.mov"


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    front.must("PUT", PATH, os.urandom(8 * MIB))
    newer = os.urandom(12 * MIB)

    size = int(front.must("HEAD", PATH).headers["content-length"])
    begun = front.must("POST", f"{PATH}?uploads", headers={"x-amz-meta-mtime": "1"})
    upload, parts = f"{PATH}?uploadId={texts(begun.body, 'UploadId')[0]}", ""
    for number, start in enumerate(range(0, size, 5 * MIB), 1):
        if number == (2 if CONTROL else 1):
            front.must("PUT", PATH, newer)
        wanted = f"bytes={start}-{min(start + 5 * MIB, size) - 1}"
        headers = {"x-amz-copy-source": PATH, "x-amz-copy-source-range": wanted}
        answer = front.signed("PUT", f"{upload}&partNumber={number}", headers=headers)
        if answer.status != 200:
            break
        parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{texts(answer.body, 'ETag')[0]}</ETag></Part>"
    else:
        answer = front.signed(
            "POST", upload, f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"
        )
    left = front.must("GET", PATH).body
    return (
        left != newer,
        f"the copy got {brief(answer)}, and left {len(left)} of the put's {len(newer)} bytes",
    )


main(reproduce)
