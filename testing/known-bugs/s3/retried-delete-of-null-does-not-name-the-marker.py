"""The retry of a delete of the version `null` does not say that it was a delete marker.

Promise 3. Right: it has x-amz-delete-marker, as its first answer had. With --control the marker has a number.
"""

from scene import CONTROL, Scene, main


def reproduce(scene: Scene) -> tuple[bool, str]:
    front = scene.front()
    front.must("PUT", "/media")
    for status in ["Enabled"] if CONTROL else ["Enabled", "Suspended"]:
        xml = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
        front.must("PUT", "/media?versioning", xml.encode())
        front.must("PUT", "/media/a", b"bytes")
    marker = front.must("DELETE", "/media/a").getheader("x-amz-version-id")
    said = []
    for attempt in 1, 2:
        marks = {"amz-sdk-invocation-id": "1", "amz-sdk-request": f"attempt={attempt}"}
        answer = front.must("DELETE", f"/media/a?versionId={marker}", b"", marks)
        said.append(answer.getheader("x-amz-delete-marker"))
    assert said[0] == "true", said
    return said[1] != "true", f"x-amz-delete-marker is {said[0]}, and then {said[1]}"


main(reproduce)
