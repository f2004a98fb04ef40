"""A stranger who knows only the name of an access key, which every presigned URL shows, takes the
whole allowance for bodies that are read whole, and honest uploads then fail.

The signature is all zeros. Its scope names the service `sts`, for which `s3s` reads the body before
it checks the signature. The control is the same forgery with the service `s3`.
"""

import base64
import threading
import time
import zlib

from s3front import MIB, brief, main, timestamp

STRANGERS = 20


def strangers(front, service, stop):
    now = timestamp()
    headers = {
        "authorization": f"AWS4-HMAC-SHA256 Credential={front.access_key}/{now[:8]}/us-east-1/"
        f"{service}/aws4_request, SignedHeaders=host;x-amz-date, Signature={'0' * 64}",
        "x-amz-date": now,
        "content-length": str(4 * MIB),
    }

    def hold():
        # A connection that is refused is replaced, but not often.
        while not stop.is_set():
            with front.start("POST", "/videos?delete", headers) as connection:
                try:
                    connection.sendall(b" " * (4 * MIB - 1000))
                    while not stop.wait(2):
                        connection.sendall(b" ")
                except OSError:
                    stop.wait(2)

    threads = [threading.Thread(target=hold, daemon=True) for _ in range(STRANGERS)]
    for thread in threads:
        thread.start()
        time.sleep(0.1)
    time.sleep(2)


def honest_put(front):
    """What boto3 and the aws CLI send over HTTPS: chunks of 1 MiB, and a checksum after them."""
    body = b"v" * (4 * MIB)
    checksum = base64.b64encode(zlib.crc32(body).to_bytes(4, "big"))
    framed = (
        b"100000\r\n%s\r\n" % body[:MIB] * 4 + b"0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % checksum
    )
    headers = {
        "content-encoding": "aws-chunked",
        "x-amz-decoded-content-length": str(len(body)),
        "x-amz-trailer": "x-amz-checksum-crc32",
    }
    began = time.monotonic()
    try:
        said = brief(
            front.signed("PUT", "/videos/a", framed, headers, "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
        )
    except OSError as error:
        said = type(error).__name__
    return said, time.monotonic() - began


def reproduce(scene):
    results = {}
    for service in ["s3", "sts"]:
        front, stop = scene.front(), threading.Event()
        front.signed("PUT", "/videos")
        strangers(front, service, stop)
        results[service] = [honest_put(front) for _ in range(2)]
        stop.set()
        told = ", ".join(f"{said} after {took:.1f} s" for said, took in results[service])
        print(
            f"Beside {STRANGERS} forged requests for the service {service}, honest puts got: {told}."
        )
    assert all(said == "200" and took < 5 for said, took in results["s3"]), "the control failed"
    if any(said != "200" or took > 10 for said, took in results["sts"]):
        return "Requests with a forged signature held up or failed honest puts."


main(reproduce)
