# `cluster start` succeeded for a node that then refused its data folder

**How it showed.** In `disks.swapped_folders`, of [the scenarios of misuse](../runs/audits.md#misuse), two members were started
on each other's folders. Both refused them and stopped, but one `cluster start` exited with 0. No data was touched.

**Cause.** The command waits for a node to serve only if the rest of the cluster allows that. Otherwise it waited for `/healthz`, which
answers before the node has looked at its folder. `machine up --detach` never waited for more.

**Fix.** Both now wait until a storage node or a catalog member listens at its own address, which it does once it has accepted its
folder, or until it has stopped.

**Test.** `starting_a_node_that_refuses_its_folder_fails_though_it_could_not_have_served` printed ``it has refused its folder, and
`cluster start` succeeded``, in three runs of three.

**Attempt to break it.** With the cluster down, a storage node and a member were started 24 times on
another's folder or a foreign one, and the command always failed. On sound and empty folders it
succeeded at once. But when another process had the node's port, it took that for the node, and
exited with 0 in 8 starts of 12. It now looks among the sockets of the node's own process, and the
test has that case too. The same twelve starts now all fail.

**Cost.** The commands wait for a node's recovery. At first that was for at most ten seconds, which
[left a bug](start-succeeds-for-a-node-that-fails-late.md).

**Topic:** In the clients and commands.
