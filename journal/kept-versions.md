# Versions of one name share a layout, which one record counts

Old versions have a key space of their own. A set or an undo gives a new version the layout of an old
one, and a *shared layout* record then owns those chunks and counts their users. So no bytes move, and
a chunk still only moves forwards through the records that the collector reads.

**Status:** in force.

**The problem.** `rm -r` emptied a bucket for good, and one tag on a 737 MB object took 10 s. But the
collector's proof, the sweep and the audit read a name's records in one order with no snapshot, which
is sound only while chunks move in that order. An undo moves them the other way.

**The options.** Only the last was built, so the others have reasons and no timings.

| | |
|---|---|
| An undo copies the bytes | The proof stands, but undoing a bucket of masters takes as long as uploading it, and twice the space. |
| It moves the layout back, and the proof reads a name atomically | A name may have a million versions, and the sweep and backups scan whole spaces. They would still miss it. |
| A set leaves an alias for the old number | A download renews the note of its own number, which would not be the owner's. A blind removal of the alias could also hit the owner's note under the same key. |
| A record that counts users, late in the order | Chosen. Garbage notes count as users, so grace and renewal needed no change. It costs one more copy of the layout for each object that has ever been set or undone. |

[The benchmarks](../docs/benchmarks/undo.md) have its times.

**What followed from it.**

- S3 wants an id that survives tagging and becoming current again, and conditions want a number that
  only rises. So a version has both, and they differ only after one of those.
- A rule cannot scan. The latest marker therefore has a fixed key, and whoever removes the latest
  version names the next one. That stays true for as long as the latest keeps its number.
- A backup is no snapshot, so stored counts would not fit it, and a version could be in it both as
  current and as kept. It joins the two scans page by page, and counts users afresh.
- A copy onto the same name became a set in the gateway, so older clients gain too.

**Wrong guesses.**

- The proof was first made to read every kind of record by a scan, for uniformity. Two tests showed
  that it then read more, and left out the current layout. The object is read by its key again.
- An undo was meant to tell a concurrent write by the shard's clock. That clock has steps of a second and
  lags, so an `rm` just before the undo would have looked concurrent. It lists up to a million names
  before it changes any, and makes each write conditional. Wall clocks cover only the listing itself.

**Topic:** Operations on objects and buckets. A delete or an overwrite can be undone, and no bytes move.
