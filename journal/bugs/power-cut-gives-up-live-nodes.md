# A power cut during a change of nodes gave up nodes that were never dead

**How it showed.** Three machines got new storage nodes in place of old ones, and lost power before
`apply`. That then exited with 0, and all 100 objects were unreadable.

**Cause.** The new bundles no longer listed the old nodes, so nothing started them, and [their
silence gave them up](live-nodes-are-given-up.md).

**Fix.** Silence no longer gives a node up. And a storage node or a catalog member now leaves the
mark `needed` in its folder when it starts. `machine up` and `cluster up` start every folder that
has the mark, listed or not, except for one whose data folder is empty, and a member that the bundle
knows to be on another machine. `machine down --removed`, or a `cluster apply` that succeeds, takes
the mark away.

**Test.** The same test as for the other bug, which also restarts the cluster in the middle of the
change and after it. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. The audit's search (`power_cuts`)
killed every node after each step of each procedure. Before the fix it had also found that a
draining shard was not started again, and that `cluster up` lost objects as `machine up` did. With
the fix, all its 105 scenarios held. Removed nodes that start on empty folders [did break the first
fix](apply-succeeds-though-data-did-not-move.md), and no longer do.

**Cost.** A removed node that is only killed, and not stopped with `--removed`, starts again with
its machine, and idles.

**Topic:** In the keeper and storage.
