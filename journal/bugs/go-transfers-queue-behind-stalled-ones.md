# A Go client queued its uploads on one connection, behind stalled ones

**How it showed.** After an outage, 43 of 100 uploads failed with `every stream slot is taken`, while
other connections were empty.

**Cause.** A stream chose its connection once, and all that woke at the first welcome chose that one.

**Fix.** A connection whose request for slots goes unanswered is *full*, and ranks below those that are
not. A stream that has no slot looks twice a second for a connection that is not full, which also lets
the pool grow, and moves there. Nothing of it has been sent by then.

**Test.** `TestP5jAnUploadDoesNotWaitInOneConnectionWhileAnotherIsFree` printed `every stream slot is
taken`. The script exits with 0.

**Attempt to break it.** One client kept 300 writers stalled while 80 others wrote and read, a
gateway was added, and gateways were killed 25 times. None of 3,090 uploads failed, and each read
back with its own bytes.

**Cost.** A stream that moves loses its place in the queue.

**Topic:** In the clients and commands.
