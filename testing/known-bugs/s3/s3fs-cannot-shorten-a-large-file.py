"""To cut a large file short, s3fs-fuse copies the bytes that stay from the object itself, with no condition.
The completion gets 409, though nothing else writes, and `truncate` fails with EIO.

Promises 105, 354 and 370. This sends such requests. Right: the object is cut. With --control the part has a condition.
"""

from scene import CONTROL, brief, main, texts


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/media")
    etag = front.must("PUT", "/media/a", b"0123456789").headers["etag"]
    upload = (
        "/media/a?uploadId=" + texts(front.must("POST", "/media/a?uploads").body, "UploadId")[0]
    )
    source = {"x-amz-copy-source": "media/a", "x-amz-copy-source-range": "bytes=0-4"}
    source |= {"x-amz-copy-source-if-match": etag} if CONTROL else {}
    [part] = texts(front.must("PUT", f"{upload}&partNumber=1", b"", source).body, "ETag")
    parts = f"<Part><PartNumber>1</PartNumber><ETag>{part}</ETag></Part>"
    xml = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"
    answer = front.signed("POST", upload, xml.encode())
    return answer.status == 409, f"the completion got {brief(answer)}"


main(reproduce)
