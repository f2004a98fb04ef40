# A token that may only write could not save an empty pipe

**Found by** an independent test of the libraries and the command, as a lead.

**How it showed.** `true | keelhaul cp - URL` failed for a new name. `195dfb0a` saved it.

**Cause.** [The guard against a writer that cannot start](cp-saves-a-pipe-whose-writer-died.md) looks at the object, which that token may not.

**Fix.** If the look is forbidden, `cp` puts an empty object on the condition that there is none.

**Cost.** A second request. Followers of the first are told that it was not saved. Such a token still needs `--size 0` to replace an object, even an empty one, and with an idempotency key.
The first fix sent that key with the second put. An independent test found that a refusal then used the key up, so that the job's rerun got `KeyReused`.

**Test.** `p2_c_a_token_that_cannot_read_saves_an_empty_pipe_to_a_new_name_only`.

**Topic:** In the clients and commands.
