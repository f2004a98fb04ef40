"""An S3 write that is repeated with its Idempotency-Key, or a completion that is repeated, gets another answer than the first time."""

import tomllib

from scene import main, need, note, start  # isort: skip

from clients import S3
from wire import Error


def scene(farm):
    start(farm, farm.lay_out("three"))
    front = farm.nodes["s3-0"]
    s3 = S3(
        tomllib.loads((front.home / "keys.toml").read_text())["key"][0]
        | {"fronts": {"s3-0": f"{front.ip}:9000"}}
    )

    def send(method, name, query=None, data=b"", **headers):
        call, headers = {"limit": 30}, {key.replace("_", "-"): it for key, it in headers.items()}
        try:
            answer = s3.request(call, method, name, query, data, headers)
        except Error:
            return call["status"]
        return (
            s3.field(answer, "UploadId")
            or f"{answer.status} {s3.field(answer, 'ETag') or answer.headers.get('etag', '')}".strip()
        )

    def completion(name):
        upload = send("POST", name, {"uploads": ""})
        etag = send("PUT", name, {"uploadId": upload, "partNumber": 1}, b"part").split()[1]
        parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
        return lambda: send("POST", name, {"uploadId": upload}, parts.encode(), if_match='"other"')

    for name in ("put", "delete", "completion", "source"):
        need(send("PUT", name, data=b"first").startswith("200"), "a put fails")
    cases = {  # The request, and what another client does before it is repeated.
        "delete with If-Match": (
            lambda: send("DELETE", "delete", if_match='"other"', idempotency_key="k"),
            ["delete"],
        ),
        "put with If-Match": (
            lambda: send("PUT", "put", data=b"x", if_match='"other"', idempotency_key="k"),
            ["put"],
        ),
        "completion with If-Match": (completion("completion"), ["completion"]),
        "copy": (
            lambda: send("PUT", "copy", x_amz_copy_source="media/source", idempotency_key="k"),
            ["source", "copy"],
        ),
    }
    wrong = []
    for what, (request, deleted) in cases.items():
        first = request()
        need(request() == first, f"the control of the {what} fails")
        for name in deleted:
            send("DELETE", name)
        repeat = request()
        note(f"{what}: first {first}; after deletes of {deleted}, the repeat gets {repeat}")
        wrong += [what] * (repeat != first)
    return wrong and f"a repeat got another answer: {wrong}"


main(scene)
