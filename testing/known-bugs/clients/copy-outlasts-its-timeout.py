"""A copy within the cluster that makes no progress goes on for 8 s, though its timeout is shorter."""

import time

from scene import kh, main, must, need

TIMEOUT_S = 2


def scenario(cluster):
    must("cp", __file__, "kh://b/a")
    with cluster.paused("catalog"):
        began = time.monotonic()
        copy = kh("cp", "kh://b/a", "kh://b/copy", f"--timeout={TIMEOUT_S}s")
        took = time.monotonic() - began
    need(copy.returncode == 1, "the copy has not failed")
    if took > 3 * TIMEOUT_S:
        return f"a copy with a timeout of {TIMEOUT_S} s gave up after {took:.0f} s"


main(scenario)
