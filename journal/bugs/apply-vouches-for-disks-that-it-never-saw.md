# `apply` vouched for disks that it had never seen

**Status:** fixed.

**How it showed.** An independent test of changes of topology gave every storage node another `data_dir`. `generate` and `apply`
succeeded, and without the old disks every object was gone. It also found that `--give-up gateway-0` waived any loss.

**Cause.** The roster has no folders, and a running node keeps its old one. `--give-up` took any name, and `left_out` knew only of
nodes that were drained or removed.

**Fix.** `generate` refuses another folder at the same address. At another address the keeper already compares the disk's id, so
no flag was added by which an operator could merely assert that it is the same disk. `--give-up` takes only storage nodes, and a
node whose disk's id changes counts as left out.

A test of that fix got round it in three ways. It changed the port and then changed it back, so the ledger now has the folder
of each address. It moved two members at once, so `apply` now waits for those that it has moved. And it gave up a sound node while others ran on
old copies of their disks, so a node that stays with its disk now waives nothing. One that is really gone [took a further fix](give-up-covers-old-copies-of-other-disks.md).

**Cost.** To mount a disk elsewhere, its node needs another port. With `--new-catalog` the refusal is only a warning, since that
is also how a cluster that has never run is corrected.

**Test.** `p1_b_a_node_is_not_given_another_folder_at_the_same_address` and
`p1_b_giving_up_does_not_cover_the_former_disks_of_other_nodes`.

**Topic:** In the clients and commands.
