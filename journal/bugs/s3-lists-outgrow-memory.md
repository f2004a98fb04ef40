# S3 lists outgrew a gateway's memory

**Who found it, and how it showed.** An independent test of the front. 380 lists of 1,000 long names took a gateway of 256 MiB to over
400.

**Cause.** A list is gathered from the cluster's shorter pages, and only its finished XML was charged.

**Fix.** Once a list has 32 KiB, it waits for its whole size out of 16 MiB that all lists share. The allowance for documents was not
used, since clients that stall can hold that for any time.

**What is left.** A completion reads its list of parts, of up to 10,000, with no such turn.

**Cost.** Long lists wait for one another.

**Test.** `test_long_lists_take_turns_for_memory` in `testing/interop/test_crowding.py`.

**Topic:** In gateways and the S3 front.
