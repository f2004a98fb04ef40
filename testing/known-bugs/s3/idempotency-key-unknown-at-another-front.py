"""Two fronts accept the same pair of keys, but a put that one has made is made again by the other.

One is the cluster's own front, from `cluster up --s3`. The other is `keelhaul s3`, started as the
guide begins. The control repeats the put at a second `keelhaul s3`.
"""

import re

from s3front import Front, brief, main


def reproduce(scene):
    first, second = scene.front(), scene.front()
    said = dict(re.findall(r"export (\w+)=(\S+)", scene.said))
    own = Front(said["AWS_ENDPOINT_URL"], said["AWS_ACCESS_KEY_ID"], said["AWS_SECRET_ACCESS_KEY"])
    assert (own.access_key, own.secret_key) == (first.access_key, first.secret_key)
    first.must("PUT", "/videos")
    holds = {}
    for name, other in [("control", second), ("own", own)]:
        key = {"idempotency-key": "job-1"}
        first.must("PUT", f"/videos/{name}", b"A", key)
        first.must("PUT", f"/videos/{name}", b"B")
        answer = other.signed("PUT", f"/videos/{name}", b"A", key)
        holds[name] = first.must("GET", f"/videos/{name}").body
        print(
            f"{name}: put A, put B, resend A: {brief(answer)}, and the object holds {holds[name]}"
        )
    assert holds["control"] == b"B", "the control failed"
    if holds["own"] != b"B":
        return "The repeat was applied again at the other front, and undid a later put."


main(reproduce, "--s3")
