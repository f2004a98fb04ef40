# A new cluster was unhealthy for its first second

**How it showed.** Straight after `cluster up --detach` or `serve` had made a cluster, `admin status`
failed, ten times out of ten. It has no script.

**Cause.** Gateways listen only once the keeper has made the map, so the first audit
[could not wait for them](late-commit-escapes-the-audit.md). The second came a round later.

**Fix.** A report whose only problem is that an audit has yet to end, or also that no keeper leads yet,
is made again until that has changed. A keeper does so for four seconds from the first such report,
and then answers at once until that audit has ended. The conditions for health are the same, and every
report is still read afresh. One with any other problem is not delayed.

Readiness could have waited instead. But a gateway must serve during an audit, and a script that runs
`serve` has nothing to wait for but the gateway.

One run in ten of the test then printed `storage-0: it has not read the cluster map`. In `serve`, the
gateway could be ready before the storage node. It now waits for that.

**Test.** `p1_h_a_sound_cluster_is_healthy_as_soon_as_it_says_that_it_serves` printed `when it is new:
["uploads that were under way at gateway-0, gateway-1 have yet to be audited"]`.

**Attempt to break it.** On a debug build, four new clusters were healthy at their first report, after
1.2 s at most. When they were started again with every storage disk emptied, no report was healthy, and
only the first was late, by under 4 s. `serve` was told to stop at twenty moments of its start, and always
ended at once. With a damaged superblock it stopped and gave the reason, and did not wait.

**Cost.** The first report takes about a second in a new cluster, and three after all nodes were killed.
Where the audit takes longer than four seconds, it is that late and still says unhealthy. `serve` answers
nothing until its disk has been recovered, where it could already list.

**Topic:** In the keeper and storage.
