# Every test waits in one queue, which is cargo-nextest's

`make test` gives all suites, in every language, to cargo-nextest. It knows which tests keep a core busy, begins with the longest, and prints each
one's time. The simulators run beside it at the lowest priority.

**Status:** in force. It replaces the seats of [the earlier decision](checks-side-by-side.md).

## The problem

`.ci/run` took 25 minutes on 32 cores, and no test's time was known. Six suites ran at once, and each cluster then waited for file locks: one *seat*, or a row of four if it was busy.

One run of the unchanged tests under nextest, with the seats still in place and a load average of up to 100 from other work, showed where the time went.

| | |
|---|---|
| The 47 tests of `neighbours` | 5,814 of the 22,905 s of all tests, and up to 415 s each. Light clusters took whichever seat was free, so a whole row seldom was. |
| The S3 clients' suite | 637 s, in one process. No queue could have ended sooner. By modules, the longest takes 100 s. |
| The tests of known bugs | A stage of their own, of over 130 s, in which the machine was nearly idle. |

## The options

| | |
|---|---|
| Keep the seats, and let a busy cluster take any four | With four seats in all, it can hold some and wait for a test that holds two and wants a third. Not built. |
| **nextest's weights, and no seats** | Chosen. A test is let in whole, so that cannot happen. A busy test is now named in a config, apart from its code, and one that is forgotten will starve others. |
| Builds and lint beside the tests | Their writes hold up the tests' syncs. Still not tried. |

The suites in Go and Python are tests of a small Rust program, one for each module. Their single tests have no times of their own.

No test's limits, load or seed changed. None has yet been moved from real processes to the simulator.

## The result

One `.ci/run` on 32 cores, with its dependencies already built, took 1,032 s: builds and lint 231, fuzzing 17, the suites 456 with the simulators' 163 beside them,
and the fault tests 319. The aim of 15 minutes is missed by two. The fault tests are the next thing to move to the simulator.

**Topic:** Testing and measuring. One serial suite and a queue of file locks were most of the wait.
