# After the override two cluster maps had one epoch

**How it showed.** A revocation succeeded, was ignored by the gateway that had seen the lost map,
and was erased by that gateway's next change.

**Cause.** Nodes and changes compared only epochs.

**Fix.** Each map has a random stamp, which is stored beside its epoch. A change succeeds only on
the very map that it was made from. A node takes up a stored map of its own epoch and another stamp,
and a gateway an older one too. Keepers and storage nodes still never go back, since they delete
data by the map. A keeper's change then fails with a clear error, where it used to be retried
without end.

**Test.** `a_map_that_the_root_has_lost_neither_hides_nor_replaces_a_later_change`, which without
the fix printed "the change is erased". The script passes.

**Attempt to break it.** The override lost three changes of the map that every node had seen. The
report said that the shard had gone back in time, and a revocation held at both gateways, also after
the next change. But the override let a bucket's id come round
again, which was [mended later](lost-bucket-passes-to-another-tenant.md).

**Cost.** Nine bytes in each poll of the map. A node of an earlier version cannot change a map that
has a stamp.

**Topic:** In the catalog.
