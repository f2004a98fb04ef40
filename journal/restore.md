# What a restore must not do

A backup holds the catalog's live records, and is not an image of its files. A restore writes those records anew, with versions and epochs above any
that were ever issued. It also stops the deletion of chunks that no record names, until an operator lifts that hold.

This was settled by argument and by tests, while the catalog was etcd. [A restore now also keeps each object's age](catalog-review.md).

## The problem

Putting back an image of etcd is easy, and wrong three times over. The cluster went on after the image, so its next versions have been issued before,
and a client's "if version is 7" would match other bytes. Storage nodes have heard of later epochs of their placement groups, and would refuse writes
under the old ones. And the keeper's sweep, which deletes chunks that no record names, would take every later upload for garbage.

## The choice

So a backup is the live records, and a restore rewrites them. Adding a constant to each counter fails the second time that one backup is restored; the
time in microseconds does not, and stays below 2^53 for JSON's sake. This is one place where a clock does decide safety. The restored catalog refuses
all idempotency keys and uploads from before the present. That stops old retries, but it also shows that no earlier upload can commit, and so would
let the sweep act *at once*. Hence the hold on collection, which only an operator lifts. Groups that had moved since the backup needed no code: their
new nodes look like former members, whose chunks repair copies before it deletes them.
