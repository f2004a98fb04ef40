"""libcurl's resend of a put by AWS's SDK for C++ replaces a newer put, behind a proxy that adds no header.

Promises 1 and 4. Such a proxy may bring each sending on a new connection, as this does, so each passes for a new call.
Right: the newer put stays. With --control the proxy shows itself.
"""

from scene import CONTROL, Scene, main


def reproduce(scene: Scene) -> tuple[bool, str]:
    front = scene.front()
    front.must("PUT", "/media")
    marks = {"user-agent": "aws-sdk-cpp", "amz-sdk-invocation-id": "1"}
    headers = front.sign("PUT", "/media/a", marks | {"amz-sdk-request": "attempt=1"})
    headers |= {"x-forwarded-for": "127.0.0.1"} if CONTROL else {}
    assert front.plain("PUT", "/media/a", b"first", headers).status == 200
    front.must("PUT", "/media/a", b"newer")
    front.plain("PUT", "/media/a", b"first", headers)
    holds = front.must("GET", "/media/a").body
    return holds != b"newer", f"the name holds {holds}"


main(reproduce)
