"""Promise 112: stalled HTTP clients hold back no others, since the front opens more connections when its own are full.

The gateway has `max_streams = 64`, and plenty of memory. 300 HTTP uploads send 100 KB each, and stall.
Another client gets 2 MiB. Right: it is answered at once. --control leaves `max_streams` at 128.
"""

from scene import *


def scenario():
    cluster = Cluster(
        "--gateway-memory=1GiB", "--s3", f"--set=gateway.max_streams={128 if CONTROL else 64}"
    )
    must("cp", "-", "kh://b/tv/film", input=bytes(2 * MIB))
    url = cluster.url_for("kh://b/tv/", "--method=GET,PUT")
    for n in range(300):
        cleanup.enter_context(send_http(url, "PUT", n, "Content-Length: 1000000\r\n")).sendall(
            bytes(100_000)
        )
    time.sleep(5)
    start, viewer = time.monotonic(), cleanup.enter_context(send_http(url, "GET", "film"))
    viewer.settimeout(90)
    status, took = viewer.recv(12)[9:].decode(), time.monotonic() - start
    return (
        status != "200" or took > 10,
        f"beside 300 stalled uploads, a GET got {status} after {took:.0f} s",
    )


main(scenario)
