# A shard's leader proves that it has every confirmed write

The leader leaves a note on storage nodes beside each append, and hears those notes before it serves.
That replaces watermarks, gateways' marks, inquiries, pardons and eras.

**Status:** in force. [The chapter](../docs/design/rollback.md) has the rules.

## The problem

Seven mechanisms, of 2,625 lines, had each been added to stop one scene of a shard on old folders. They left
eight known issues, several of them wrong answers. The cause was common: the shard served until somebody
objected, so each objector needed a way to be in time. And the gateway took its mark to a storage node after the
commit, which made a third sync in turn for every put.

## Options for the evidence

| Option | Why not, or why |
|---|---|
| The gateway leaves a mark after the commit (before) | A third sync. Each gateway must also ask before it trusts a new leader. |
| The mark rides on the chunk's seal | A sealed chunk without a record is what both a lost commit and a power cut leave. Deletes have no seal. |
| A bare number beside the append | If a shard that lacks it stops, a power cut stops it. If it goes on, the last writes are lost silently. |
| **The entry itself beside the append** | Both cases become one: make the write. |

A model of the rules, with Raft abstracted to one history, holds in 957,000 states, and fails for each of 27
changes to them.

## What it gained

`ef32bf44` and `0169d1b8` ran in turn, three times each, on a virtual machine with 32 cores (AMD EPYC) that ran
nothing else. Each workload had a new cluster of one gateway, seven storage nodes and two shards, on 24 of the cores,
over loopback. `lone-put` (one put at a time) and `small-put` kept all nodes' data on one ext4 disk, and the others
kept it in memory. No call failed. The ratio is of the medians.

| Workload | Figure | `ef32bf44` | `0169d1b8` | Ratio | `0169d1b8` with CUBIC |
|---|---|---|---|---|---|
| `lone-put` | p50, ms | 4.25, 2.77, 3.01 | 2.81, 2.99, 2.69 | 0.93 | |
| | p99, ms | 6.37, 5.09, 4.70 | 4.16, 4.19, 4.05 | 0.82 | |
| | CPU, us a put | 5710, 4040, 4053 | 4403, 4861, 4222 | 1.09 | |
| `small-put` | puts a second | 12220, 12656, 14028 | 14035, 15944, 15189 | 1.20 | |
| | p50, ms | 10.18, 9.86, 8.96 | 8.89, 7.84, 8.26 | 0.84 | |
| | p99, ms | 16.25, 15.81, 13.57 | 14.59, 12.35, 12.80 | 0.81 | |
| | CPU, us a put | 746, 703, 639 | 662, 628, 601 | 0.89 | |
| `small-get` | gets a second | 49393, 54196, 53797 | 50901, 59808, 61756 | 1.11 | |
| | p50, ms | 2.42, 2.19, 2.25 | 2.37, 2.05, 1.97 | 0.91 | |
| | p99, ms | 5.66, 5.31, 4.74 | 5.28, 4.06, 4.48 | 0.84 | |
| | CPU, us a get | 277, 262, 259 | 269, 248, 236 | 0.95 | |
| `farm-mix` | get p50, ms | 2.02, 1.77, 1.80 | 1.77, 1.62, 1.50 | 0.90 | 1.78, 1.88, 1.85 |
| | get p99, ms | 4.93, 4.25, 4.51 | 4.25, 4.35, 3.89 | 0.94 | 4.48, 4.54, 4.54 |
| | put p50, ms | 4.38, 3.77, 3.89 | 3.29, 3.07, 2.75 | 0.79 | 3.28, 3.49, 3.50 |
| | put p99, ms | 8.19, 6.97, 7.39 | 6.46, 6.69, 5.79 | 0.87 | 6.33, 6.72, 6.75 |
| | MB/s | 384, 387, 385 | 395, 387, 384 | 1.01 | 383, 387, 382 |
| | s/GB | 12.51, 11.03, 11.15 | 10.07, 9.96, 9.12 | 0.89 | 10.38, 10.74, 11.12 |
| `bulk-put` | MB/s | 1613, 2109, 2081 | 2019, 2276, 2308 | 1.09 | 1816, 2228, 2233 |
| | s/GB | 9.49, 7.77, 7.81 | 7.81, 7.32, 6.85 | 0.94 | 8.66, 7.56, 7.56 |
| `bulk-get` | MB/s | 3091, 3150, 2947 | 2799, 2923, 3226 | 0.95 | 3322, 3097, 3659 |
| | s/GB | 4.89, 4.90, 5.08 | 5.23, 5.01, 4.43 | 1.02 | 4.52, 4.82, 4.08 |

**A prototype had cut a lone put's wait to 0.77, and these runs do not show that.** Its median is 0.93 of the old one,
and within the old runs' range. Its p99, the rate of `small-put` and the puts of `farm-mix` are better in every run
than in any old one. A lone put's median CPU is 9% higher, which is also within the old range. The commits differ by
more than the notes, and three runs are few.

One other difference is that sockets now use the host's congestion control, here BBR, where they chose CUBIC. The last
column is the new program with CUBIC set on every socket, just before each of its runs. `bulk-get` was slower with BBR
in all three pairs, by 6% to 16%, and took 4% to 16% more CPU for each byte. Against `ef32bf44` its median rate is 5%
lower, and just under the old range. `bulk-put` and the p99 of `farm-mix` lost nothing to BBR.

## What changed in the building

- **A mark counts reigns, and uses the log's index.** The plan numbered writes across reigns, which needs a new
  field in every entry. After a replay onto an old copy the index can fall, so indexes compare only within a reign.
- **A ticket stands for the stream.** Each step is then one request and one answer, and the node's rule is a pure
  function that the simulator shares. The leader never dials again to send a note, so no ticket outlasts its connection.
- **The shard changes its own list, in three steps.** With two, a power cut just after a list was set would leave a
  cold leader waiting for notes that had never been written. The first step leaves them before the list counts.
- **A change of the list is never in a tail.** The model checks openings and lists apart. Together, a copy from before
  the change could replay it, having asked only the old witnesses, who are told nothing later.
- **A cold leader asks both lists.** The entry that added the new one may be in its copy, and never have committed.
- **Each entry carries the checksum of those before it.** Two branches of a shard can each have entries of the same
  term and index, which Raft takes for the same. At first only the opening had it. The simulator then found a member that
  had applied past that index on the other branch, followed on with a wrong store, and later led.
- **A stopped shard overwrites no log.** Its leader had cut the lost writes from the one member that still had them, as
  soon as that started. A cold leader that still waited for notes did the same, so it now holds back from its election
  until it opens. Holding back only once it asks would not do: the member's start causes an election, and the first append
  of that term cuts its log. But a leader asks only after a commit, for which it may need that member, so it gives way after
  four election timeouts without one. Asking before the commit would close that too, and was not tried.
- **Notes are keyed by the members' creation marks, and not by their digest,** which changes when the last member is
  first heard. An id drawn at the first opening would let a copy from before that pass for a new shard.
- **A write that could not be confirmed is refused before it is evaluated,** so that its outcome is known.
- **A late tail is reported.** It is almost always from a power cut, and so is a warning. But with one more bad disk
  it is the only trace of a confirmed write, and the old design did report that case.

## Wrong guesses

- **Every answer can carry a mark.** A gateway that probed an old copy's status took that copy's next reign for a later
  mark, and forgot the one that would have stopped it. The old test of a copy that has gone on caught this. Only an
  answer to a request that showed the latest mark may now replace it.
- **Open anew whenever all links are down at once.** A restored leader can dial one node again before it notices that
  it has lost the others. So only the connections with which it opened count.
- **A failed note is a lost link.** A lone node with a failing disk would then make its shard open four times a second.

## What is left

- Each leader keeps a connection to every storage node, which will matter at thousands of both.
- A node saves all shards' notes in one file, so that one sync serves them all. With hundreds of busy shards on few
  nodes, that file is large.
- If a flipped bit spoils a node's later file, it gives the note before. That counts as an old disk.

**Topic:** Failure, repair and collection. An old shard had served until somebody objected, and each put paid a third sync.
