# A copy can fail while one gateway is cut off from one shard

**Status:** open.

**How it showed.** In seed 30401 of [the audit](../docs/testing/audit.md#the-list-of-promises), one
gateway of three was cut off from a shard that is not the root, and a `cp` within the cluster ended as
unknown after 15 s, with a timeout of 10 s. With no other load, 6 and then 4 of 80 copies failed, and none
of 80 puts. This is against promises 85 and 86.

**Cause.** Not found yet. Puts that met that gateway took 8 s and succeeded. The copies that failed
took 16 s, so their second attempt seems to have gone to it again.

**Fix.** None has been tried yet.

**Test.** `testing/known-bugs/promises/copy-stays-with-a-gateway-that-lacks-a-shard.py`.
