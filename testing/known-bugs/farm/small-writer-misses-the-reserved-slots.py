"""A small upload whose bytes come over 5 ms after it is opened never gets a reserved slot.

A Python client with default settings has 512 stalled uploads, which take all its ordinary slots.
Thumbnails of 2,000 bytes are then saved. The controls are `put`, and a writer that is written at once.
"""

import os
import time

from scene import main, need, use_python_sdk

use_python_sdk()
import keelhaul

THUMBNAIL = os.urandom(2000)


def scenario(cluster):
    client = keelhaul.Client()
    stalled = [client.writer("b", f"live/{n}") for n in range(512)]
    for writer in stalled:
        writer.write(bytes(100_000))
    time.sleep(3)

    def attempt(what, save):
        began = time.monotonic()
        try:
            save(what)
            error = None if client.get("b", what) == THUMBNAIL else "other bytes were saved"
        except keelhaul.Error as it:
            error = it
        print(f"{what}: {error or 'saved'}, after {time.monotonic() - began:.2f} s")
        return error

    def write(name, delay):
        with client.writer("b", name) as writer:
            if delay:
                time.sleep(delay)  # the picture is being encoded
            writer.write(THUMBNAIL)

    need(not attempt("put", lambda name: client.put("b", name, THUMBNAIL)), "a control failed")
    need(not attempt("writer-at-once", lambda name: write(name, 0)), "a control failed")
    error = attempt("writer-after-20-ms", lambda name: write(name, 0.02))
    for writer in stalled:
        writer.abort()
    if error:
        return f"a writer of 2,000 bytes failed while the reserved slots were free: {error}"


main(scenario, "--gateways=2", "--storage=3")
