# Nothing checked a running member's log

**How it showed.** A bit was flipped in each member's log in turn, with a healthy status in between.
After a crash all three were damaged.

**Cause.** The scrub read only the store's rows, and those through two caches.

**Fix.** It now drops each file from the kernel's cache and reads it: the log's files and the
manifest by their own checksums, and each table against its sum at the first pass. The log has a
pass of its own, so that it does not wait for a large store. A member that is alone [begins a new
log](removed-log-file-stays-healthy.md).

At first a table was not summed until the scrub reached it, and a manifest could be cut short
unnoticed (the cases `flipped_footer` and `short_manifest`). A table is now summed within half a
second of being written, which costs one more read of it from the kernel's cache, and after a start
all are, at up to 32 MB or a table in each half second. Damage to its index before that is found by
the next start.

That first sum in turn failed each start of a member with an unreadable sector, so that it was never
refilled, as `p4_f_a_member_with_an_unreadable_sector_is_refilled` showed. It now leaves such a
sector to the scrub.

**Test.** The `flipped` cases of `p1_h_a_running_member_notices_what_its_next_start_would`, which
without the fix printed "gave up waiting until it notices". The script passes.

**Attempt to break it.** The script passed on the release program, but a flipped bit in a new
table's footer went unnoticed until the next start, because the table's first sum came after it. New
tables are now summed at once, and that flip is found unless it comes within the first half second.
That is left as it is. The first sum is of the kernel's cache, and the scrub reads the disk, so
whatever the disk does to a new table is found, however soon. Only another program that writes into
the file in that half second escapes, or a fault of the disk between a start and a table's first sum.
Both are damage that nothing has read, to one member, whose next start finds it. RocksDB can sum a
table as it writes it, but its Rust binding does not offer that.
No member called sound files damaged while 36 files of log were written and recycled.

**Cost.** The scrub may take 2% of a core in place of 1%, and reads each table twice. We depend on
two file formats, which the tests would show to have changed.

**Topic:** In the catalog.
