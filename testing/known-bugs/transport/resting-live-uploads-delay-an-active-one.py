"""Promises 7, 69 and 263: stalled streams hold back no others, and a flush reaches its follower in 20 ms.

A gateway of 1 GiB has 5,000 live uploads whose writers rest, each with one follower. Half of its memory
is free. One more upload flushes a byte at a time, and `cat --follow` reads it.
Right: the median delay is under 50 ms. --control has followers for only 2,800 of the resting uploads.
"""

import statistics

from scene import *


def delays(name):
    writer = spawn(KEELHAUL, "cp", "--live", "-", f"kh://b/{name}", bufsize=0)
    writer.stdin.write(b"x")
    follower = spawn(KEELHAUL, "cat", "--follow", "--wait=60s", f"kh://b/{name}", bufsize=0)
    need(follower.stdout.read(1), "the upload cannot be followed")
    found = []
    for _ in range(21):
        time.sleep(0.1)
        start = time.monotonic()
        writer.stdin.write(b"y")
        need(follower.stdout.read(1), "the follow ended")
        found.append(round(1000 * (time.monotonic() - start)))
    note(name, found)
    return statistics.median(found)


def scenario():
    cluster, followed = Cluster("--gateway-memory=1GiB"), 2800 if CONTROL else 5000
    crowd = Load(cluster, clients=22).tell("rest-live 5000 1000 1000")
    time.sleep(4)
    before = delays("before")
    crowd.tell(f"follow-rest {followed} {followed}")
    need(until(lambda: crowd.count("follow-rest resting") == followed, 90), "not all are followed")
    time.sleep(2)
    after = delays("after")
    note(cluster.memory())
    return after > max(
        50, 5 * before
    ), f"a flush took {before} ms, and {after} ms beside {followed} idle followers"


main(scenario)
