"""A signed client that stalls for 25 s in a form upload is cut off.

guide/s3: stalled clients "are never cut off". Promises 70 and 112. Amazon's S3 has the same timeout.

Right: the upload is saved. In the control it is a PUT that stalls.
"""

from scene import *


def scenario(work):
    farm, body = Cluster(work, "--s3"), b"x" * 100_000
    method, url, headers = "PUT", farm.presign("kh://media/film", "--method=PUT"), {}
    if not CONTROL:
        form = farm.s3(signature_version="s3v4").generate_presigned_post("media", "film")
        part = '--edge\r\nContent-Disposition: form-data; name="{}"{}\r\n\r\n{}\r\n'
        text = "".join(part.format(name, "", it) for name, it in form["fields"].items())
        body = (
            text + part.format("file", '; filename="film"', body.decode()) + "--edge--\r\n"
        ).encode()
        method, url, headers = (
            "POST",
            form["url"],
            {"Content-Type": "multipart/form-data; boundary=edge"},
        )
    link = begin(method, url, headers | {"Content-Length": len(body)})
    link.send(body[:50_000])
    time.sleep(25)
    with contextlib.suppress(OSError):
        link.send(body[50_000:])
    answer = link.getresponse()
    return farm.text(
        "kh://media/film"
    ) is None, f"the {method} gets {answer.status} {re.findall(b'<Code>(.*?)<', answer.read())}"


main(scenario)
