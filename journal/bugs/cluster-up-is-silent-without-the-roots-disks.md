# `cluster up` said nothing for three minutes when every disk of the catalog was lost

**Found by** a trial of the archive, and shown again by an independent test of the known issues.

**How it showed.** It then blamed a node that did not serve, and never suggested a recovery.

**Cause.** It asked a gateway what the root waits for, and no gateway listens until the root has served.

**Fix.** It asks the root's members too. Once all of them have said for ten seconds that most disks are lost, it ends with that reason and names `recover`. The nodes are left running.

**Test.** `cluster_up_says_to_recover_if_every_disk_of_the_root_is_gone`.

**Topic:** In the clients and commands.
