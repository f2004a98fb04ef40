"""A bucket is public again after DeleteBucketPolicy has succeeded, since a front sends an earlier change twice.

Promises 130, 113, 63 and 9. One PutBucketPolicy is sent, once. It is seen to be in force, and is then deleted through
the other front. Meanwhile the first front is cut off from the gateways for 6 s, and so misses its answer.
Right: the bucket stays private. The PUT may end as unknown. With --control there is no cut.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import scene
from scene import s3

STATEMENT = {
    "Effect": "Allow",
    "Principal": "*",
    "Action": "s3:GetObject",
    "Resource": "arn:aws:s3:::media/*",
}


def play():
    with scene.cluster(without=("none",)) as farm, ThreadPoolExecutor() as pool:
        s3(farm, "s3-0", "PUT", "media/trailer", data=b"public")
        policy = json.dumps({"Statement": [STATEMENT]}).encode()
        opening = pool.submit(s3, farm, "s3-0", "PUT", "media", {"policy": ""}, policy)
        assert scene.until(
            lambda: s3(farm, "s3-1", "GET", "media", {"policy": ""}).status == 200, 10, 0.01
        )
        if not scene.IS_CONTROL:
            farm.cut([farm.nodes["s3-0"]], farm.all("gateway"))
            assert not opening.done(), "the cut came too late"
        assert s3(farm, "s3-1", "DELETE", "media", {"policy": ""}).status == 204
        assert s3(farm, "s3-1", "PUT", "media/master", data=b"secret").status == 200
        assert s3(farm, "s3-1", "GET", "media/master", is_signed=False).status == 403
        time.sleep(6)
        farm.mend()
        opened = opening.result().status
        time.sleep(1)
        read = s3(farm, "s3-1", "GET", "media/master", is_signed=False)
    return (
        read.status == 200,
        f"the PUT got {opened}; a stranger, who had been refused, now gets {read.status} {read.data[:6]}",
    )


scene.main(play)
