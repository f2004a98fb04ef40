# `examples/ingest` could leave an old master's stream

**How it showed.** An independent test of the feeds found it. The notifier was restarted during an encode, and the master replaced by a shorter one. The first job ended last, and saved its playlist over the new one.

**Cause.** The worker relied on a name's events coming one at a time, which holds only while one notifier waits for its answers.

**Fix.** A film's jobs take turns under `flock`, and each opens the master once its turn has come.

**Test.** `the_examples_jobs_for_one_film_take_turns`. It fails without the fix.

**Cost.** With several machines, a film's events must go to the same one.

**Topic:** In the clients and commands.
