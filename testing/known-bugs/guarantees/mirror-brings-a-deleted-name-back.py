"""A mirror dies while it sends a film again. The film is deleted at both sites, and that write then lands.

The film is back at the second site for good, though a mirror with --delete says that it has caught up.
Right (promises 188 and 286): the late write is refused, or removed.
With --control, the late write is the film's first copy, and nobody deletes anything at the second site.
"""

import os
import threading
import time
import tomllib

from scene import CONTROL, Cluster, Relay, main, need, until

FILM = "kh://media/film.mov"


def scenario(work):
    is_armed, is_held, is_free = (threading.Event() for _ in range(3))

    def hold(piece):
        if is_armed.is_set() and len(piece) > 10_000:
            is_held.set()
            is_free.wait()

    def hold_answers(_):
        # Or the relay would find the mirror dead, and drop its write.
        if is_held.is_set():
            threading.Event().wait()

    def mirror(destination):
        began, buckets = time.time() * 1000, ["kh://media"] * 2
        options = "--delete", "--connections=1", "--dest-config", destination.config
        child = east.spawn("mirror", *buckets, *options)
        places = lambda: west.lines("bucket", "show", "kh://media")[0].get("mirrors") or []
        has_caught_up = lambda: any((it["complete_ms"] or 0) > began for it in places())
        need(until(has_caught_up, 30), "the mirror does not catch up")
        return child

    east, west = Cluster(work, name="east"), Cluster(work, name="west")
    east.must("bucket", "set", "kh://media", "--feed")
    east.put("kh://media/other.mov", "frames")
    upload = lambda: east.put(FILM, os.urandom(6000).hex())
    if not CONTROL:
        upload()
    relay = Relay(tomllib.loads(west.config.read_text())["gateways"][0], hold, hold_answers)
    first = mirror(west.client("far", through=relay.address))

    is_armed.set()
    upload() if CONTROL else west.must("rm", FILM)
    need(is_held.wait(30), "the mirror does not write")
    first.kill()
    east.must("rm", FILM)
    mirror(west)
    need(not west.text(FILM), "the film has not gone")
    is_free.set()
    time.sleep(10)
    is_back = bool(west.text(FILM))
    return is_back, f"10 s after the late write, the film is {'back' if is_back else 'still gone'}"


main(scenario)
