# A deleted name returned at a mirror's destination

**Status:** fixed.

**How it showed.** An independent test of admitted limits paused a mirror in a put for longer than the source's feed keeps
changes. The source deleted the name, a second mirror compared the buckets, and the first then wrote it.

**Cause.** A mirror fences only the names that it looks at, and a comparison sees none that both ends lack.

**Fix.** Each range adds a counter of the bucket's to every absent name's number, and a comparison has that raised before it
lists. It is the counter that already fences expiry. To check the source again before a put's end mark was considered, but a put
can as well be held in a paused gateway.

**Cost.** One commit in each range for each comparison, and two fields in the protocol. A change of expiry rules makes the puts of
new names that are under way begin again.

**Test.** `a_late_copy_does_not_bring_back_a_name_that_a_comparison_has_found_at_neither_end`.

**Topic:** In the clients and commands.
