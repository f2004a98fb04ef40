"""An HTTP download that pauses is cut off if its object is replaced, though it is far below max_pinned.

Promises 142, 112 and 70: an open download keeps a version that is replaced or deleted, up to
`max_pinned` (64 GiB), and stalled HTTP clients "are never cut off".

A client reads 1 MiB of a GET of 64 MiB, and pauses, as a player does. The object is replaced. After
`grace` the client reads on. Right: it gets all the bytes of the version that it began with.

`grace` is 10 s here, to save time. With --control the pause is as long, and the object is not replaced.
With --gateway-s3 the front is a gateway's own. With --native the reader is `keelhaul cat`.
"""

# Takes about 70 s.

import os
import subprocess
import sys
import time

from scene import CONTROL, KEELHAUL, MIB, answer_on, main

GRACE, PAUSE = 10, 60


def reproduce(scene):
    front = scene.own_front("gateway-0") if "--gateway-s3" in sys.argv else scene.front()
    front.must("PUT", "/videos")
    old = os.urandom(64 * MIB)
    front.must("PUT", "/videos/film.mov", old)
    if "--native" in sys.argv:
        command = [KEELHAUL, "cat", "kh://videos/film.mov"]
        cat = subprocess.Popen(command, env=scene.environment, stdout=subprocess.PIPE)
        scene.stack.callback(cat.kill)
        body = cat.stdout
    else:
        connection = front.start("GET", "/videos/film.mov", front.sign("GET", "/videos/film.mov"))
        body = answer_on(connection, read=False)
        assert body.status == 200
    got = bytearray(body.read(MIB))
    if not CONTROL:
        front.must("PUT", "/videos/film.mov", b"a new cut")
    time.sleep(PAUSE)
    try:
        while piece := body.read(MIB):
            got += piece
    except OSError:
        pass
    assert old.startswith(got), "the bytes are wrong"
    return len(got) < len(
        old
    ), f"after a pause of {PAUSE} s the download gave {len(got)} of {len(old)} bytes"


main(reproduce, f"--set=keeper.grace={GRACE}s", "--gateway-s3", "--gateway-memory=512MiB")
