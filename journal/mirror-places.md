# A mirror's place is a row of its own, and its lineage is saved beside the looks

A mirror still saves the source's lineage before it writes a copy. That save no longer touches the bucket's settings, so
the mirror never rests, and it is asked for when a name is first seen, so it overlaps the look. Feeds and lineages may
leave out a shard that is down.

**Status:** in force. It changes where [the first decision](mirror.md) keeps the place.

## The problem

Three bugs had one root. [Saving ahead](bugs/killed-mirror-follows-a-recent-snapshot.md) made a busy mirror save its place many times a
second. The place was a document in the settings, so each save raised their revision and [starved an operator](bugs/busy-mirrors-starve-a-revocation.md).
The mend for that was a rest of 0.6 to 1 s after each save, during which every look held its turn. A mirror then copied one laneful in each rest, even from an
idle source. And the lineage and the feed each [needed every shard](bugs/mirror-copies-nothing-while-a-shard-is-down.md).

## Options

| Option | |
|---|---|
| Put the mark of a name's shard in each copy's tag, and check the latest copies at a start | It needs no save at all. But a delete leaves no tag. A mirror that is killed just after copying one would follow a source that was put back to before it, and the name would return. Deletes would have to keep the old mechanism, and there would be two. It also adds 20 bytes to every copy, and a mark to every read. Reasoned, and not built. |
| Leave the place in the settings, and do not raise the revision for it | The smallest change. It keeps `without_places`, the key that marks other changes, and the exemption from the lease. Every S3 front would still have the root read up to 40 KiB of places twice a second. Not built. |
| **A row for each place; save ahead from the first sighting** | Chosen. Those three special cases and both rests went. |

A look waits only for a lineage that was asked for after the feed or the list showed the version that it found. Under load a name has queued for
longer than that takes, so the lineage costs no throughput. Renewals are 10 ms apart for each part, which bounds a route's load on the root.

With a shard down, the answer names the shards that it *did* reach. Naming the missing ones would be wrong without the root: the gateway's map may then lack a shard.

**Topic:** Operations on objects and buckets. Saves that touch no settings need no rests.
