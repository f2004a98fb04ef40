"""A write that was told for certain that its bucket is missing takes effect later.

The first call waits in a paused gateway. Its resend, with the same key, gets `BucketNotFound` from
another. The bucket is then made, and the first gateway wakes.
"""

import contextlib
import os
import signal
import threading
import time

import scene

scene.use_python_sdk()
import keelhaul


def scenario(cluster):
    gateways = cluster.nodes("gateway")
    first, second = (
        keelhaul.Client(cluster.variant(it["name"], gateways=[it["address"]], discover=False))
        for it in gateways
    )

    def put(client):
        with contextlib.suppress(keelhaul.OutcomeUnknown):
            client.put("late", "a", b"1", idempotency_key="k")

    first.list_buckets()
    os.kill(gateways[0]["pid"], signal.SIGSTOP)
    try:
        time.sleep(0.2)
        (earlier := threading.Thread(target=put, args=[first], daemon=True)).start()
        time.sleep(0.3)
        try:
            return put(second)
        except keelhaul.NotFound as error:
            print(f"the resend: {error}")
        second.create_bucket("late")
    finally:
        os.kill(gateways[0]["pid"], signal.SIGCONT)
    earlier.join(60)
    if list(second.list("late")):
        return "the resend failed for certain, and the write took effect afterwards"


scene.main(scenario, gateways=2)
