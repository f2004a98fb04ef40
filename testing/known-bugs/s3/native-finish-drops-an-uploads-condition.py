"""`keelhaul upload finish` overwrites an object though its upload was begun with If-None-Match: *.

Promises 108 and 48: a condition on "the beginning or completion of a multipart upload" is tested at the commit.

An upload is begun through S3 with the condition, for a name that exists. It is finished with the command,
by the id that `keelhaul upload ls` shows. Right: the command fails, and the object stays.

With --control it is completed through S3.
"""

from scene import CONTROL, brief, main, texts

PATH = "/videos/a.mov"


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    upload = texts(
        front.must("POST", f"{PATH}?uploads", headers={"if-none-match": "*"}).body, "UploadId"
    )[0]
    etag = front.must("PUT", f"{PATH}?partNumber=1&uploadId={upload}", b"the upload").headers[
        "etag"
    ]
    front.must("PUT", PATH, b"the object")
    if CONTROL:
        part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
        xml = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"
        seen = brief(front.signed("POST", f"{PATH}?uploadId={upload}", xml))
    else:
        listed = scene.run("upload", "ls", "kh://videos").stdout.split()[1]
        done = scene.run(
            "upload", "finish", f"kh:/{PATH}", "--upload", listed, "--parts=1", check=False
        )
        seen = f"exit {done.returncode}"
    left = front.must("GET", PATH).body
    return left != b"the object", f"the completion got {seen}, and the name has {left}"


main(reproduce)
