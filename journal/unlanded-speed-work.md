# Speed work that is kept as a patch

A batch of work on `195dfb0a` was refused, because [a test failed by chance](bugs/paused-witness-shuts-new-callers-out.md). Its speed work stays out of the
product while bugs that lose data are open. [The patch](patches/unlanded-speed-work.patch) has all of its code, and applies to `195dfb0a`.

**Status:** not applied. Some of its bug fixes have been taken singly, and have their own entries. The share of
the cores for live flushes is now in the product. So are its records for HTTPS.

| What it has | Record |
|---|---|
| Our own TLS records for HTTPS | [https-records](https-records.md) |
| Followers that dial the witnesses before they lead | [standby-connections](standby-connections.md) |
| Fewer hand-offs in a storage node's commit | [hand-offs-in-a-commit](hand-offs-in-a-commit.md) |
| Cheaper flushes of live uploads | [what-a-flush-costs](what-a-flush-costs.md) |
| Benchmarks on many machines | [the-whole-farm](the-whole-farm.md), [own-cores-and-disks](own-cores-and-disks.md) |
| More scenes for the audit's rig, which no second reader has checked | [targets-and-results](targets-and-results.md) |

The figures in those records are of builds with the patch, and their commits are not in this history.

**Topic:** Speed. Correctness comes first.
