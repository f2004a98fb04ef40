"""Behind a proxy, forked jobs that use AWS's SDK for C++ get 500 for the same move in the same second.

They send the same bytes, and the proxy hides which could be libcurl's resend. This sends their headers.
Right: the later job's copy is made. With --control there is no proxy.
"""

from scene import CONTROL, Scene, main


def reproduce(scene: Scene) -> tuple[bool, str]:
    front = scene.front()
    front.must("PUT", "/media")
    marks = {"amz-sdk-invocation-id": "1", "amz-sdk-request": "attempt=1"}
    copy = {"user-agent": "aws-sdk-cpp", "x-amz-copy-source": "media/tmp"}
    headers = front.sign("PUT", "/media/out", copy | marks)
    headers |= {} if CONTROL else {"x-forwarded-for": "127.0.0.1"}
    for body in b"first", b"later":
        front.must("PUT", "/media/tmp", body)
        status = front.plain("PUT", "/media/out", b"", headers).status
    holds = front.must("GET", "/media/out").body
    return holds != b"later", f"the later job's copy gets {status}, and the name holds {holds}"


main(reproduce)
