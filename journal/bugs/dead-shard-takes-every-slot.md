# One dead shard held up a client's calls for all the others

**Found by** an independent run of single faults.

**How it showed.** One shard of four was silent, and a client made 300 gets a second. After 7 s the median get of the *other* shards' names took 8 s.

**Cause.** A gateway held each request for the dead shard for 8 s, and 78 such requests a second fill a client's 528 slots in that time.

| Option | |
|---|---|
| Refuse every request once its shard has had no leader for a second | A client gives up after 100 failed attempts. One with a timeout of ten minutes would then have ended after about one, though it was alone. Not built. |
| **Let eight calls wait in each process, and refuse the rest at once** | Chosen. A lone call waits as before, and no client has to change. |

**Result.** In one run of the same scene with the Python client of `5bd4df9f`, on busy cores, no other get waited over 250 ms. The median was 3 ms, and the worst 21.

**Cost.** A refused call goes on only after its client's next pause, so up to a second after the shard is back. In a crowd, a call can use up its 100 attempts in about a minute, whatever its timeout.

**A related wait.** A key that a library made was dated before the wait for a slot, so a put that queued for longer than `retry_window` got `KeyExpired`. Rust now makes the request when
the slot comes, and Go dates it again twice a second while it waits.

**Tests.** `o_75_calls_for_a_dead_shard_leave_the_slots_to_the_others`, `o_16_a_key_is_dated_when_its_turn_comes`, and Go's `TestO16AKeyIsDatedWhenItsTurnComes`.

**Topic:** In the clients and commands.
