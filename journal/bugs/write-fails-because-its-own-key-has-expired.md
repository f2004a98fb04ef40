# A write failed because the key that was made for it had expired

**Found by** the simulator.

**How it showed.** A delete waited for longer than `retry_window`, and ended with `KeyExpired`.

**Cause.** The library gave up, though no attempt had had an effect, and nobody else had the key.

**Fix.** Such a write is sent once more, under a new key. A put is not, since its checkpoint is under its key.

**Cost.** None.

**Test.** `a_write_whose_own_key_has_expired_unused_takes_another`, and its twin in Go.

**Topic:** In the clients and commands.
