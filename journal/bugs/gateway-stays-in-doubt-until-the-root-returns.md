# A gateway stayed in doubt until the root returned

**Found by** an independent reading of [the fix for outages of the root](sound-shards-stop-without-the-root.md).

**How it showed.** The root shard was down, and a storage node was silent for 90 s too. When that node came back, the other shards' names were still not served.

**Cause.** Once a gateway may have missed a revocation, it held its streams until it had read the map. All the other nodes together renewed its lease, but did not end that wait.

**Fix.** The doubt ends when that lease is renewed, in either way.

**Cost.** None.

**Test.** `o_79_other_shards_serve_again_as_soon_as_they_are_back`.

**Topic:** In gateways and the S3 front.
