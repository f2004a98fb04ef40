"""A hung live upload hides its saved replacement from new followers at once. It did so only after a minute.

Promises 5 and 49. A job hangs (SIGSTOP) in a live upload. It is run again, and that upload is saved. A follow that
starts then should get the saved object. With --control, the first job is killed instead.
"""

import signal
import time

import scene

URL = "kh://b/segment"


def play():
    scene.Cluster(gateways=1)
    scene.feed(first := scene.spawn("cp", "--live", "-", URL), b"old ")
    time.sleep(1)
    first.send_signal(signal.SIGKILL if scene.IS_CONTROL else signal.SIGSTOP)
    scene.must("cp", "--live", "-", URL, input=b"new")
    follower = scene.Follower(URL)
    follower.end(1)
    first.kill()
    code = follower.end(35)
    return (
        (code, follower.got) != (0, b"new"),
        f"a follow got {bytes(follower.got)}; its exit code, up to 35 s after the first job's death: {code}",
    )


scene.main(play)
