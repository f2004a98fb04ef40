# A resting upload ends if its gateway dies while its shard is down

**Status:** mended.

**Found by** an independent test of the gateway's fixes.

**How it showed.** The root shard and one of two gateways were killed beside eight piped uploads that rested. One timed out "waiting for the checkpoint". The script
kills the upload's own gateway, and it then times out "waiting for credit". If that gateway lives, the upload outlasts the outage. Nothing is saved in part.

**Cause.** A client resumes an upload as soon as its connection is lost, whether or not its source has more bytes. That takes the shard, and the call's timeout covers it.
This is read from the code and fits the script. The first sighting was not traced.

**Fix.** An upload that loses its stream while it waits for its source *rests*. When it runs out of time, it asks the source. If that still has nothing, it gets a new
timeout, and if it has something, one last one. So it goes on resuming, which keeps its checkpoint and its followers alive, and still hears at once of a lasting error.
A file never rests, and neither does a pipe whose upload has never had a stream: a wrong address fails as before.

Waiting on a stand-in stream until the source woke was simpler, but a live upload's flushed bytes would not have been sent again meanwhile.

**Tests.** `a_resting_upload_outlasts_its_timeout_and_has_one_more_once_its_source_wakes`, and Go's `TestARestingUploadOutlastsItsTimeoutUntilItsCallerWakes`.

**Topic:** In the clients and commands.
