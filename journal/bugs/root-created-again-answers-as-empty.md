# A root that was created a second time answered as an empty cluster

**Found by** an independent check of the promises.

**How it showed.** The root's members were given new folders with `--create`, while the gateways and keepers ran. Saved objects got "bucket not found", and a new bucket was confirmed.

**Cause.** Buckets have no range's guard, so only the want of witnesses kept such a root from answering. And any running keeper gave it some, which was meant for a root of the first format.

**Fix.** A keeper gives a root its first list only if it has that format's writes. A founding and a restore give theirs themselves.

**Test.** `p4_h_a_root_that_is_created_again_beside_running_keepers_answers_nothing`.

**Topic:** In the catalog.
