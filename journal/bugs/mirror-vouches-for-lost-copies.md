# A mirror vouched for copies that its destination listed as lost

**Status:** fixed.

**How it showed.** An independent test brought the first site back with its catalog and empty storage disks. The mirror back sent
nothing, and succeeded.

**Cause.** Copies were read only after a recovery.

**Fix.** A mirror asks how many of the bucket's objects are lost, at its start and every 2 s. If that rises it withdraws its
claim, and while it is not 0 a comparison reads each copy. A restored destination also no longer counts as a first run, which had
stopped a mirror whose source was empty.

**Cost.** One loss has the whole bucket read.

**Test.** `a_copy_that_the_destination_knows_to_be_lost_is_sent_again`.

**Topic:** In the clients and commands.
