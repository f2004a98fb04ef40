"""Attempts of AWS's SDKs that arrive late, while their bucket is removed and made again."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from teller import Teller
from telling import story


def attempt(it: Teller, call: str, number: int, method: str, name: str) -> int:
    marks = {"amz_sdk_invocation_id": call, "amz_sdk_request": f"attempt={number}; max=3"}
    return int(it.s3(method, name, call if method == "PUT" else "", **marks).status)


def warm(it: Teller) -> None:
    """Some gateways then remember this life of the bucket."""
    for _ in range(random.randrange(8)):
        attempt(it, os.urandom(16).hex(), 1, "DELETE", "none")


@story(32)
def late_attempts_in_a_new_bucket(it: Teller) -> None:
    def after(seconds: float, *arguments: Any) -> int:
        time.sleep(seconds)
        return attempt(*arguments)

    for _ in range(4):
        saved, refused, racing = (os.urandom(16).hex() for _ in range(3))
        warm((it := it.elsewhere()).make())
        it.expect([1], "a put", attempt(it, saved, 2, "PUT", "saved"), 200)
        it.must("delete", "saved")
        it.run("rb", it.url())
        it.expect([62], "a put to no bucket", attempt(it, refused, 2, "PUT", "refused"), 404)
        with ThreadPoolExecutor() as pool:
            times = (random.uniform(0, 0.08) for _ in range(3))
            calls = [
                pool.submit(after, wait, it, racing, n + 1, "PUT", "racing")
                for n, wait in enumerate(times)
            ]
            warm(it.make())
        statuses = {call.result() for call in calls}
        it.expect([4], "attempts that raced with `mb` differ", statuses in ({200}, {404}))
        for _ in range(3):
            attempt(it, saved, 1, "PUT", "saved")
            attempt(it, refused, 1, "PUT", "refused")
        it.expect([3, 32], "what the late ones left", it.names(), ["racing"] * (200 in statuses))
