"""Live uploads that rest shut every large upload of their tenant out, for as long as they rest.

Promises 7, 69, 75 and 172: a stalled stream holds back no other, and a follower gets each flush.

2,200 live uploads send three bytes each, and rest. Their previews fill the tables of open chunks of
storage nodes that have 256 MiB, and no seal ever frees them. An ordinary `cp` of 4 MiB should still
succeed, and the last live upload should be followed, or be refused in plain words.
With --control, the 2,200 uploads are not live, and each sends a block and three bytes.
"""

# Takes about 70 s.

import os
import select
import time

import scene

COUNT = 2200


def play():
    cluster = scene.Cluster("--s3", settings=["storage.node.memory=256MiB"])
    url = scene.presign("kh://b/", "--method=PUT", *([] if scene.IS_CONTROL else ["--live"]))
    (file := cluster.work / "file").write_bytes(os.urandom(4 << 20))
    scene.must("cp", file, "kh://b/before")
    body, writers = b"abc" + bytes(16384 * scene.IS_CONTROL), []
    for number in range(COUNT):
        writers.append(scene.request("PUT", f"{url}{number}", "Transfer-Encoding: chunked"))
        writers[-1].sendall(b"%x\r\n%s\r\n" % (len(body), body))
        time.sleep(0.002)
    time.sleep(20)

    is_followed = True
    if not scene.IS_CONTROL and not is_answered(writers[-1]):
        follower = scene.Follower(f"kh://b/{COUNT - 1}")
        is_followed = bool(scene.until(lambda: follower.got == body, 10))
    began = time.monotonic()
    done = scene.kh("cp", file, "kh://b/beside", within=90)
    seen = f"cp exited with {done.returncode} after {time.monotonic() - began:.0f} s"
    seen += f" ({scene.said(done).rpartition('beside: ')[2]})" * bool(done.returncode)
    seen += "; a follower got nothing in 10 s" * (not is_followed)
    return (
        done.returncode != 0 or not is_followed,
        f"{seen}; healthy: {cluster.report()['healthy']}",
    )


def is_answered(peer):
    poll = select.poll()
    poll.register(peer, select.POLLIN)
    return bool(poll.poll(0))


scene.main(play)
