# A mirror's place holds up public reads while nothing can be confirmed

**Status:** open.

**Found by** an independent test of the fixes in the catalog.

**How it showed.** Two of a destination's three storage nodes were paused beside a running mirror. Public reads of its bucket hung, and signed ones worked.

**Cause.** A mirror saves its place in the bucket's settings every two seconds, and [no client reads a row that is unconfirmed](version-that-was-read-vanishes.md).

**What could mend it.** Neither way has been built. Places could have rows of their own, which backups and salvages must then carry. Or such a save could be readable
before it is confirmed, but so would the settings' revision, which a rollback could then issue twice. With over half of the storage nodes silent,
[all reads stop after 90 s](island-with-the-root-serves-reads.md) anyway.

**Test.** [Its script](../../testing/known-bugs/guarantees/mirrors-place-holds-up-public-reads.py) is expected to fail.

**Topic:** In the catalog.
