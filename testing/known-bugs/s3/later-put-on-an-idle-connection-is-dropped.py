"""A PUT through a URL for a prefix that began last and ended last gets 200, and the earlier PUT stays.

Promise 114: "PUTs of one name through one URL and one front commit in the order of their arrival, so that
the last playlist stays."

The later PUT is the first request on a connection that was opened a second earlier, as browsers and pools
of connections do. It is ordered by when its connection was accepted. Right: the name has the later bytes.

With --control the later PUT's connection is opened when it is needed.
"""

import socket
import time

from scene import CONTROL, answer_on, main


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    options = ["--prefix", "--method=PUT", f"--endpoint={front.endpoint}"]
    url = scene.run("presign", "kh://videos/720p/", *options).stdout.strip() + "index.m3u8"
    head = (
        f"PUT {url.removeprefix(front.endpoint)} HTTP/1.1\r\nhost: a\r\ncontent-length: 3\r\n\r\n"
    )
    host, port = front.host.split(":")

    def connect():
        return scene.stack.enter_context(socket.create_connection((host, int(port)), 60))

    idle = None if CONTROL else connect()
    time.sleep(1)
    earlier = connect()
    earlier.sendall(head.encode() + b"ol")
    time.sleep(1)
    later = idle or connect()
    later.sendall(head.encode() + b"ne")
    time.sleep(1)
    earlier.sendall(b"d")
    assert answer_on(earlier).status == 200
    time.sleep(1)
    later.sendall(b"w")
    status = answer_on(later).status
    left = front.must("GET", "/videos/720p/index.m3u8").body
    return (
        status == 200 and left != b"new",
        f"the PUT that began and ended last got {status}, and the name has {left}",
    )


main(reproduce)
