# `cluster add` deleted the folders of nodes that were still draining

**How it showed.** Three nodes were deleted from the topology, and `cluster add` was run before
their drain had ended. It exited with 0, and 13 of 60 objects were lost. A shard was wiped in the
same way.

**Cause.** A new node was numbered from the topology alone, and any folder of its name was deleted.

**Fix.** Only a folder with the mark `unformatted`, whose node has never run, is ever replaced. A
name that has any other folder is passed over. A shard's names are fixed by its number, so there the
command fails.

**Test.** `p1_b_a_new_node_never_takes_the_folder_of_one_that_has_left_the_topology` printed
``called `Result::unwrap_err()` on an `Ok` value``, since the command succeeded. The script now
exits with 0.

**Attempt to break it.** The script passed on the release program. Three storage nodes and a shard
were then deleted from the topology, and `cluster add storage` was killed after five delays from 20
ms to 2.5 s, with every node killed too (`power_cuts.delete_and_add` in the audit's search). Each
time `cluster apply` finished the change, and every object read back once the old folders were
wiped.

**Cost.** The folders of a shard that was removed by editing the topology must be moved away by hand
before one of that number is added.

**Topic:** In the keeper and storage.
