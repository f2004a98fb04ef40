# The tests run side by side, apart from the fault suite

Most of the tests wait far more than they compute, so `make test` runs their parts side by side. The
fault suite computes, and fails if it is short of CPU, so it runs alone.

**Status:** decided in the first version, and still in force. The figures are from when the catalog
was etcd.

## The problem

`make test` should take under 15 minutes on two cores, once it is built. With one part after
another, it took about 19 minutes.

**About the figures.** They are single runs, pinned to two cores of a machine whose load average was
70 to 150 from other work. The fault suite took 672 s there, and about 500 s when the machine was
quieter, so read them as ratios.

## Where the time went

| Part | Seconds | Cores in use |
|---|---|---|
| The fault suite | 672 | 1.4 |
| The catalog member's tests | 141 | 0.8 |
| `keeper` | 117 | 0.7 |
| `security` | 95 | 0.3 |
| `audit`, `client`, `observing`, `bench`, `cluster`, `scale` | 189 | 0.9 |
| The catalog's, gateway's, transport's, wire's and storage's own | 144 | 0.8 |

The Go, Python and S3 clients' tests, about 90 s, are not in the table. Outside the fault suite,
most of the time is spent waiting for leases, grace times and elections, with a core or more idle.

## What changed

**Parts run side by side,** four at a time, and a small machine may run four light clusters at once
in place of two. Everything but the fault suite then took 394 s, where it had taken about 780 s. The
whole took 1,028 s, against about 1,450. No test's limits, timing, load or seed changed.

**Macros were being optimised.** A level of optimisation that is set for the package `"*"` overrides
Cargo's default for build scripts and macros too. We had not meant that. Building `keelhaul-model`
and all that it needs took 242 CPU-seconds, and now takes 75. The price is that our own crates must
each be named in `Cargo.toml`; one that is forgotten is merely optimised more.

**etcd was compiled twice,** since `-trimpath` and `CGO_ENABLED` are part of the key of Go's cache,
and the tests and the debug program differed in both.

## What did not

We expected to find waste in the fault suite, such as its polling by `keelhaul cluster status`. In a
profile of one test all those commands were 4%, the disks in memory 18%, and the rest was the nodes
and their load, with no function over 3%. Two such clusters need 2.8 cores, and one that is short of
CPU answers too few of its calls ([flaky tests](flaky-tests.md)). So on a small machine they still
run one at a time, and alone. They are now three fifths of the whole.

Fewer test programs would save some linking, but they are what runs side by side.

**Topic:** Testing and measuring. Most of them wait, and the fault suite computes.
