"""A `cp -r` with a key takes effect after its resend has exited with 3.

The first run waits in a paused gateway to list its sources. The resend's list finds no bucket. The
bucket is then made and filled, and the first gateway wakes.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from scene import kh, main, must

COPY = ["cp", "-r", "kh://late/x/", "kh://late/y/", "--idempotency-key=k"]


def scenario(cluster):
    gateways = cluster.nodes("gateway")
    first, second = (
        ["--config", cluster.variant(it["name"], gateways=[it["address"]], discover=False)]
        for it in gateways
    )
    with ThreadPoolExecutor() as pool:
        os.kill(gateways[0]["pid"], signal.SIGSTOP)
        try:
            time.sleep(0.2)
            pool.submit(kh, *COPY, *first)
            time.sleep(1)
            resend = kh(*COPY, *second)
            must("mb", "kh://late", *second)
            must("cp", __file__, "kh://late/x/a", *second)
        finally:
            os.kill(gateways[0]["pid"], signal.SIGCONT)
    if resend.returncode == 3 and kh("stat", "kh://late/y/a", *second).returncode == 0:
        return "the resend exited with 3, and the copy took effect later"


main(scenario, gateways=2)
