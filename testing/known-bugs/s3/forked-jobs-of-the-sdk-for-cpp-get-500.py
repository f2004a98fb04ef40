"""Forked jobs that use AWS's SDK for C++, as pyarrow does, get 500 for the same move, with no fault.

They send the same ids, so once one has retried, the front cannot tell a new call from that one's
repeat. This sends their headers. Right: the later job's copy is made. With --control its id is new.
"""

from scene import CONTROL, main


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/media")
    copy = {"user-agent": "aws-sdk-cpp", "x-amz-copy-source": "media/tmp"}
    front.must("PUT", "/media/tmp", b"first")
    for attempt in ("attempt=1", "attempt=2"):
        marks = {"amz-sdk-invocation-id": "1", "amz-sdk-request": attempt}
        front.signed("PUT", "/media/out", b"", copy | marks)
    front.must("PUT", "/media/tmp", b"later")
    marks = {"amz-sdk-invocation-id": "2" if CONTROL else "1", "amz-sdk-request": "attempt=1"}
    status = front.signed("PUT", "/media/out", b"", copy | marks).status
    holds = front.must("GET", "/media/out").body
    return holds != b"later", f"the later job's copy gets {status}, and the name holds {holds}"


main(reproduce)
