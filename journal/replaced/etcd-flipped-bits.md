# An etcd member checked its index and its pages for flipped bits

Two kinds of flipped bit got past [the checksums on a member's rows](etcd-row-checksums.md): one in
a row's revision, and one in the length of a database page. The member therefore compared each row
with its index, and walked the database's pages before it opened them.

**Status:** decided in the first version. **Replaced** by [the catalog on Raft and
RocksDB](../catalog-on-raft.md). The etcd member no longer exists.

## The problem

A member already checksummed each row, kept their sum, and *refilled* itself, by copying another
member's database, when either was wrong. We went looking for what that misses: can one bit on a
disk still give a wrong answer, or keep a member from healing?

**A damaged value cannot.** Its checksum is verified wherever etcd reads it, comparisons included,
and the member stops before it has judged anything. The caller's own CRC, whose failure is only
logged, can then be reached only by a bit that flips in memory. Nothing heals that.

**A damaged revision could.** etcd numbers every change with a *revision*, and files its rows by
that number. One bit turns a row's into the next row's, and etcd then finds the wrong row, with a
good checksum. If both are values of one key, as they often are for a popular name, the read is
stale, and comparisons are judged wrongly until the next *scrub*, the member's periodic reading of
all its rows. `TestP4f_AFlippedBitInARevisionBringsBackNoOlderValue` got the older value at its
first run. Each row that is read from the file is now compared with the index's key and revision.
That is a second walk of the index, which [most reads no longer make at
all](etcd-batch-protocol.md#second-round).

**A damaged page header could keep it down.** bbolt, which is etcd's database, believes a page's
count of further pages, and notes each in a map as it opens the file. With bit 30 flipped the member
passed 1 GiB within 19 s, where the test stops it, on its way to some tens of GiB. A member that the
kernel kills leaves no record of a crash, by which it would know its files for damaged, so it would
have done that at every start.

| Option | Verdict |
|---|---|
| A memory limit while loading | A full shard rightly takes 5 GiB, and Go cannot recover from a failed allocation. |
| Blame any death during the load on the files | An operator's kill would then throw a good disk away. |
| **Walk the pages first** (`pages.go`) | Knows bbolt's format, which has not changed in years. One more read of the file. |

The scrub makes the same walk, under an open read transaction. Otherwise a leader with such a page
would send it to each member that it refilled.
