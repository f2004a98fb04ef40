# `keelhaul serve` silently lost the end of its log

**How it showed.** After a power cut and one flipped bit, 401 of 500 saved objects were not found,
and the status was healthy.

**Cause.** Damage in the last file looked like a torn write. Only the `tally` told them apart, and
it was never synced.

**Fix.** Each write is synced before the next begins, so only the last can be torn. Before the
engine may cut a file, the tail is searched for a later write that is whole. If there is one, the
log is damaged, and is left as it is. That leaves the very last write in doubt, so a member that is
alone, or one of five, also syncs its `tally` before it answers. To a shard of three such a disk is
one old copy, which it survives.

The first version of this fix made a new bug. A tenant's metadata, left in the tail of a recycled
file, could pass for a later write, and every member then called its log damaged. Each write now
carries a secret of its log (`p1_a_what_a_tenant_stores_never_passes_for_a_later_write`).

**Test.** `p1_a_damage_ahead_of_a_whole_write_is_not_taken_for_a_torn_write`, which without the fix
printed "it serves without the end of its log". The script says "the server kept the objects, or
refused to serve without them".

**Attempt to break it.** The script passed on the release program, but the fix had caused a worse
bug. 28 bytes of any tenant's metadata passed for a later write in the stale end of a recycled file,
and a restart then made all three members set their sound files aside. A write must now carry the
log's secret, and that attack no longer works. With a bit flipped at three places in the very last
write, or that write cut off, the server refused to start.

**Cost.** Two syncs in place of one for each write to the log, in `keelhaul serve` and in shards of
five.

**Topic:** In the catalog.
