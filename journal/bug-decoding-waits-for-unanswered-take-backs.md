# A download that must be decoded waits for credit that is never given back

**Status:** open. It is what is left of [a wider bug](bug-unanswered-take-backs-starve-their-own-tenant.md).

**How it showed.** In that bug's scene, with two storage nodes of seven dead, a download of a coded object
got no byte in 15 s. That breaks P5.g and P5.i.

**Cause.** The connection has one page that no other can take, but decoding a row needs six or more at once.

**Fix.** None has been tried. To set so many aside for each connection would add more than half to its
charge. A gateway could set aside pages for decoding alone, since those come back whatever a client does,
but for the one that holds the result.

**Test.** `testing/known-bugs/transport/decoding-waits-for-unanswered-take-backs.py`, which is expected
to fail.
