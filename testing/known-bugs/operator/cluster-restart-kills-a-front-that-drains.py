"""`cluster restart` kills an S3 front 5 s after SIGTERM, in the middle of its drain, and a PUT under way is lost.

Promises 98, 192 and 271: on SIGTERM a front serves on for 2 s, and then gives its requests 12 s. This PUT needs 8 s in all.
`cluster down`, `cluster remove` and `machine down` stop nodes in the same way, gateways (`drain_timeout`, 10 s) too.

Right: the PUT gets 200. With --control the front gets a plain SIGTERM.
"""

import socket
from urllib.parse import urlsplit

from scene import *

enter()


def scenario(work):
    cluster = Cluster(work, "--gateways=1", "--storage=3", "--s3")
    must("mb", "kh://media")
    need(cluster.healthy(), "not healthy")
    front = cluster.nodes()["s3-0"]
    url = urlsplit(
        must(
            "presign",
            "kh://media/segment.ts",
            "--method=PUT",
            f"--endpoint=http://{front['address']}",
        ).strip()
    )
    link = socket.create_connection((url.hostname, url.port), timeout=30)
    link.sendall(
        f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: 17000\r\n\r\n".encode()
        + bytes(1000)
    )
    time.sleep(0.5)
    restart = (
        cluster.signal(signal.SIGTERM, "s3-0")
        if CONTROL
        else spawn("cluster", "restart", cluster.dir, "--from=s3-0")
    )
    began = time.monotonic()
    try:
        for _ in range(16):
            time.sleep(0.5)
            link.sendall(bytes(1000))
        answer = link.recv(100).decode().split("\r")[0]
    except OSError as error:
        answer = repr(error)
    taken = time.monotonic() - began
    need(CONTROL or restart.wait(90) == 0, "the restart failed")
    if " 200 " not in answer:
        return f"the PUT was cut after {taken:.0f} s: {answer}"


main(scenario)
