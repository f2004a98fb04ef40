# A removal stopped a node that a test was still waiting for

**Status:** fixed.

**Found by** a full run of the tests at `57681212`.

**How it showed.** `p1_c_a_node_that_dies_in_mid_drain_with_the_last_copies_is_not_removed` failed with `storage-1 stopped`.

**Cause.** The test. It started the draining node and waited for it to catch up. The waiting removal had its copies after 2.6 s, and rightly shut it down first.

**Fix.** The test accepts that exit. It still requires that the removal succeeds, and reads back the 50 objects that only this node had.

**Topic:** In the tests.
