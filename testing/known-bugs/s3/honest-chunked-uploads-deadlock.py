"""Honest uploads, none of which stalls, deadlock on the front's allowance for whole chunks.

Each is what boto3 and the aws CLI send over HTTPS: `aws-chunked`, in chunks of 1 MiB. The clients
move in step, as they would on a shared link. The front has its default settings. The controls are
fewer such clients, and as many clients with plain bodies.
"""

import base64
import collections
import contextlib
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

from s3front import KIB, MIB, main

BODY = b"v" * (2 * MIB)
CHECKSUM = base64.b64encode(zlib.crc32(BODY).to_bytes(4, "big"))
FRAMED = b"100000\r\n%s\r\n" % BODY[:MIB] * 2 + b"0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % CHECKSUM
CHUNKED = {
    "content-encoding": "aws-chunked",
    "x-amz-decoded-content-length": str(len(BODY)),
    "x-amz-trailer": "x-amz-checksum-crc32",
}


def put(front, number, is_chunked, step):
    sent, headers, payload = BODY, {}, "UNSIGNED-PAYLOAD"
    if is_chunked:
        sent, headers, payload = FRAMED, CHUNKED, "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
    target, began = f"/videos/{number}", time.monotonic()
    headers = front.sign("PUT", target, headers, payload) | {"content-length": len(sent)}
    with front.start("PUT", target, headers) as connection:
        try:
            for start in range(0, len(sent), 64 * KIB):
                connection.sendall(sent[start : start + 64 * KIB])
                time.sleep(0.03)
                # No client waits for the others for long, so none of them counts as stalled.
                with contextlib.suppress(threading.BrokenBarrierError):
                    step.wait(1)
            status = connection.recv(12)[9:].decode()
        except OSError as error:
            status = type(error).__name__
    return status, time.monotonic() - began


def load(front, clients, is_chunked):
    step = threading.Barrier(clients)
    with ThreadPoolExecutor(clients) as pool:
        results = list(pool.map(lambda it: put(front, it, is_chunked, step), range(clients)))
    statuses = dict(collections.Counter(status for status, _ in results))
    times = sorted(took for _, took in results)
    kind = "aws-chunked" if is_chunked else "plain"
    print(
        f"{clients} {kind} puts: {statuses}; median {times[clients // 2]:.1f} s, most {times[-1]:.1f} s."
    )
    return clients - statuses.get("200", 0), times[clients // 2]


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    for failed, median in [load(front, 50, True), load(front, 120, False)]:
        assert failed == 0 and median < 15, "a control failed"
    failed, median = load(front, 120, True)
    if failed or median > 15:
        return f"120 honest puts took {median:.0f} s where plain ones take a second or two, and {failed} of them failed."


main(reproduce)
