# The mutants of the proof, on `82ad3e2c` and after the leap

Of the 40 mutants that had not run since `195dfb0a`, the 17 of the proof's simulator ran on `82ad3e2c`, with 1,000 or 3,000 seeds each, and 16 were noticed.
The 23 that need a whole cluster did not run, for want of cores.

`notes-without-commit` survived. A deposed leader that woke and asked again met its successor's later mark, and stopped before it could send a note. It does harm only
while the successor has written nothing, and the client never rested. In half of those scenes it now only reads.

| Mutant | Seeds | Failed |
|---|---|---|
| `notes-without-commit` | 1,000 | 20 |
| `deposed-leader-replaces` | 1,000 | 7 |
| `no-leap` | 1,000 | 196 |
| `leap-without-notes` | 1,000 | 113 |
| `era-not-reserved` | 1,000 | 12 |
| `leapt-entries-stay` | 1,000 | 6 |
| `majority-secures` | 1,000 | 1 |
| `leap-keeps-proof` | 400 | 9 |
| `twin-is-a-witness` | 300 | 4 |
| `empty-disk-shuns-its-twin` | 300 | 32 |

They ran as each scene was added, so not on one commit. `majority-secures` is caught so rarely that a change of the simulator may hide it.

`leap-keeps-proof` needed a scene of its own, and survived the first. There the third member had led, and so knew its write to be committed. It was refilled, and
its rejoining deposed the warm leader before that could open. The third must be a follower.

`empty-disk-shuns-its-twin` is a bug that was found by hand: a shard that grew to two, two and one never filled its new members. The simulator then had one pair, and no empty disk beside it.

**Topic:** Testing and measuring.
