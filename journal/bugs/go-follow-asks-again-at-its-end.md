# Go's paused follow asked again for an object of which it had all

**Found by** an independent test of the libraries and the command, as a lead.

**How it showed.** By reading: a follow of an empty object rests, memory runs short, the object is replaced, and the next read gets `ErrVersionGone`. The test showed the needless request, and did not wait for a collection.

**Cause.** Go drops a resting stream even if it holds only the answer. A [stand-in](paused-follow-loses-its-version.md) keeps a version by not taking its bytes, and here there are none. Rust drops only a stream that has unread blocks.

**Fix.** A follower with no stream ends by itself if it has had all of an object that is known to be saved. It still compares the checksum.

**Cost.** None.

**Test.** `TestP4dAPausedFollowThatHasHadAllOfItsObjectAsksForNothingMore`.

**Topic:** In the clients and commands.
