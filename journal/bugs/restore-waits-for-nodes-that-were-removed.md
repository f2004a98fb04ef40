# After a restore, reads waited for storage nodes that had been removed

**Found by** an independent test of restores.

**How it showed.** All storage nodes were replaced after a backup. For over 15 s after its restore, no object could be read. That looked like a loss, but
the bytes and the records were there. Our own test had set `dead_after` to 4 s, and so had missed it.

**Cause.** The backup's groups listed only the removed nodes, and the keeper waited for `dead_after`, a minute by default, before it moved them.

**Fix.** While collection is held after a restore, a node that the roster lacks loses its groups as soon as it is down.

**Cost.** If such a node comes back within `dead_after`, its groups have all begun to move at once, and not a few at a time.
Reads of those groups still fail for some seconds.

**Test.** `successors_are_found_though_every_storage_node_has_been_replaced_since`, now with `dead_after` of an hour.

**Topic:** In the keeper and storage.
