# A live upload that died with its gateway hid the name's object

**Found by** an independent check of a record against the promises.

**How it showed.** 45 s after a gateway had crashed and returned, a new follow got the dead upload's bytes, and waited.

**Cause.** Only its own gateway records an interruption, and only a write of the name challenges it.

**Fix.** An upload whose name has an object records a checkpoint every 10 s. It is passed over once its last is 30 s old by the shard's clock.
The first timer began again at each change of the roster, so an independent test had a busy rival make a resting upload look dead.

**Cost.** A commit every 10 s for each live upload that is to replace an object. The roster has a stamp, within catalog format 3.

**Test.** `o_163_an_upload_hides_its_object_only_while_its_gateway_lives`, and `o_163_a_resting_upload_is_not_taken_for_dead_beside_a_busy_rival`.

**Topic:** In gateways and the S3 front.
