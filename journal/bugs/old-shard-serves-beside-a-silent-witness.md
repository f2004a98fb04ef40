# An old shard serves while one witness is as old, and the other is silent

**Status:** open, with a proof that no fix keeps the other promises. No attempt was made in code.

**Found by** a review of the documents' exceptions.

**How it shows.** While one of three storage nodes is down, a name is overwritten. All is stopped. The only shard and a second node are put on copies from before that,
the third stays down, and the first returns. The name reads as it did before.

**What has been mended.** [A flipped bit](flipped-note-hides-a-lost-write.md) no longer counts as an old disk, and [other shards](old-shard-passes-beside-a-sound-root.md) notice the loss.

**Why the rest stays.** Take a run in which the power fails at the instant of the copies, and the third node does not come back. Every node that runs has the same disk in both
runs, and hears the same. In that run one node is down and nothing is lost, so reads must succeed (P1.f). So they do in the other.

| Way out | What it breaks |
|---|---|
| Confirm a write only in three domains. | A write is accepted while a node is down (P1.c). |
| A cold leader waits for every witness. | P1.f, in the run above. |

When the silent node returns, the shard stops, unless all that it lacks is in that note's tail. A power cut leaves such a tail of a write that never committed, on a node that may
return late. To stop then would make an ordinary power cut need an operator, and to replay it would change what reads have already seen. So the status warns of `writes_in_doubt`.

**Test.** [Its script](../../testing/known-bugs/guarantees/old-shard-serves-beside-an-old-and-a-silent-witness.py) is expected to fail. It does not cover the late tail.

**Topic:** In the catalog.
