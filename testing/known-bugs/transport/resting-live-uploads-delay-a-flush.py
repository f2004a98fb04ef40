"""Promises 7, 69 and 263: stalled streams hold back no others, and a flush reaches its follower in 20 ms.

A gateway has 5,000 live uploads whose writers rest, each with one follower. One more rests for 2.3 s before each flush.
Right: those flushes take under 50 ms, or no longer than without the followers. --control follows only 1,000.
"""

# Takes about 70 s.

import statistics

from scene import *


def usual_delay_ms(name: str) -> float:
    writer = spawn(KEELHAUL, "cp", "--live", "-", f"kh://b/{name}", bufsize=0)
    writer.stdin.write(b"x")
    follower = spawn(KEELHAUL, "cat", "--follow", "--wait=60s", f"kh://b/{name}", bufsize=0)
    need(follower.stdout.read(1), "the upload cannot be followed")
    delays = []
    for _ in range(9):
        time.sleep(2.3)
        start = time.monotonic()
        writer.stdin.write(b"y")
        need(follower.stdout.read(1), "the follow ended")
        delays.append(round(1000 * (time.monotonic() - start)))
    note(name, delays)
    return statistics.median(delays)


def scenario() -> tuple[bool, str]:
    cluster, followed = Cluster("--gateway-memory=1GiB"), 1000 if CONTROL else 5000
    crowd = Load(cluster, clients=22).tell("rest-live 5000 1000 1000")
    time.sleep(4)
    before = usual_delay_ms("before")
    crowd.tell(f"follow-rest {followed} {followed}")
    need(until(lambda: crowd.count("follow-rest resting") == followed, 90), "not all are followed")
    after = usual_delay_ms("after")
    seen = f"a flush took {before} ms, and {after} ms beside {followed} idle followers"
    return after > max(50, 5 * before), seen


main(scenario)
