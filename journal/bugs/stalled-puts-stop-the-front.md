# Puts that stalled inside a block stopped every other request

**How it showed.** Beside 2,000 puts that had sent 1,000 bytes each, a front with 32 MiB failed a
small put and a get after 30 s. A Rust or Python client with as many stalled writers would do the
same.

**Cause.** An upload kept its part-filled block in a page. No checkpoint covers such a block, so
nothing could free the page, and those pages filled the budget.

**Fix.** The bytes that fall short of a block are kept on the heap between reads, so an upload that
waits for its source holds only pages that a checkpoint can free. Freeing the page after some idle
time would have left it to a source that drips.

**Test.** `test_p5_puts_that_stall_inside_a_block_keep_no_page`, in
`testing/interop/test_memory.py`. Without the fix: `ServiceUnavailable ... timed out: waiting for
memory`. The script that first showed it, `stalled-puts-stop-the-front.py`, now exits with 0.

**Attempt to break it.** A front of 32 MiB had up to 2,200 puts stalled after 17,000, 40,000 or
270,000 bytes, or inside a body of unknown length. Beside each kind, a put and a get of 500 KB took
under a second. Bodies that end on and around a block's edge came back right. The script is right on
the release program.

**Cost.** A read that ends inside a block copies that part twice more, and that includes the last
block of every put. An upload has up to 16 KiB outside the budget, which is within what a stalled
client of the front may cost.

**Topic:** In gateways and the S3 front.
