# A resting upload ends if its gateway dies while its shard is down

**Status:** open. No fix has been tried.

**Found by** an independent test of the gateway's fixes.

**How it showed.** The root shard and one of two gateways were killed beside eight piped uploads that rested. One timed out "waiting for the checkpoint". The script
kills the upload's own gateway, and it then times out "waiting for credit". If that gateway lives, the upload outlasts the outage. Nothing is saved in part.

**Cause.** A client resumes an upload as soon as its connection is lost, whether or not its source has more bytes. That takes the shard, and the call's timeout covers it.
This is read from the code and fits the script. The first sighting was not traced.

**What could mend it.** Each client could stop its timeout while the source has nothing new. An upload's failure would then be reported only at its next write, and one that waits for longer than
`abandon_after` would be lost all the same.

**Test.** [Its script](../../testing/known-bugs/transport/resting-upload-ends-with-its-gateway-while-a-shard-is-down.py) is expected to fail.

**Topic:** In the clients and commands.
