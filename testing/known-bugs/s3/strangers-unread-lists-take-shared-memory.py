"""Unsigned clients that stop reading a public list take the front's shared memory, and others are refused.

Promise 112, and SECURITY.md: "Strangers get no shared memory", and stalled HTTP clients hold back no others.

A bucket's policy lets anyone list it, and it has 1,000 objects. 400 clients with no signature ask for the
list, and read nothing. Right: a signed form with a file of 12 MiB, for another bucket, is saved.

With --control the 400 clients read their answers, and keep their connections open.
"""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from scene import CONTROL, MIB, answer_on, brief, form, main

POLICY = {
    "Effect": "Allow",
    "Principal": "*",
    "Action": "s3:ListBucket",
    "Resource": "arn:aws:s3:::videos",
}


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    front.must("PUT", "/uploads")
    front.must("PUT", "/videos?policy", json.dumps({"Statement": [POLICY]}).encode())
    with ThreadPoolExecutor(16) as threads:
        list(threads.map(lambda n: front.must("PUT", f"/videos/720p/segment-{n}.ts"), range(1000)))

    host, port = front.host.split(":")
    for _ in range(400):
        stranger = scene.stack.enter_context(socket.socket())
        stranger.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        stranger.settimeout(60)
        stranger.connect((host, int(port)))
        stranger.sendall(f"GET /videos?list-type=2 HTTP/1.1\r\nhost: {front.host}\r\n\r\n".encode())
        answer_on(stranger) if CONTROL else stranger.recv(1, socket.MSG_PEEK)
    time.sleep(5)

    listed = brief(front.plain("GET", "/videos?list-type=2"))
    began = time.monotonic()
    try:
        posted = brief(
            front.plain("POST", "/uploads", *form(front, "uploads", "clip.mov", bytes(12 * MIB)))
        )
    except OSError as error:
        posted = repr(error)
    took = time.monotonic() - began
    return (
        posted != "204",
        f"a signed form got {posted} after {took:.0f} s; a new public list got {listed}",
    )


main(reproduce)
