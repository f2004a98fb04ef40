"""The repeat of a keyed copy, part or completion that was saved gets 403, which says that nothing happened.

Promises 371, 34 and 110: "An earlier request with a key may have been saved, so a write with a key that the
cluster turns away before it has looked, for want of rights for instance, gets a 500 or 503 ..., and not a 403."

Each write is saved, and is sent again with its Idempotency-Key after its token has been revoked. Right: the
first result, or a 5xx.

With --control the writes are a put and a delete.
"""

from scene import CONTROL, brief, main, texts


def reproduce(scene):
    token, keys = scene.token("--grant=all:*"), scene.scratch / "keys.toml"
    keys.write_text(f'[[key]]\naccess_key = "job"\nsecret_key = "secret"\ntoken = "{token}"\n')
    front = scene.front("--keys", keys)
    front.must("PUT", "/videos")
    etag = front.must("PUT", "/videos/a", b"bytes").headers["etag"]
    upload = (
        "/videos/c?uploadId=" + texts(front.must("POST", "/videos/c?uploads").body, "UploadId")[0]
    )
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    writes = {
        "copy": ("PUT", "/videos/b", b"", {"x-amz-copy-source": "videos/a"}),
        "part": ("PUT", f"{upload}&partNumber=1", b"bytes", {}),
        "completion": (
            "POST",
            upload,
            f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>",
            {},
        ),
    }
    if CONTROL:
        writes = {
            "put": ("PUT", "/videos/b", b"bytes", {}),
            "delete": ("DELETE", "/videos/a", b"", {}),
        }

    def send():
        return {
            name: brief(front.signed(method, target, body, headers | {"idempotency-key": name}))
            for name, (method, target, body, headers) in writes.items()
        }

    assert all(answer.startswith("2") for answer in send().values())
    scene.run("admin", "revoke", token)
    repeats = send()
    return any(
        answer.startswith("4") for answer in repeats.values()
    ), f"the repeats of saved writes got {repeats}"


main(reproduce)
