# A shard that has gone back in time can go unnoticed

**Status:** open. No fix has been tried.

**How it showed.** The keepers were down while a shard's members were copied and 20 objects were
saved. All three were put back on those copies. Ten objects were gone, and the status was healthy.
This is X25 of the list of promises, against promise 100.

**Cause.** Only the keeper raises a shard's watermark, so writes that are made while no keeper runs
leave no trace outside the shard. The documents allow for a second or two, but the gap lasts as long
as the keepers are away.

**Fix.** None yet. The writes cannot be saved, since every disk that had them is gone. The fix that
is left to try is for gateways, which saw those commits, to remember how far each shard had got, and
tell the keeper.

**Test.** `testing/known-bugs/promises/old-shard-goes-unnoticed.py`, which is expected to fail.
