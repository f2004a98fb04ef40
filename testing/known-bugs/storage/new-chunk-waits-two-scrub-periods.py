"""Promise 168: the scrub reads every chunk within `scrub_period`.

The disk is so full for its `scrub_rate` that `scrub_period` sets the pace, as 16 TB do by default.
A chunk is saved just after a pass has begun, and is damaged at once. No node restarts.
The damage should be found within `scrub_period`; this allows a quarter more.

In the control the chunk is saved just before the pass.
"""

# Takes about 190 s.

from scene import *

NODE, PERIOD = "storage-0", 60


def scenario():
    cluster = Cluster(
        "--storage=3",
        settings=[
            "storage.scrub_rate=100KB/s",
            f"storage.scrub_period={PERIOD}s",
            "storage.scrub_pause=3s",
        ],
    )
    metric = lambda name: cluster.metrics(NODE)[f"storage_{name}_total"]
    need(cluster.put("old", [1_000_000] * 60), "the objects are saved")
    passes = metric("scrub_passes")
    need(until(lambda: metric("scrub_passes") > passes, 2 * PERIOD, 0.1), "a pass ends")
    scrubbed = metric("scrubbed_bytes")
    need(CONTROL or until(lambda: metric("scrubbed_bytes") > scrubbed, 10, 0.1), "the next begins")
    need(cluster.put("new", [1_000_000]), "the object is saved")
    time.sleep(0.5)
    [heap] = cluster.data(NODE).glob("*.heap")
    with open(heap, "r+b") as file:
        file.seek(file.read().index((cluster.root / "files/new/000000").read_bytes()[:32]))
        file.write(bytes(8))
        file.flush()
        os.fsync(file.fileno())
    damaged = time.monotonic()
    until(lambda: metric("damage_found"), 2.5 * PERIOD)
    took = time.monotonic() - damaged
    note(f"{took:.0f} s")
    if took > 1.25 * PERIOD:
        return f"the chunk was first read after {took:.0f} s, with a scrub_period of {PERIOD} s"


main(scenario)
