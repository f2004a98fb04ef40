"""The retry of a bucket's creation by AWS's SDK for C++ is applied again, and undoes a newer delete.

Promise 4. That SDK repeats its ids after a fork, and the front can note one only in a bucket that exists.
Right: the bucket stays deleted. With --control the SDK is boto3.
"""

from scene import CONTROL, main


def reproduce(scene):
    front = scene.front()
    marks = {"user-agent": "Botocore" if CONTROL else "aws-sdk-cpp", "amz-sdk-invocation-id": "1"}
    front.must("PUT", "/media", b"", marks | {"amz-sdk-request": "attempt=1"})
    front.must("DELETE", "/media")
    front.signed("PUT", "/media", b"", marks | {"amz-sdk-request": "attempt=2"})
    status = front.signed("GET", "/media").status
    return status == 200, f"a list of the bucket gets {status}"


main(reproduce)
