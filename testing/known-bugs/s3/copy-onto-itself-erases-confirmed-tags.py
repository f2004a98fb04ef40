"""A copy of an object onto itself erases tags that another client has just been told are saved.

Promises 58, 49 and 369: "a copy onto itself never undoes another write", and each name is linearizable.

One client tags an object that has no tags. Another changes its metadata in S3's usual way: CopyObject
onto itself with x-amz-metadata-directive: REPLACE, which keeps the tags. In either order, the object
ends with both. Right: when both get 200, it has the tags and the metadata. A 503 for the copy is right too.

With --control the two requests are sent one after the other, in each order in turn.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from scene import CONTROL, main

TAGS = b"<Tagging><TagSet><Tag><Key>keep</Key><Value>yes</Value></Tag></TagSet></Tagging>"
ROUNDS = 200


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    threads = scene.stack.enter_context(ThreadPoolExecutor(2))
    both, lost = 0, 0
    for number in range(ROUNDS):
        path = f"/videos/{number}.mov"
        front.must("PUT", path, b"bytes")
        copy = {
            "x-amz-copy-source": path,
            "x-amz-metadata-directive": "REPLACE",
            "x-amz-meta-a": "1",
        }
        requests = [("PUT", f"{path}?tagging", TAGS), ("PUT", path, b"", copy)]
        if CONTROL:
            answers = [front.signed(*it) for it in requests[:: 1 if number % 2 else -1]]
        else:
            tagged = threads.submit(front.signed, *requests[0])
            time.sleep(random.uniform(0, 0.003))
            answers = [front.signed(*requests[1]), tagged.result()]
        if all(answer.status == 200 for answer in answers):
            both += 1
            lost += b"keep" not in front.must("GET", f"{path}?tagging").body
    assert both, "no pair of requests succeeded"
    return lost > 0, f"both requests got 200 for {both} objects, and {lost} of those have no tags"


main(reproduce)
