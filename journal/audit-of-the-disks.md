# The keeper keeps checking that the disks have every chunk that the catalog names

The leading keeper reads the whole catalog over and over, and asks storage nodes for each chunk that
it names. A complete pass records in the cluster map which process each storage node was, and the
cluster is healthy only while those same processes run. So any start of a storage node, and any
removal of one, makes the cluster unhealthy until a fast pass has ended.

**Status:** decided in the second version, and still in force. We call this check the *audit*. It
replaces [a rule that compared the ids of disks](health-report.md). Most starts
[no longer need a pass](restarts-without-a-pass.md).

## The problem

Objects were saved on two nodes while the third was down. One of the two was wiped, and the other
was replaced, or put back from an old copy. 200 of 300 objects were unreadable, and the status said
healthy, with no lost chunk.

The nodes agreed with each other, since none had those chunks. The [old audit](health-report.md) ran
only when two nodes in the map showed new disk ids. An old copy of a disk keeps its id, and a node
that was removed is not in the map. That rule was a list of the ways to lose data that we had
thought of. We knew that an old copy escaped it, and had written that down as a limit instead of
mending it.

There were five more faults of the kind. Each has a test that failed.

- The parts of unfinished uploads were not audited. An upload with a lost part could be completed
  after the audit had ended.
- A chunk that was damaged on every node made the cluster unhealthy, but its object was not named.
- The cluster was healthy while no keeper led, as when the root shard is full, or for three seconds
  after the leader was killed.
- Nothing said so if the audit stopped getting anywhere.
- `admin status` exited with 0 whatever it printed.

Two more were found by reading, and have no test of their own. A *manifest* is a chunk that lists a
long object's other chunks. If one that was listed in another was lost, the audit saw only the outer
one, and passed the object. And the audit kept what the nodes hold in a Bloom filter of at most half
the keeper's memory. With 256 MiB that is about one bit for each of a billion chunks, so nearly
every lost chunk would have seemed present.

## When to audit

| Option | Why or why not |
|---|---|
| When two nodes of one group have started since all nodes last agreed | A single restart would cost nothing. But [repair's comparison of nodes](repair.md) leaves out the last two seconds of uploads, so "agreed" does not mean that every chunk has three copies. Reasoning of this kind is what failed before. |
| A flag that the keeper sets when it sees a restart | A keeper may be dead or paused at that moment, and a report may be asked for before the keeper has looked. |
| **Record each node's incarnation with the pass** | An incarnation is a random number that a process draws when it starts. The report compares the record with the nodes as it finds them, so no event can be missed, and a record that a former leader writes late vouches for nothing newer. |

A pass that follows a start or a removal is *fast*. *Slow* passes also run all the time, at 2,000
chunks a second, for the losses that come with no event.

## How to compare

Only the last of these was built.

| Option | Why or why not |
|---|---|
| Keep the filter, and make a pass for each slice of the groups | The memory is bounded, but the catalog is read once for each slice: about 120 times for a billion chunks at the old 16 bytes each. |
| Sum the catalog's chunks by group, and compare with each node's *digest*, or hash of what it holds of that group | Nodes also hold garbage and uploads under way, so the sums never match. |
| **Ask for the chunks, a batch at a time** | It is exact, and holds two batches whatever the size of the catalog. It needs one new request, `Find`, which a node answers from memory. |

One member is asked for each chunk, since one copy disproves a loss, and the digests already show
chunks that are short of copies. A chunk that no member has is asked of every node that could hold
it, and then the catalog is asked whether it still names it. If one of those nodes is silent, the
pass waits. Calling such a chunk lost would raise an alarm whenever a cluster starts its nodes one
by one.

## Figures

These are from the test build, on a default local cluster, at a load average under 8. There were
three trials of each.

| Chunks | From a killed storage node's start until healthy | The pass | The keeper's peak memory |
|---|---|---|---|
| none | 0.7 to 0.9 s | 3 ms | 23 MiB |
| 392,176 | 4.1 to 5.3 s | 3.3 to 4.0 s | 26 MiB |

That is 100,000 to 120,000 chunks a second from one shard, so a billion would take two to three
hours. Shards are read side by side, but we have not measured several. A rolling restart of such a
cluster waits that long for each failure domain. That is the price of not reasoning about which
restarts are harmless.

## What failed

Our first implementation asked the catalog whether a chunk was still named without saying which
upload wrote it. The catalog had just been changed to leave out the parts of other uploads, so every
lost part looked collected. The test of lost parts caught it.

## Not done

([Since changed](bugs/audit-begins-again-with-each-leader.md).) A new leader began the pass again, taking the key ranges in a new random order. If leaders change
more often than a slow pass takes, some ranges wait for long, and the report does not say how long.
A chunk of an upload that has no checkpoint yet is in no record, so if it is lost and the upload
commits after the fast pass, only the next slow pass finds it. A report asks each keeper whether it
leads, so a leader that has just lost the root shard counts for up to three seconds more.

**Topic:** Failure, repair and collection. 200 of 300 objects were unreadable while the cluster called itself healthy.
