"""A member that lost its disk copies a store again and again, and never catches up under load.

The others trim their logs past the copy while it is on its way. The scene is a scale model: the
log's limit is 64 MiB here and at most 2 GiB in life, and `refill_rate` stands in for a store that
is several hundred times as large.
"""

import threading
import time

import rig
from rig import note


def scene(folder):
    settings = ["catalog.refill_rate=2MB/s", "keeper.grace=1s", "keeper.retry_window=5s"]
    cluster = rig.Cluster(folder / "cluster", *settings)
    client = rig.Client(cluster.dir)
    client.make_bucket()
    client.save(rig.numbered("cold", 6000), weight=3800)
    # The logs are trimmed at the clock's next step after a flush, so an empty member needs a copy.
    flushed = lambda name: cluster.metric(name, "catalog_flushed_entries")
    assert rig.until(lambda: all(map(flushed, cluster.members)), 10)
    time.sleep(2.5)
    client = rig.Client(cluster.dir)
    done, saved = threading.Event(), []

    def overwrite():
        while not done.is_set():
            due = time.monotonic() + 0.1
            saved.append(client.put(rig.numbered("hot", 288), weight=3800).count(rig.OK))
            time.sleep(max(0, due - time.monotonic()))

    load = threading.Thread(target=overwrite, daemon=True)
    load.start()
    leader, victim, _ = cluster.leader_first()
    cluster.stop(victim)
    cluster.wipe(victim)
    cluster.start(victim)
    applied = lambda name: cluster.metric(name, "catalog_applied_entries") or 0
    has_caught_up = lambda: applied(leader) < applied(victim) + 100
    copies = lambda: cluster.said(victim, "copied another")
    began = time.monotonic()
    rig.until(lambda: has_caught_up() or len(copies()) >= 2, 70)
    caught_up, took = rig.until(has_caught_up, 5), time.monotonic() - began
    note(f"it is at entry {applied(victim):.0f} of {applied(leader):.0f}")
    note(f"its own `ready` is {cluster.metric(victim, 'ready')}")
    note(f"the status says: {rig.report(cluster.dir)['problems']}")
    assert load.is_alive()
    done.set()
    load.join()
    store = cluster.metric(leader, "catalog_store_bytes") / 1e6
    note(f"{sum(saved) / took:.0f} overwrites a second, and a store of {store:.0f} MB")
    for line in copies():
        note(line)
    if caught_up:
        assert copies(), "it needed no copy"
        return False, f"the member caught up under load, in {took:.0f} s"
    finished = len(copies())
    assert finished >= 2, "the copies were too slow to show anything"
    note(f"with the load stopped, it catches up: {bool(rig.until(has_caught_up, 85))}")
    return True, f"after {took:.0f} s and {finished} whole copies, the member had not caught up"


rig.play(scene)
