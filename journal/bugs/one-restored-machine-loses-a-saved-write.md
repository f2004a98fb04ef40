# One machine with two members of five came back from a snapshot, and a saved write was lost

**How it showed.** The two old members and two that had been away elected a leader, and a get gave
the overwritten bytes.

**Cause.** Each old member counted the other as a witness, and a topology could put two members of
five in one failure domain.

**Fix.** Where there are three domains or more, `generate` and `apply` refuse a shard with two
members in one. Teaching members their domains would have left such a shard as unavailable as one of
three, at the price of five.

**Test.** `p1_h_a_domain_may_have_only_one_member_of_a_shard_if_there_are_three`. It replaces a test
which asserted that `a a b b c` passes, and passed. The script accepts the refusal.

**Attempt to break it.** The script passed on the release program, by the refusal, and the rest was
only read. The changed test refuses all that the old one did. The check goes by failure domains, so
an operator who gives two members on one machine different domains gets round it. A shard that
already has two such pairs must have both mended in one topology.

**Cost.** A shard of five needs five domains. A cluster that has one in fewer is reported, and takes
no new topology until that is mended.

**Topic:** In the catalog.
