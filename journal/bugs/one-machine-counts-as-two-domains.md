# One machine under two names counted as two failure domains

**Status:** fixed.

**How it showed.** A review of admitted limits listed it. Such a machine can have both copies of a confirmed chunk, and the status
was healthy.

**Cause.** Domains are known only from the roster.

**Fix.** A storage node reports its kernel's boot id, and the status is unhealthy while two with different hosts and domains have
the same. `/etc/machine-id` would not do, since cloned images share it, and to resolve names in `generate` misses a machine with
two addresses. Nodes with the same host, and a cluster that is all on one machine, are taken as meant. Placement still goes by the
roster. Members of one shard are compared in the same way.

**Cost.** 38 bytes in a node's status.

**Test.** `p1_h_a_machine_with_two_names_is_a_problem_unless_it_is_the_only_one`, and
`p1_h_so_is_one_that_has_two_members_of_a_shard_under_two_names`.

**Topic:** In the clients and commands.
