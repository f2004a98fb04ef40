"""Puts that have stalled keep a page of --memory each for ever, and then no other request moves.

Each sends 1,000 bytes and stops. The control is as many puts that stop after exactly one block of
16 KiB. To be quick, this uses a small front. For the default settings, give the arguments 256MiB
and 14000, which needs that many open files.
"""

import http.client
import resource
import sys
import time

from s3front import KIB, MIB, brief, main

MEMORY, STALLED = (sys.argv[1], int(sys.argv[2])) if sys.argv[1:] else ("32MiB", 2000)


def attempt(front, *request):
    began = time.monotonic()
    try:
        said = brief(front.signed(*request))
    except (OSError, http.client.HTTPException) as error:
        said = type(error).__name__
    return said, round(time.monotonic() - began, 1)


def beside_stalled(scene, sent):
    front, sockets = scene.front(f"--memory={MEMORY}"), []
    for number in range(STALLED):
        target = f"/videos/stalled-{number}"
        sockets.append(
            front.start("PUT", target, front.sign("PUT", target) | {"content-length": MIB})
        )
        sockets[-1].sendall(b"x" * sent)
        time.sleep(0.002)
    # The guide says that a stalled transfer gives its memory back within 4 s.
    time.sleep(8)
    put, get = (
        attempt(front, "PUT", "/videos/small", b"x" * 100),
        attempt(front, "GET", "/videos/large"),
    )
    print(f"Beside {STALLED} puts that stalled after {sent} bytes: a put {put}, a get {get}")
    front.process.kill()
    for it in sockets:
        it.close()
    return all(said == "200" and took < 10 for said, took in (put, get))


def reproduce(scene):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    front = scene.front()
    front.must("PUT", "/videos")
    front.must("PUT", "/videos/large", b"v" * (8 * MIB))
    assert beside_stalled(scene, 16 * KIB), "the control failed"
    if not beside_stalled(scene, 1000):
        return "Stalled puts held back a small put and a get, until they timed out."


main(reproduce)
