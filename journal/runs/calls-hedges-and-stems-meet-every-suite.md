# Calls, hedges, stems and the pacer meet every suite

These landed within twenty minutes of each other, each after only its own tests. The suites then found four bugs in them, and some tests that fail by chance on busy cores.

| Failure | Cause | Mend |
|---|---|---|
| The gateway did not compile, though clippy passed | Three changes each added a field to a query, and a future outgrew the memory that it is charged for. Only a full build evaluates that assertion. | The fields are boxed. |
| Ten tests that count stored bytes | A hedged write leaves a chunk of no object. With three storage nodes it even went to the same disks. | It is hedged only if its own group cannot do without the late nodes. The tests' `Harness` also sets `hedge_writes_after` to an hour, so **they do not meet hedges.** |
| A token that was reinstated stayed refused | A gateway's patrol missed a revocation that came and went between two looks. | It undoes that too. |
| A parked watch was charged over 8 KiB | The shared reader of feeds | It is smaller again. |
| A write "needs the root only if a group has changed" | The test's look at the map began a poll, which could win. | It lets that poll end first. |
| A restored member served an old read | The test's stopped process kept one connection, which no snapshot can. | It waits for both directions to end. |
| A missing spare piece was not caught | About once in sixteen, no stripe reaches both paused nodes. | The scene is set again if a plain read shows that nothing was lost. A first mend went by the checker's own verdict, and was refused as laxer. |
| `chown -R` in the install guide | A running node deleted a file beneath it. | It names only the new nodes. |

Six more failed once each at a load average of 300 to 1,900 on 32 cores, and passed on a quiet machine. They were not traced: three of `audit::parts`, strangers at the S3 front,
the share of a small disk, and the repair of 70,000 last copies.

60 new seeds of the cluster and 40 of the model passed on `651b476b`.

Two changes to the keeper passed only a part of their tests in time, and are kept as [a patch](../patches/keeper-audit-row-and-salvage.patch). It keeps the audit's place in a row, and checks a salvage on every core.

**Topic:** Testing and measuring. Build the program before a change lands: clippy does not see every error.
