# A restore writes the catalog's records anew, and holds back collection

A backup holds the catalog's live records, and is not an image of its files. A restore writes those
records anew, with versions and epochs above any that were ever issued. It also stops the deletion
of chunks that no record names, until an operator lifts that hold.

**Status:** decided in the first version, and still in force. It was settled by argument and by
tests, while the catalog was etcd. The second version added the last section. The leap is now
the number of [a new generation](recovery.md), and no longer the clock's.

## The problem

Putting back an image of etcd is easy, and wrong in three ways. The cluster went on after the image,
so its next versions have been issued before, and a client's "if version is 7" would match other
bytes. Storage nodes have heard of later *epochs* of their placement groups, which number a group's
memberships, and would refuse writes under the old ones. And the keeper's sweep, which deletes
chunks that no record names, would take every later upload for garbage.

## The choice

So a backup is the live records, and a restore rewrites them.

**Versions and epochs start from the time of the restore, in microseconds.** Adding a constant to
each counter would fail the second time that one backup is restored. The time does not, and it stays
below 2^53, so JSON can carry it. This is one place where a wall clock does decide safety: the clock
of the machine that restores must be right.

**Collection is held back.** The restored catalog refuses all idempotency keys and uploads from
before the present, which stops old retries. But that also proves to the keeper that no earlier
upload can commit, and so would let it delete the chunks of every upload since the backup *at once*.
Hence the hold, which only an operator lifts.

Placement groups that had moved since the backup needed no code. Their new nodes look like former
members, whose chunks repair copies before it deletes them.

## Objects keep their ages

At first every object's age started again at a restore. That is safe, but it kept objects under a
month's expiry rule for up to another month. A backup now has each object's age, and a restored
range's [clock](logical-clock.md) starts late enough to hold them all. The time between the backup
and the restore is not counted, since only a wall clock could tell it.

**Topic:** The catalog. An image of its files would repeat versions, and have later uploads deleted.
