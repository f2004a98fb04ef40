"""A condition that comes with CreateMultipartUpload is accepted and ignored.

minio-go and s3cmd send a large put's If-None-Match or If-Match there, and not with the completion.
These are their requests. The control is the same condition on a small put.
"""

from s3front import between, brief, main


def in_parts(front, condition):
    answer = front.signed("POST", "/videos/master?uploads", headers=condition)
    if answer.status != 200:
        return answer
    upload = between(answer.body, "UploadId")
    etag = front.must("PUT", f"/videos/master?partNumber=1&uploadId={upload}", b"new").headers[
        "etag"
    ]
    parts = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    xml = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"
    return front.signed("POST", f"/videos/master?uploadId={upload}", xml.encode())


def reproduce(scene):
    front, replaced = scene.front(), []
    front.must("PUT", "/videos")
    for condition in [{"If-None-Match": "*"}, {"If-Match": f'"{"0" * 32}"'}]:
        front.must("PUT", "/videos/master", b"old")
        small = front.signed("PUT", "/videos/master", b"new", condition)
        assert small.status == 412, "the control failed"
        large = in_parts(front, condition)
        holds = front.must("GET", "/videos/master").body
        print(
            f"{condition}: a put gets {brief(small)}; in parts, {brief(large)}; it holds {holds}."
        )
        if holds != b"old":
            replaced += condition
    if replaced:
        return f"An object was overwritten in spite of {' and '.join(replaced)}."


main(reproduce)
