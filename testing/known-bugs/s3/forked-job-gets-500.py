"""A forked job of AWS's SDK for C++ gets 500 for its first put, though nothing has failed.

Promise 482. Forked jobs send the same invocation id, and a body in chunks cannot be redirected. So
the same put in the same second looks like a proxy's repeat. These requests have that SDK's form.

Right: the second job's put is saved. With --control it has an id of its own.
"""

import base64
import zlib

from scene import CONTROL, brief, main

BODY = b"running"
CRC = base64.b64encode(zlib.crc32(BODY).to_bytes(4))
CHUNKS = b"%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % (len(BODY), BODY, CRC)


def head(front, invocation):
    headers = {
        "amz-sdk-invocation-id": f"53DB013B-0000-4000-972F-{invocation:012}",
        "amz-sdk-request": "attempt=1",
        "content-encoding": "aws-chunked",
        "x-amz-decoded-content-length": len(BODY),
        "x-amz-trailer": "x-amz-checksum-crc32",
    }
    signed = front.sign("PUT", "/media/state", headers, "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
    return signed | {"user-agent": "aws-sdk-cpp/1.11.920"}


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/media")
    first, second = head(front, 0), head(front, int(CONTROL))
    assert front.plain("PUT", "/media/state", CHUNKS, first).status == 200
    front.must("PUT", "/media/state", b"done")
    answer = front.plain("PUT", "/media/state", CHUNKS, second)
    holds = front.must("GET", "/media/state").body
    is_saved = (answer.status, holds) == (200, BODY)
    return not is_saved, f"the second job got {brief(answer)}, and the name holds {holds}"


main(reproduce)
