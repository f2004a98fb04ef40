"""A multi-delete, a part and a completion take effect though they have a parameter that the front does not know.

Promise 355: a write with an unknown parameter is refused. "That holds for every kind of write."

Right: each is refused.

With --control the writes are a put and a single delete.
"""

from scene import CONTROL, brief, main, texts


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    upload = (
        "/videos/a?uploadId=" + texts(front.must("POST", "/videos/a?uploads").body, "UploadId")[0]
    )
    etag = front.must("PUT", f"{upload}&partNumber=1", b"bytes").headers["etag"]
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    writes = {
        "part": ("PUT", f"{upload}&partNumber=2&", "more"),
        "completion": (
            "POST",
            f"{upload}&",
            f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>",
        ),
        "multi-delete": (
            "POST",
            "/videos?delete&",
            "<Delete><Object><Key>a</Key></Object></Delete>",
        ),
    }
    if CONTROL:
        writes = {"put": ("PUT", "/videos/a?", "bytes"), "delete": ("DELETE", "/videos/a?", "")}
    answers = {
        name: brief(front.signed(method, f"{target}dryrun=true", body.encode()))
        for name, (method, target, body) in writes.items()
    }
    return any(
        answer.startswith("2") for answer in answers.values()
    ), f"with dryrun=true: {answers}"


main(reproduce)
