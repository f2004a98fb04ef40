"""The 32 parts of a mirror, 80 ms from their destination, keep each other from saving their places.

Promises 287, 288 and 294: up to 32 parts copy every name, each saves its place every few seconds, and
the lag that `bucket show` gives is at most 3 s too high.

All places are in one record, and each save is a read and then a compare-and-swap from the client, with
no turns and no back-off. About one can succeed in a round trip. A part copies nothing until its first has.

Right: with no writes at all, every part has a place, and no lag is over 10 s. The control has the
same 32 processes and link, but each writes to a bucket of its own.
"""

# Takes about 50 s.

import json
import time

from scene import CONTROL, Link, main, mirror, need

PARTS = 32


def scenario(scene):
    east, west = scene.cluster("east"), scene.cluster("west")
    east.must("mb", "kh://b", "--feed")
    dests = [f"kh://b{part if CONTROL else ''}" for part in range(PARTS)]
    for dest in set(dests):
        west.must("mb", dest)
    link = Link(west.addresses()[0], delay=0.04)
    far, mirrors = west.variant("far", gateways=[link.address], discover=False), []
    for part, dest in enumerate(dests, 1):
        options = "--connections=1", f"--part={part}/{PARTS}"
        mirrors.append(scene.start(*mirror(east, far, *options, urls=("kh://b", dest))))
    time.sleep(15)

    worst, fewest, end = 0, PARTS, time.monotonic() + 30
    while time.monotonic() < end:
        shown = [json.loads(west.must("bucket", "show", it, "--json")) for it in set(dests)]
        lags = [place["lag_seconds"] for it in shown for place in it["mirrors"]]
        worst, fewest = max([worst, *lags]), min(fewest, len(lags))
        time.sleep(1)
    need(all(it.poll() is None for it in mirrors), "a mirror has ended")
    return worst > 10 or fewest < PARTS, (
        f"after 15 s, {fewest} of {PARTS} parts had begun; "
        f"with no writes, the worst lag shown in the next 30 s was {worst:.0f} s"
    )


main(scenario)
