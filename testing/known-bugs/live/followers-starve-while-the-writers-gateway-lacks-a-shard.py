"""Followers get nothing after the open chunk, if the writer's gateway cannot reach the name's shard.

Promises 172, 173 and 86: a follow goes on whenever its upload does, and gets each flush.

The gateway cannot record the next chunk's name, hides that from the writer, and goes on taking bytes.
The follower's own gateway is sound. Within 30 s, which is a client's timeout, the writer should have moved
there. Every setting has its default. With --control, nothing is cut.
"""

# Takes about 80 s.

import time

import scene


def play():
    cluster = scene.Cluster("--catalog-shards=2")
    cluster.mark("gateway-0")
    url = f"kh://b/{cluster.names_of_second_shard()[0]}"
    writer = cluster.upload_through("gateway-0", scene.KEELHAUL, "cp", "--live", "-", url)
    follower, written = scene.Follower(url, "--config", cluster.only("gateway-1")), 2 << 20
    scene.need(scene.until(lambda: len(follower.got) == written, 10), "the follow did not begin")
    if not scene.IS_CONTROL:
        cluster.cut("catalog-1")

    # The first chunk ends at 32 MiB, or else after a minute.
    longest, caught_up_at = 0, time.monotonic()
    for size in [31 << 20] + [50_000] * 60:
        scene.feed(writer, bytes(size))
        written += size
        time.sleep(1)
        if len(follower.got) == written:
            caught_up_at = time.monotonic()
        longest = max(longest, time.monotonic() - caught_up_at)
    seen = (
        f"the follower lagged for {longest:.0f} s, and had {len(follower.got)} of {written} bytes"
    )
    writer.stdin.close()
    codes = writer.wait(90), follower.end(30)
    return longest > 45 or codes != (0, 0), f"{seen}; the writer and it then exited with {codes}"


scene.main(play)
