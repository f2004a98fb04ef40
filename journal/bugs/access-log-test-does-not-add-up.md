# The test of a full access log did not add up on overloaded cores

**Found by** a run of the tests at a load of 386.

**How it showed.** The records that were kept and those that were dropped did not come to the 3,000 reads.

**Causes.** Two were found by reading, and neither was reproduced. A gateway made a request's record just after it had answered, so the test could read the count of dropped records too soon.
And a read that is tried again leaves two records. Neither loses one.

**Fix.** The record is made before the answer. The test compares with the gateway's own count of requests, which must be 3,000 or more.

**Test.** `o_184_a_full_buffer_a_crash_and_a_deleted_batch_each_show_as_a_gap`.

**Topic:** In the tests.
