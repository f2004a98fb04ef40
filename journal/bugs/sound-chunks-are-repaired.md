# The keeper repaired chunks whose seals were on their way

**Found** on 256 machines, where it repaired over 100 a second with no fault. That run's logs are gone. These causes give the same sign in the simulator.

**Causes.**

- Replicas were sealed together only while the pacer had held most of their links in the last half second. That sign flickers, and a pause clears it. Otherwise each was sealed as it caught up, seconds apart.
- Last blocks that carried their seal arrived as far apart.
- The keeper looks again after 250 ms, and a gateway keeps a late seal up for 2 s.
- A chunk that the node had by the time that it was asked counted as repaired.

**Fix.** Replicas are always sealed together, unless one is unwell or far slower than the rest. While storage is behind, last blocks go ahead of their seal. A node that is asked to fetch
a chunk waits up to 2 s if its writer has it open there, or has only just begun. It says how many it did not have to copy, in a field that an older keeper ignores.

**Tests.** The simulator's `--only-load`, which also requires that no byte is fetched, with the mutants `replicas-are-sealed-apart` and `repair-overtakes-a-seal`.

**Cost.** The repair of such a chunk begins up to 2 s later.

**Topic:** In the keeper and storage.
