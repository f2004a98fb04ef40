"""An SDK's retry gets 500 for want of its bucket, if it changes settings, or the tags of the version `null`.

Promise 3. It has no key that could keep its refusal.
Right: NoSuchBucket, as its first attempt got. With --control the second request is a new call.
"""

from scene import CONTROL, Scene, brief, main


def reproduce(scene: Scene) -> tuple[bool, str]:
    front, answers = scene.front(), {}
    for call, target in enumerate(["/missing?cors", "/missing/a?tagging&versionId=null"]):
        first = {"amz-sdk-invocation-id": str(call), "amz-sdk-request": "attempt=1"}
        assert brief(front.signed("DELETE", target, b"", first)) == "404 NoSuchBucket"
        change = {"amz-sdk-invocation-id": "new"} if CONTROL else {"amz-sdk-request": "attempt=2"}
        answers[target] = brief(front.signed("DELETE", target, b"", first | change))
    return set(answers.values()) != {"404 NoSuchBucket"}, f"the second requests get {answers}"


main(reproduce)
