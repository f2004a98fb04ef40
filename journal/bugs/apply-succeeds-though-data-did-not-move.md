# Storage nodes that were given other machines counted as empty disks

**How it showed.** Three storage nodes kept their names and were given new machines. `apply` exited
with 0 at once, and all 100 objects were unreadable.

**Cause.** The map took a new address for the same node, and forgot the old one. A name stood for a
disk that it no longer had.

**Fix.** The map records each node's `disk_id`. A new address is only noted, as `next_site`, and
takes effect once that disk answers there and no other process answers at the old one. If another
disk answers, `apply` fails and says what to do. Every `apply` also waits for the audit, and fails
while any chunk is missing, as after a start on a stale copy or an empty folder. The first fix did
that only when it saw an address change, so a second `apply` succeeded;
`p1_b_apply_fails_however_often_it_is_run_while_nodes_lack_their_disks` guards that, and failed
when `apply` was made to accept the losses that were known before it.

**Test.** `p1_b_a_storage_node_gets_another_address_only_with_its_disk` printed ``called
`Result::unwrap_err()` on an `Ok` value``, since the command succeeded. The script now exits with 0.

**Attempt to break it.** The script passed on the release program, but `apply` still exited with 0
and objects lost in four ways: when repeated after a move to stale copies, after a power cut in that
move, when removed nodes started on unmounted disks, and after a change of `data_dir`. And disks
that were really carried to new machines were refused for good, because the old machines started
their nodes on empty folders. All five were mended and tried again: the first four now fail with
"keep every disk", and the last succeeds.

**Cost.** A node that gets both a new address and an empty disk needs a new name, or `--give-up`.
`apply` takes one urgent audit longer. The cluster map has two new fields.

**Topic:** In the keeper and storage.
