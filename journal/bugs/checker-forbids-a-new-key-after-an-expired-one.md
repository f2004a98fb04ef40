# The checker forbade a new key after one that had expired unused

**Found by** the simulator's seed 271090021, at `1fa331e4`.

**How it showed.** `P3.h: changed its idempotency key`, for a delete that had got `Draining`, then `KeyExpired`, and then succeeded.

**Cause.** The checker. The libraries had learnt to [take a new key](write-fails-because-its-own-key-has-expired.md) in just that case.

**Fix.** It allows a new key after `KeyExpired`, if no attempt so far had a result or was in doubt. Any other change is still a violation.

**Test.** The checker's case `an expired key`, which has both sides.

**Topic:** In the tests.
