"""The retry of a put by AWS's SDK for C++ is applied again, and replaces a newer put.

Promises 1 and 4. That SDK marks its retries, but repeats its ids after a fork, so the front does not
trust them. This sends its headers. Right: the newer put stays. With --control the SDK is boto3.
"""

from scene import CONTROL, main


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/media")
    marks = {"user-agent": "Botocore" if CONTROL else "aws-sdk-cpp", "amz-sdk-invocation-id": "1"}
    front.must("PUT", "/media/a", b"first", marks | {"amz-sdk-request": "attempt=1"})
    front.must("PUT", "/media/a", b"newer")
    front.must("PUT", "/media/a", b"first", marks | {"amz-sdk-request": "attempt=2"})
    holds = front.must("GET", "/media/a").body
    return holds != b"newer", f"the name holds {holds}"


main(reproduce)
