"""The retry of a put by an S3 client that marks none, such as minio-go, replaces a newer put.

Promises 1 and 4. Its bytes are those of a new put. Right: the newer put stays. With --control it has a key.
"""

from scene import CONTROL, main


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/media")
    marks = {"idempotency-key": "job"} if CONTROL else {}
    front.must("PUT", "/media/a", b"first", marks)
    front.must("PUT", "/media/a", b"newer")
    front.must("PUT", "/media/a", b"first", marks)
    holds = front.must("GET", "/media/a").body
    return holds != b"newer", f"the name holds {holds}"


main(reproduce)
