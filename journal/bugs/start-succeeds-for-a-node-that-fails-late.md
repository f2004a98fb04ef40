# `cluster start` succeeded for a node that took long to refuse its folder

**How it showed.** A lease on a storage node's damaged superblock stood for a slow disk. `cluster start` exited with 0 after ten
seconds, and the node then refused its folder and stopped. That is against promise 116.

**Cause.** [The wait for a node to accept its folder](start-succeeds-for-a-node-that-refuses-its-folder.md) ended in the
same way whether the node had done so or the time had run out. So did that of `machine up --detach`.

**Fix.** Both commands now share one wait, of three minutes, as `cluster up` has. If it runs out, they fail, say that the node is
still opening its folder, and leave it running.

**Test.** `starting_a_node_fails_though_it_takes_long_to_refuse_its_folder` printed ``it has refused its folder, and
`cluster start` succeeded``. The script passed unchanged on a debug build, and has been deleted.

**Attempt to break it.** No start hung or failed wrongly: of an empty member or storage node, of either with the root down, of a node that was
draining, of `serve`, or of one machine of five. A sound folder that took 25 s was waited for, and a damaged one failed after 25 s, or after 20 s for
`machine up`. But a node that was paused while it opened its folder counted as having accepted it, and `cluster start` exited with 0.
It is now waited for too. Without that, `starting_a_node_fails_though_it_is_paused_before_it_refuses_its_folder` printed the same line.
In a second attempt, a storage node was paused for 16 s while it opened its folder, and `cluster start` waited each time. It exited with 0 once a sound node
was resumed, as did a second start that began during the pause. It exited with 1 if the node was killed instead, or its folder was damaged.

**Cost.** The commands wait for up to three minutes for a node's recovery, and fail for a sound node that takes longer.

**Topic:** In the clients and commands.
