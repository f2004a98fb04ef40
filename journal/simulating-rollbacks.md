# Rollbacks are simulated twice, with an oracle of their own

A history of a whole cluster ends with up to three disasters of the catalog, under a load in which each
name is written once. A second, small simulation runs one shard against its witnesses. We chose this over
mixing rollbacks into the rounds that the checker judges, and over teaching the shard's simulator to lose
committed entries.

**Status:** in force. [The manual](../docs/testing/simulator.md#rollbacks) says what is drawn.

## The options

| Option | What decided |
|---|---|
| Rollbacks among the ordinary faults, judged by the checker | A rollback may undo a write that was read and never confirmed, and a recovery renews every version. Both look like violations to it. To excuse them would have loosened it for all other faults. |
| Names that are written once, after the checker has judged | Taken. A confirmed write is then a fact with no order to reason about, and an excuse is a span of time. |
| Witnesses in the shard's simulator | Its oracles all rest on a committed entry never being lost. |
| Only the whole cluster | A deposed leader's late note needs the gateway, four members and the storage nodes each cut off in another way, or the gateway's retry mends the loss unseen. Memory cannot be restored there at all. |
| A small simulation beside it | Taken: 6,000 histories take 550 s of one core. It copies a member's memory by telling a new member all that the old was told. |

Random crashes hardly ever fall between one write and the next, which is where tails matter. So both crash
at the instant of the first, second or third confirmation after the copy. And the storage nodes that are
silent afterwards are often exactly those that were heard before.

## What it found

- [A keeper made an empty cluster in the middle of a recovery](bugs/keeper-founds-a-cluster-in-a-new-generation.md).
- A member of five had applied writes that were never confirmed, and was down while the others opened
  without them. It returned past the opening entry, which alone had the log's checksum, and went on with
  another store than theirs. When it later led, it stopped the shard, and the salvage was made from it.
  One history in 60 showed it. Every entry now has the checksum. The small simulation had not noticed in
  10,000 histories: it looks only at the store of whoever answers, and that member stopped instead.
- A recovery waited for ever, and did not say why, if one member of three stayed out of reach.

## Wrong guesses

- "The latest disks always serve." Not if the copy has opened, since it has then left notes of its own.
- "A power cut never stops a shard." A node that left the list during a rollback can return, rounds later,
  with the mark of a write that was lost and never confirmed. One history in 6,000 did that. It is safe.
- "A bad link broke uploads." The simulator cuts `abandon_after` to seconds, and a keeper ended them.

## A delete with no storage node

The ending used to require that deletes succeed while the only storage node is down, and one seed in
seventy failed. That cannot be had. Take a copy of the shard, confirm a delete while no storage node can be
written to, restart the gateways, and put the copy back. Every disk and every process is then as it would
be had the delete never been sent, and in that case the shard must serve the object. So either the delete
waits for a disk outside its shard, or a rollback undoes it unnoticed. The check now requires that such a
delete ends as unknown, and that its resend removes the right version.

## The seeds that still fail

Of the 200 that `make sim` runs, 138 fails. Of about 1,000 new ones, from 270108000 and 270109000, five failed.
All fail the check that the cluster recovers, and none a check of answers.

| Seeds | What happens | Cause |
|---|---|---|
| 138, 270108195 | A delete times out. | The only storage node took 2 s for a sync, and the gateway [gave attempts up after 8 s](bugs/slow-commit-is-given-up-and-sent-again.md). That is fixed. 138 then had the same history up to its deletes, and the other did not. |
| 270108292, 270108455 | After a rollback, the status names lost objects. | All seven were puts that had never been confirmed. The copy rightly served without them, and took their chunks for orphans. It stopped when a silent node returned with a later note. The latest disks were put back, stopped too, and were salvaged. |
| 270108611 | After a rollback, the root waits for two storage nodes, and names `catalog open`. | One had lost its disk. The other was cut off 3 ms after it was added, and was listed with no note, as one domain may be. A cold leader cannot tell that from a second lost disk. |
| 270109217 | A delete ends as `KeyExpired`, in doubt. | The same, with a `retry_window` of 5 s. It too passes with the same history. |

Two changes made the first two kinds pass: two minutes for those deletes, and deleting every failed put after a
recovery. A second reader found both laxer than the checks that they replaced, so neither was kept.

In the second and third kinds the cluster was right, and its status said what to do. The simulated operator now
does that, but only after the very faults that explain it (`rollback/advice.rs`), and a lost object that was ever
confirmed fails the history. For the third we considered listing a node only once it has a note. But a dead node is
listed on purpose where fewer than three domains would remain, and no change of that list could then end.

That check is known to fail one more kind of history, which seed 1 gave at `836403e1`. A put was in flight at the
crash, and the copy confirmed its retry. The latest disks were then salvaged, with a record whose bytes were gone.

Two later histories were of the same kinds. A shard that was added beside a silent node listed it with no note, and
another node then lost its disk. And a put lost its gateway in the crash, and was confirmed by the old copy, with new
chunks. The operator then replaced that copy with the latest disks, which had the first attempt's record, and the
recovery said that it lost confirmed writes. The operator now follows the status in those two cases as well.

The second of those was [a bug](bugs/confirmed-retry-loses-its-bytes.md), which the simulated operator no longer avoids.

A third kind was the simulator's own. It gave a shard's first creation no mark, so its notes passed for those of
its successor, which stopped.

Of the small simulation's sixteen mutants, it notices thirteen in 700 histories. The ten mutants of the cluster's
simulation that are for notes and recovery have not been run.

**Topic:** Testing and measuring. The checker cannot judge a catalog that may lose unconfirmed writes.
