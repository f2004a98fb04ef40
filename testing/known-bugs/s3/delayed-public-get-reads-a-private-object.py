"""A request with no signature is given an object that was written after its bucket had been made private.

Promises 130 and 9: such a request "can only read what has been made public", and pausing a node costs
time, but never a right answer.

A front reaches only one gateway, which is paused. A stranger asks it for a name in a public bucket. Through
another gateway the owner makes the bucket private, and when that has returned, puts private bytes under the
name. The first gateway goes on. Right: the stranger gets the public bytes, or an error.

With --control no gateway is paused.
"""

import os
import re
import signal
import time
from collections import Counter

from scene import CONTROL, answer_on, brief, main

PATH = "/videos/cut.mov"


def reproduce(scene):
    gateway = next(it for it in scene.status()["nodes"] if it["name"] == "gateway-0")
    only = f'gateways = ["{gateway["address"]}"]\ndiscover = false'
    config = scene.folder / "one-gateway.toml"
    config.write_text(
        re.sub(r"gateways = \[[^]]*]", only, (scene.folder / "client.toml").read_text())
    )
    front, owner = scene.front("--config", config), scene.own_front("gateway-1")
    scene.stack.callback(os.kill, gateway["pid"], signal.SIGCONT)
    owner.must("PUT", "/videos")
    answers = Counter()
    for _ in range(5):
        owner.must("PUT", PATH, b"public")
        owner.must("PUT", "/videos?acl", headers={"x-amz-acl": "public-read"})
        assert front.plain("GET", PATH).body == b"public"
        if not CONTROL:
            os.kill(gateway["pid"], signal.SIGSTOP)
        time.sleep(0.05)
        stranger = front.start("GET", PATH, {})
        time.sleep(0.2)
        owner.must("PUT", "/videos?acl", headers={"x-amz-acl": "private"})
        owner.must("PUT", PATH, b"private", {"x-amz-acl": "private"})
        os.kill(gateway["pid"], signal.SIGCONT)
        answer = answer_on(stranger)
        answers[answer.body.decode() if answer.status == 200 else brief(answer)] += 1
    return "private" in answers, f"in five rounds the stranger got {dict(answers)}"


main(reproduce, "--gateway-s3")
