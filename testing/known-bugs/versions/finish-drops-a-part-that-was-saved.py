"""`finish(N)` succeeds though part N+1 is saved before its commit, and drops that part.

Promises 427 and 401 (finish does nothing unless exactly parts 1 to N are saved). A part can be saved only
while the upload is open, so of the two calls only one may succeed.

Right: never both. In the control, the part has its answer before `finish` is called.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from scene import CONTROL, main, time

ROUNDS = 200


def scenario(cluster):
    keelhaul, client = cluster.library()
    both, encoder = 0, ThreadPoolExecutor(1)
    for _ in range(ROUNDS):
        upload, began = client.begin_upload("bkt", "film.ts"), time.monotonic()
        upload.put(1, b"one")
        usual = time.monotonic() - began
        part = encoder.submit(upload.put, 2, b"two")
        part.result() if CONTROL else time.sleep(random.random() * usual)
        try:
            upload.finish(1)
        except keelhaul.Error:
            part.exception()
            continue
        both += part.exception() is None
    return (
        both > 0,
        f"in {both} of {ROUNDS} rounds, part 2 was confirmed and finish(1) made an object without it",
    )


main(scenario)
