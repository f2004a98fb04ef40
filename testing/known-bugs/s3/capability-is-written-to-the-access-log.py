"""A URL for a prefix that is sent to its bucket's own host name is written to the access log, secret and all.

Promises 184 and 127: no record has a secret, and "the front does not log" such a URL.

A proxy sets Host to BUCKET.DOMAIN, or the URL was made with that endpoint. The request is refused, and its
record has the whole path as the name. Whoever reads the log can then write with it. Right: no record has
the capability.

With --control the request has the front's plain host, and is refused for its method.
"""

import time

from scene import CONTROL, brief, main


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    front.must("PUT", "/logs")
    scene.run("bucket", "set", "kh://videos", "--log-to", "kh://logs/")
    options = ["--prefix", "--method=PUT", f"--endpoint={front.endpoint}"]
    url = scene.run("presign", "kh://videos/720p/", *options).stdout.strip() + "0.ts"
    answer = (
        front.plain("GET", url)
        if CONTROL
        else front.plain("PUT", url, b"", {"host": "videos.localhost"})
    )
    deadline = time.monotonic() + 60
    while "0.ts" not in (log := scene.run("log", "kh://videos", check=False).stdout):
        assert time.monotonic() < deadline, "the request left no record"
        time.sleep(1)
    is_there = url.split("/")[4] in log
    return (
        is_there,
        f"the request got {brief(answer)}, and its capability is {'' if is_there else 'not '}in the log",
    )


main(reproduce)
