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
  soon as that started. A leader that has not yet found the loss still can, since Raft may need that member's acknowledgement.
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
