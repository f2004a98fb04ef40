# Two processes that opened one saved file together could spoil their job

**Found by** `processes_that_open_a_saved_file_together_share_it`, which failed once on fifteen busy cores.

**How it showed.** Eight appends to an empty log got `ESTALE`, and the job was not saved.

**Cause.** Openers share the inode of a coming draft through their offers. The first one's offer ended just before its draft began, and one that came in between got another inode.

**Fix.** That offer lasts until the draft has begun. The cause was read, and the race was not reproduced.

**Topic:** In the clients and commands.
