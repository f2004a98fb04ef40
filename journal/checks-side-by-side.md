# The checks run side by side, and a light cluster takes one core

`.ci/run` builds and lints in one stage, runs every suite but the fault suite at once, and prints each stage's
time. It took 30 minutes on 32 cores. The aim was 12, and it is missed.

**Status:** the builds are as here. [One queue](one-queue-for-tests.md) has replaced the seats.

## The problem

Five stages ran in turn, and only eight clusters could run at once. But the tests mostly wait: the 31 of
`security` used 91 s of CPU in 218 s. No stage's time was recorded, so there is only the total from before, 1,782 s.

## The first run

It was of a fresh clone, with RocksDB built already. Its lint stopped early, at a type error.

| Stage | Seconds | Busy cores |
|---|---|---|
| Builds and lint | 304 | 32 for 215 s, and then few |
| Fuzzing | 17, where 130 were in turn | |
| All suites but the fault suite | 366, and 439 with one test that hung | 12 to 26 for 290 s, and then few |
| The fault suite, alone | 193 | 20 |

The idle end of the first stage was pip and the wheel, which now run beside the Rust build. The test functions went
from 1178 to 1275 in Rust, 211 to 254 in Python and 104 to 113 in Go. Some 35 of the new ones wait 20 s for a recovery.

A second run passed whole in 905 s: 334 for builds and lint, 29 for fuzzing and the open bugs, 334 for the suites, and
202 for the fault suite. Other work had up to twelve cores in its first minutes.

## The options

| | |
|---|---|
| **A seat for each core, and a row of four for a busy cluster** | No test failed for want of CPU in that run, at a load average of up to 92. |
| Six seats in a row | By arithmetic it saves 95 s, since the suites wait for seats. It was not tried: one run cannot show that no test becomes flaky. |
| The release, fuzz and lint builds beside the tests | By arithmetic it saves 150 s. Their writes would hold up the tests' syncs. Not tried. |
| cargo-nextest | It would weigh tests for us, but not those of Go, Python and S3. Not tried. |

## Wrong guesses

- That fuzz targets share nothing. Two of them used one temporary folder, and destroyed each other's cluster.
- That a busy cluster gets its row soon. It waits for the row's four light holders to end, so `neighbours`, whose
  tests of strangers run in turn, ends last.

The database of advisories could not be fetched where this was written, so `make advisories` has never checked anything.

**Topic:** Testing and measuring. The tests mostly wait, so four times as many can run at once.
