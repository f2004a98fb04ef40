# One recovery could not read a page of the cluster map (open)

**Found by** `folders_of_an_earlier_generation_are_named_in_the_plan_and_salvaged_if_they_are_chosen`, once, at `6326f7bb`, on cores with a load of about 400.

**How it showed.** `recover` stopped with "cannot rebuild shard 0 from the archive ... unreadable catalog record: a page of the cluster map". That test puts a shard back to an earlier generation, and interrupts a recovery.

**The cause is not known.** It passed four times since, on quieter cores. Notes had just begun to take turns among their witnesses, which changes what each node's archive holds, so look there first.
Pages of two generations in one rebuild would also give this error.

**Topic:** In the catalog. A recovery stopped once under overload, and has not been traced.
