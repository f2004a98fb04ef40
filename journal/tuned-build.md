# The tuned build saves a fifth of a small operation's CPU, and the targets are still missed

A small operation's profile is flat: no function of ours has 1%. So we let the compiler trim all of it. `make tuned`
builds with profile-guided optimisation (PGO), full LTO and one codegen unit, and `make dist` ships that program.
`make build` keeps thin LTO, and stays quick.

## How it is built

`scripts/build-tuned` builds an instrumented program, runs `scripts/train`, merges the profiles, and builds again.

- **The training has a workload of its own,** `bench/workloads/training.toml`, whose sizes, mixes and numbers of clients
  are unlike the benchmarks'. It runs on two gateways, ten storage nodes and three shards, natively and then through S3.
  Code that it does not reach is optimised for size, so a new path whose speed matters belongs in it.
- **A training build writes its profile itself.** The program ends by `_exit`, which skips the handler that would
  otherwise do so. The call is compiled only with `--cfg training`.
- **The instrumented build uses thin LTO,** which is quicker. The two builds took 6.5 and 9 minutes on six busy cores.

## Method

We compared `make build` at `ef32bf44` with `make tuned` at `ed895e3a`, in turn, three times each, on a VM of 32 EPYC
cores that ran nothing else. Each workload had a new seed and a new cluster: seven storage nodes, two shards, and one
gateway of 1 GiB, or four in `thumbs`. The servers had three quarters of the cores, and `keelhaul bench` the rest. CPU is
that of all the servers. Data was in memory, or where stated on the VM's one disk. No call failed.

`farm-mix` ran for 20 s, `farm-peak` for 10, and the others for 3 to 5. `thumbs` keeps 256 gets and puts of about
10 KiB in flight. `lone-get` and `lone-put` keep one.

Two things limit the figures:

- **Each program is also the load generator in its own runs.** So the waits and rates include a faster client's gain.
  The CPU figures count no client.
- **The VM's host was busy in the new commit's second and third runs.** The VM's cores waited for it for 2, 262 and 90 s
  in all, against 8, 2 and 7 s in the old commit's runs. We put the second run's 115 ms, and its other bad figures, down
  to that, but have only these totals to go by. No run was dropped or repeated.

## Against the targets

These ratios have every change between the two commits, not only the build's. Waits are in ms. **All ten miss.**

| | `ef32bf44` | Tuned | Ratio of medians | Target |
|---|---|---|---|---|
| `farm-mix`: get p99 | 4.38, 3.85, 4.25 | 3.71, 3.63, 3.97 | 0.87 | 0.7 |
| `farm-peak`: get p99 | 5.34, 5.02, 6.17 | 4.58, 4.89, 4.77 | 0.89 | 0.7 |
| `farm-mix`: put p99 | 6.82, 6.33, 6.56 | 4.93, 4.96, 5.09 | 0.76 | 0.5 |
| `farm-peak`: put p99 | 7.97, 7.17, 7.93 | 6.14, 6.27, 5.70 | 0.77 | 0.5 |
| `farm-peak` on the disk: put p99 | 13.44, 13.18, 14.34 | 9.92, 115, 9.34 | 0.74 | 0.6 |
| `farm-mix` on ten cores: get p99 | 4.05, 4.06, 3.82 | 3.44, 6.05, 3.09 | 0.85 | 0.55 |
| `farm-mix` on ten cores: put p99 | 6.40, 6.14, 6.21 | 4.64, 7.81, 4.05 | 0.75 | 0.45 |
| `lone-get`: median | 0.72, 0.68, 0.66 | 0.52, 0.63, 0.57 | 0.84 | 0.6 |
| `lone-put` on the disk: median | 3.12, 2.94, 2.59 | 1.93, 3.28, 1.67 | 0.66 | 0.55 |
| `thumbs`: CPU for an operation, us | 544, 536, 551 | 421, 463, 431 | 0.79 | 0.5 |

The ranges overlap for the get in `farm-mix`, and, through the second run, on the disk and on ten cores.

Bulk is no worse, though `bulk-put` varies too much to show a gain. Memory was not measured.

| | `ef32bf44` | Tuned | Ratio of medians |
|---|---|---|---|
| `bulk-get`: MB/s | 3406, 3508, 3345 | 3578, 3554, 3758 | 1.05 |
| `bulk-get`: CPU seconds a GB | 4.34, 4.26, 4.30 | 4.08, 4.12, 3.94 | 0.95 |
| `bulk-put`: MB/s | 1399, 2215, 2499 | 1821, 2357, 2478 | 1.06 |
| `bulk-put`: CPU seconds a GB | 9.97, 7.06, 6.46 | 7.90, 6.76, 6.38 | 0.96 |
| `farm-mix`: get median | 1.54, 1.47, 1.53 | 1.35, 1.24, 1.42 | 0.88 |
| `farm-mix`: put median | 3.21, 3.09, 3.21 | 2.37, 2.22, 2.48 | 0.74 |
| `farm-peak`: get median | 1.58, 1.42, 1.61 | 1.18, 1.30, 1.25 | 0.79 |
| `farm-peak`: put median | 3.33, 3.10, 3.42 | 2.14, 2.37, 2.29 | 0.69 |
| `farm-peak` on the disk: get p99 | 4.77, 4.80, 5.66 | 4.09, 49.66, 3.94 | 0.85 |
| `thumbs`: gets a second | 27795, 28292, 26363 | 35732, 31966, 34256 | 1.23 |
| `thumbs`: puts a second | 13474, 13698, 13056 | 16994, 15432, 16915 | 1.26 |

## The gain of PGO and LTO alone

Each of the new commit's runs ended with three workloads on its own `make build`. PGO and LTO were not measured apart.

| At `ed895e3a` | `make build` | `make tuned` | Ratio in the first run | Ratio of medians |
|---|---|---|---|---|
| `farm-peak`: get p99 | 5.05, 13.70, 7.07 | 4.58, 4.89, 4.77 | **0.91** | 0.67 |
| `farm-peak`: put p99 | 6.27, 17.54, 8.57 | 6.14, 6.27, 5.70 | **0.98** | 0.72 |
| `lone-get`: median | 0.69, 0.95, 0.80 | 0.52, 0.63, 0.57 | **0.75** | 0.71 |
| `thumbs`: CPU for an operation, us | 535, 669, 621 | 421, 463, 431 | **0.79** | 0.69 |
| `thumbs`: gets a second | 29115, 18074, 18130 | 35732, 31966, 34256 | **1.23** | 1.89 |

**The medians probably flatter the tuned build,** since the plain build did far worse in the two runs with a busy host.
We go by the quiet first run, though it is a single pair: a fifth less CPU, a quarter off a lone get, and little off the tails.

In that run the plain build was level with `ef32bf44` in `thumbs` (535 us against 544) and `lone-get` (0.69 ms against
0.68). So those two gains are the compiler's. The put's p99 in `farm-peak` is the reverse: the plain build already had
0.79 of the old one, so that gain is the source's.

[The executor's entry](one-thread-for-a-message.md) has where the remaining time goes, against the floor.
[The kernel's priorities](kernel-priorities.md) have their own figures.

**Topic:** Speed. PGO with full LTO cuts CPU and medians, but hardly the p99 beside bulk.
