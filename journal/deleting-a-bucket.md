# Any writer finishes the delete of a bucket

A bucket's names are spread over all the ranges of the catalog, and no commit spans two shards. So a
delete first *closes* the bucket to writes in each range, then looks for objects, and then either
removes the bucket or opens it again. A writer that finds its bucket closed finishes those steps
itself.

**Status:** decided in the first version, and still in force. Later entries added that a bucket
which is made again [keeps its id](bucket-ids.md) and [gets a new
generation](bucket-generations.md).

## Why

No lock and no timeout is involved, so a gateway that dies in the middle of a delete blocks nobody.

The records that closed a deleted bucket stay in the ranges. A gateway whose cache still has the
bucket meets one at its next commit, and so learns of the delete in a round trip that it was making
anyway.

**Topic:** Operations on objects and buckets. It then needs no lock and no timeout.
