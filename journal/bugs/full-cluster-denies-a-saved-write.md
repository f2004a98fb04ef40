# On a full cluster, the repeat of a saved put got `StorageFull`

**How it showed.** The repeat exited with "storage is full", and the object read back.

**Cause.** A put that did not ask to resume stored its body again before it looked for a receipt.

**Fix.** Before a put ends with `StorageFull`, it looks for its receipt. If there is one it answers
`Superseded`, and the client resumes, which needs no room. So `StorageFull` is now the catalog's
word on the key (O-14).

**Test.** `o_17_a_full_cluster_gives_the_repeat_of_a_saved_put_its_result`, which without the fix
printed "left: Err(StorageFull)". The script passes.

**Attempt to break it.** Twenty saved puts and copies of up to 100 MiB, half of them since
overwritten, were repeated from the command line: with full disks, after collection, with a machine
dead, with the catalog full too, and with only the catalog full. Each got its first answer, and none
undid a later write. Other bytes under the same key were refused.

**Cost.** One command to the catalog for each put that finds no room.

**Topic:** In the catalog.
