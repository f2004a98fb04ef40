"""A flush of more than 256 KiB is read from storage once for each follower of one gateway.

Promise 262: a gateway reads each new byte once for all its followers.

40 followers keep up with a writer that flushes 1 MiB twice a second. Storage nodes should send little
more than the upload's size. With --control, the same bytes come in flushes of 64 KiB.
"""

import threading
import time

import scene

FOLLOWERS, SIZE = 40, 16 << 20
FLUSH = 64 << 10 if scene.IS_CONTROL else 1 << 20


def play():
    cluster = scene.Cluster("--s3", gateways=1)
    put = scene.presign("kh://b/", "--method=PUT", "--live") + "news"
    get = scene.presign("kh://b/", "--follow", "--wait=20s") + "news"
    writer, got = scene.request("PUT", put, "Transfer-Encoding: chunked"), [0] * FOLLOWERS

    def follow(number):
        peer = scene.request("GET", get)
        while piece := peer.recv(1 << 20):
            got[number] += piece.count(b"\xff")

    def sent():
        every = (cluster.metrics(name) for name in cluster.nodes("storage"))
        return sum(it["storage_sent_bytes_total"] for it in every)

    def flush(size, total):
        writer.sendall(b"%x\r\n%s\r\n" % (size, b"\xff" * size))
        scene.need(scene.until(lambda: min(got) == total, 30, 0.005), "a follower fell behind")

    for number in range(FOLLOWERS):
        threading.Thread(target=follow, args=[number], daemon=True).start()
    flush(1, 1)
    before = sent()
    for end in range(FLUSH, SIZE + 1, FLUSH):
        flush(FLUSH, 1 + end)
        time.sleep(0.5 * FLUSH / (1 << 20))
    times = (sent() - before) / SIZE
    return (
        times > 3,
        f"storage sent each byte {times:.1f} times to one gateway with {FOLLOWERS} followers",
    )


scene.main(play)
