# A move's destination waited for `resume-collection`, and the status did not ask for it

**Status:** fixed.

**How it showed.** The destination of a move was overridden, and forgot that it had taken the range. The range served
nobody until `resume-collection`. The status said only that the shard did not serve its keys, and that collection was not held.

**Cause.** The keeper moves nothing while a shard has gone back in time, so it did not hand the range over again. But the
status compared only the shards that served their keys with their watermarks.

**Fix.** It compares every shard that has a leader.

**Test.** `p1_h_the_status_asks_to_accept_a_destination_that_has_forgotten_the_end_of_a_move`, which without the fix printed
"gave up waiting until the way out is named". The script passed unchanged on a debug build, and has been deleted.

**Attempt to break it.** A shard was added and removed three times under puts, and a member and a keeper were killed during each
addition. None of 310 statuses held collection or spoke of a watermark. But none caught a sound shard that had a leader and did not
serve, so that case was only read.

**Cost.** A shard that has a leader and does not answer can add two seconds to a status. The range still waits for the operator.

**Topic:** In the catalog.
