# Traps for the mutants of the archive and of rollbacks

Five such mutants [went unnoticed](seeds-and-mutants-of-0.2.0.md#not-noticed). Each needs several other safeguards to be gone, which a drawn rollback seldom arranges.
So `--only-traps` has one scene for each, of a few seconds. With every safeguard in place, seeds 0 to 69 passed.

| Mutant | The scene | Seeds that noticed it |
|---|---|---|
| `lost-disk-calls-for-no-snapshot` | Each storage node goes back in turn, and then every member loses its disk. | 2 of 2 |
| `marks-not-shown` | Every disk goes back, and the gateways run on. | 2 of 2 |
| `worst-copy-salvaged` | A member lags, and every storage disk is lost. | 2 of 2 |
| `oldest-guard-salvaged` | A shard is back from before a move, and every storage disk is lost. | 1 of 2 |
| `unconfirmed-bucket-used` | No witness hears the root, which then forgets. | 0 of 10 |

By reading, the last is covered twice: the root's leader also withholds an unconfirmed row from a gateway.

**Topic:** Testing and measuring.
