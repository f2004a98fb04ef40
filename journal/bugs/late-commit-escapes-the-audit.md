# An upload that committed after the audit hid the loss of its chunks

**How it showed.** A put had sealed its chunk, and its gateway could not reach the catalog. Every
disk was emptied, the audit ended, and the link came back. The put succeeded, the cluster was
healthy, and the object could not be read. This is X24 of the list of promises. It has no script.

**Cause.** The audit finds a lost chunk by the record that names it, and there was none yet. The
next pass may be days away.

**Fix.** A gateway keeps track of its writes from their seals until the catalog has answered their
commit or checkpoint, and its probe says how old the oldest is. A pass that follows a storage node's
start first asks every gateway. Those that have older writes, cannot reach a shard, or do not answer, are recorded in the
map. The cluster is unhealthy until they have none, and a further urgent pass has ended. The put
still succeeds, as it would have a moment before the disks were lost, but its object is named as
lost.

A commit whose gateway has given up on it, or has died, is [turned back](commit-outlives-its-gateway.md). An
upload that goes on while another attempt holds its checkpoint, or at a gateway that was removed, is
[fenced instead](audit-misses-some-late-commits.md).

**Test.**
`p1_h_it_is_not_healthy_after_an_upload_has_committed_chunks_that_were_lost_before_the_audit`
printed `this node does not have the chunk`, when it read the object from a healthy cluster.

**Attempt to break it.** On a debug build, every disk was emptied during five stalled uploads of 1
to 70 MiB, once with a gateway paused too. All five then committed, and the four that could not be
read were all named as lost. With a gateway dead, the runbook for a dead machine still ended, and
the cluster was healthy after it.

**Cost.** One short lock for each put. An urgent pass begins one probe later, which is some seconds
while a node is silent. A gateway that is down when a storage node starts costs one more pass when
it is back. So a cluster whose nodes all start together, even a new one, needs about a second after
it has begun to serve, [for which a report waits](new-cluster-is-unhealthy-for-a-second.md). The cluster map has a new field.

**Topic:** In the keeper and storage.
