# The report told the operator to wipe a new shard that was well

**How it showed.** During a move's first delivery, the report said that the new shard had keys from
an earlier use.

**Cause.** The store ingests a command's files before it makes its other writes, so a read could see
the rows and not the claim.

**Fix.** Before it calls a shard used, the mover confirms with a command that the claim is still as
it read it. A command sees all of every earlier one.

**Test.** `a_shard_is_not_called_used_for_a_delivery_that_is_half_applied`, which without the fix
printed "from reads alone, it says Err(Invalid(...))". It loads the rows by hand, since nothing can
pause the store there. The script passes.

**Attempt to break it.** Five shards were added in turn under writes, while members and keepers were
paused at random for up to 1.5 s. None of 72 reports called a shard used, and all 3,444 objects were
there.

**Cost.** None.

**Topic:** In the catalog.
