# Large successions stopped all collection

**Status:** fixed. [The archive](../archive-of-the-log.md) has since replaced the successions.

**Found by** an independent check of the promises.

**How it showed.** One tenant set each of 200 names of 1,000 bytes 32 times, with chosen keys, and removed an old version. Another's deleted bytes were then never freed, and the status was healthy.

**Cause.** A page of [successions](recovery-leaves-neither-version.md) had 64 names, which fitted until each got up to 32 receipts that repeat its name. Storage nodes refused
a page of over 2 MiB, so the keeper's whole batch failed on every pass.

**Fix.** A page ends once it has 1 MiB.

**Cost.** None. The stored pages are as before.

**Test.** `long_names_with_many_receipts_are_collected_and_their_overwrites_found_again`.

**Topic:** In the catalog.
