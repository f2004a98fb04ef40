"""One member has an unreadable sector in its log, and the whole shard's clock stands still.

That member opens its files, ends the leader's term, fails, and does it all again twice a second. A
new leader waits a whole `clock_period` before its first tick, so the shard's clock stands still. No
log is trimmed, and nothing is purged, collected or expired, for as long as that lasts.
"""

import itertools
import re
import time

import rig
from rig import note


def middle_of_the_largest_batch(log):
    ends = [it.start() for it in re.finditer(b"count", log.read_bytes())]
    size, start = max((end - start, start) for start, end in itertools.pairwise(ends))
    assert size > 60_000, "no batch is large enough"
    return start + size // 2


def upkeep_goes_on(folder, is_started):
    cluster = rig.Cluster(folder, "keeper.grace=1s", "keeper.retry_window=5s")
    client = rig.Client(cluster.dir)
    client.make_bucket()
    client.save(rig.numbered("cold", 1000), weight=3800)
    sound, victim, _ = cluster.leader_first()
    cluster.stop(victim)
    if is_started:
        sector = middle_of_the_largest_batch(next(cluster.data(victim).glob("log-*/*01.raftlog")))
        faults = rig.with_faults(cluster.home(victim) / "faults") | {"BAD_SECTOR": str(sector)}
        cluster.start(victim, environment=faults)

    def figures():
        purged = (cluster.metric(f"keeper-{it}", "keeper_purged_records_total") for it in (0, 1))
        mib = lambda what: int(cluster.metric(sound, f"catalog_{what}_bytes")) >> 20
        term = int(cluster.metric(sound, "catalog_term"))
        return term, int(sum(purged)), mib("log"), mib("store")

    began, before, saved = time.monotonic(), figures(), 0
    while time.monotonic() - began < 40:
        saved += client.put(rig.numbered("hot", 240), weight=3800).count(rig.OK)
        time.sleep(0.03)
    term, purged, log, store = figures()
    note(f"the member is {'started with a bad sector' if is_started else 'down'}. In 40 s:")
    note(f"  {saved} overwrites, {term - before[0]} terms, {purged - before[1]} records purged")
    note(f"  a sound member has a log of {log} MiB and a store of {store} MiB")
    if is_started:
        failures = cluster.said(victim, "cannot use")
        assert failures, "the sector was never read"
        note(f"  {len(failures)} times: {failures[-1]}")
    rig.run("cluster", "down", folder, "--force")
    return purged > before[1]


def scene(folder):
    assert upkeep_goes_on(folder / "control", is_started=False)
    if upkeep_goes_on(folder / "cluster", is_started=True):
        return False, "the shard's clock went on"
    return True, "one member's bad sector stopped the clock of the whole shard"


rig.play(scene)
