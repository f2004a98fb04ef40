"""boto3's own retry, with its default settings, is applied again, and destroys a newer write.

Promises 3, 4, 13, 35 and 49. The answer to one call is lost with its connection. Before the SDK retries, another
client sees the call's effect and writes the name. Both attempts have the same `amz-sdk-invocation-id`.

Right: a put or a delete takes effect once, so the newer write stays. A conditional put that was saved is not told
that its condition failed. In the control the answer comes as late, but is not lost.
"""

from scene import *


def scenario(work):
    farm, meanwhile = Cluster(work, "--s3"), []

    def answer(piece):
        if meanwhile and b"HTTP/1.1 20" in piece:
            meanwhile.pop()()
            return CONTROL

    s3, bugs = farm.s3("http://" + Relay(farm.endpoint, down=answer).address), []
    farm.put("kh://media/delete", "old")
    farm.put("kh://media/source", "first")
    calls = {
        "put": (s3.put_object, {"Body": b"first"}, "first"),
        "copy": (s3.copy_object, {"CopySource": "media/source"}, "first"),
        "delete": (s3.delete_object, {}, None),
    }
    for name, (call, more, effect) in calls.items():
        url, seen = f"kh://media/{name}", []
        meanwhile.append(lambda: (seen.append(farm.text(url)), seen.append(farm.put(url, "newer"))))
        code = code_of(call, Bucket="media", Key=name, **more)
        need(
            len(seen) == 2 and seen[0] == effect, f"the first attempt's effect was not seen: {seen}"
        )
        if (now := farm.text(url)) != "newer":
            bugs.append(f"one {name} ({code}) took effect twice, and turned 'newer' into {now!r}")
    meanwhile.append(lambda: None)
    code = code_of(s3.put_object, Bucket="media", Key="lease", Body=b"mine", IfNoneMatch="*")
    if code == "PreconditionFailed" and farm.text("kh://media/lease") == "mine":
        bugs.append("a put with If-None-Match was saved, and got PreconditionFailed")
    return bugs, "; ".join(bugs) or "each call took effect once"


main(scenario)
