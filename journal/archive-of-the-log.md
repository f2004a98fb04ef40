# Storage nodes keep an archive of each shard's log

Witnesses keep every write that comes with a note, and the keeper stores a snapshot of each shard beside them. So `recover` loses
no confirmed write even with every disk of the catalog, and successions are no longer written.

**Status:** in use. It replaces [the successions](bugs/recovery-leaves-neither-version.md).

## The problem

A recovery gave up whatever its best copy lacked. Successions mended one consequence, the lost overwrite, and had three open bugs:
they were dropped for later ones, a delete left none, and nor did a retry's collected first attempt. Yet nearly every confirmed entry
had been synced in two storage domains, as a tail, and was then thrown away.

## The options

These were reasoned, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where a write is synced | In the note's own edition. Editions are appended in the two files, which are overwritten in turn, and their writes are filed about once in 500 saves. | A log file beside the notes costs a second sync for each put. A growing file alone makes each sync commit the file system's journal, and has no room on a full disk. |
| Which writes a note brings | All that are unconfirmed and new to that node. | Tails alone miss large entries, changes of the history, what committed before its note left, and what an earlier leader never confirmed. To send each node everything would need the whole log for one that returns. |
| What identifies a write | Its mark, and that of the write before it. | Indexes and `Reign.after`: a replayed tail gives a reign an `after` that is no entry of its log. |
| What a snapshot is | Table files that are read while the shard serves, and two marks. Effects are blind, so a replay from the first mark makes it exact. | A member's fork would have to last through a whole transfer, and elections. |
| Where it is kept | In plain files on witnesses. | As chunks it would need records in the catalog that it is to replace, or exceptions in the collector, the sweep and the audit. |
| Repair | None: any doubt brings a new snapshot. | Knowing which node has which writes. Holders change with each slow sync, so a node's runs would break about once a second. |
| A node with no room | Drops the writes, and shows a new shelf id. The cluster is unhealthy until a snapshot. | To refuse its notes stops the deletes that would make room. |
| A restore's successors | The storage nodes say which chunks are gone, and the salvage has the later record. | To read them from the log fails once it has been trimmed. |

## What was wrong at first

- A snapshot's first mark was to be the last confirmed write. A write that is in flight at the cut is in a volume that will be deleted, so the mark
  must come after a command that was sent after the cut, and from the leader of the latest reign.
- A member's log was to be kept from the last archived write. An idle shard would then never trim its ticks, so entries also say how far no write follows.
- The longest branch is not the right one. Folders that were set aside may have more writes than those that last confirmed any.

## Gaps and damage

The scrubber reads each volume after the chunks. Damage gives the shelf a new id, which is how a node already said that it had dropped writes, so the
keeper needed nothing new.

A shelf's id was at first kept on its disk. A tester put each storage disk in turn back from an old copy, with health in between, and then destroyed the catalog:
1,300 answers were wrong, since an old copy has the same id. Removing the logs of stopped nodes did the same. Now each process draws its own id.

| Option | Why not |
|---|---|
| Keep the id after a clean stop | A copy that was taken after an earlier clean stop passes. |
| Have the keeper remember each shelf's last edition | It looks once a second, and so misses the last second's writes. |
| Have the leader compare a returning witness's note with its last answer | A new leader does not know that answer. |
| Compare the witnesses' logs write by write | It is exact, and would read up to twice a snapshot's bytes on each. |

The price is a snapshot of each shard whose witness restarts. A stop cannot harm the archive, so `may_stop_a_domain` does not wait for it, and a rolling restart's
snapshots overlap with its steps.

Three things leave a gap until the next snapshot: a witness with no room, an upgrade, and a new leader whose log is too short. To close them would mean
refusing writes meanwhile, the deletes that make room among them. So they are made short and visible: those snapshots go first, eight at once,
and the cluster is unhealthy until they end. At first only a witness's loss made it so, and an upgraded cluster was healthy with no archive at all.

## What it does not do

- The archive is not signed, as successions were not. A signature needs a key that outlasts every member and that no storage node has.
- A storage machine that is put back together with its memory keeps its shelf's id. Another node has those writes, and a snapshot comes within a day.
