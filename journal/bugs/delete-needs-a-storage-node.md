# A delete is not confirmed while the only storage node is down or very slow

**Status:** open.

**How it showed.** Of 1,000 new seeds of `make sim`, 14 failed with "cannot be deleted". Each has one storage node, and
fails in its last part, where everything is deleted. In most, such as 99000198, that node is down meanwhile. In 99000297 its disk is slow.

**Cause.** [No write is confirmed without its mark](old-shard-passes-if-no-storage-node-has-its-marks.md) on a storage node. That fix
recorded this cost, but no new seeds were run after it, and those that `make test` replays lack the case.

**Why it stays.** To confirm such a delete would bring that bug back, which loses data, and
`p1_h_a_delete_is_unknown_until_a_storage_node_has_its_mark` forbids it. The slow disk could perhaps be waited for, which has not been tried.
The simulator's check has not been loosened, so those seeds go on failing.

**Test.** [Its script](../../testing/known-bugs/promises/delete-needs-a-storage-node.py) is expected to fail.

**Topic:** In the catalog.
