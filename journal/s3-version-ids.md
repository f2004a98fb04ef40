# S3's versions are the cluster's own, and only a signed request may name one

An S3 version id is the number that a version was first given, or `null` if it was written with
versioning off. The front keeps no record of its own. What S3 has and the shard's rules do not, it refuses.

**Status:** in force.

## The problem

S3 promises more about an id than a native version number does. It survives tagging, and the removal of
a delete marker brings the old id back. A native number must rise at each of those commits, or
`--if-version` would miss a change. So a version has both, and every request accepts either. Users of the
command line, Python and Go see only one number.

## Decisions

| Question | Choice | The other way |
|---|---|---|
| Who may give `versionId`? | Only a signed request | The front lets strangers and URLs for a prefix in by operation. A public bucket would have served withdrawn versions, whose ids are small numbers, and ffmpeg's URL with `DELETE` could have removed them for good. |
| A second `null`, after a suspension | The older one stays, under its number | S3 drops it. That would be a removal by a token that may only write. |
| The marker for the next page | Always a number | Clients delete each page before they ask for the next, and a `null` that is gone has no place. |
| `x-amz-delete-marker` on a 404 | One more read, only in buckets with versioning | Putting it in every native `NotFound` would cost every miss a read. |
| A retention that comes with a write | A second commit, and `500` if that fails | One commit needs a field in each of three kinds of write. Until the answer, the version has only the bucket's default. |
| One idempotency key for a multi-delete | A key derived for each version | A key has one result for each name, so the second version would get `KeyReused`. |
| Years | 365.2425 days | With 365, a rule given in years would be read back in days, which tools report as drift. |

`GOVERNANCE` and legal holds are refused. Each is a lock that somebody may lift, and the rules have none.

Ceph's s3-tests were read for their edge cases, and not run.

## What was slow

Timing each interface on one name with 50,000 versions, a live playlist's day, found two faults. These
are single runs of a debug build on six busy cores, and each row is one change.

| | Before | After |
|---|---|---|
| `ListObjectVersions` looked for `null` again on each page | 15.4 s | 9.4 s |
| An undo of one name listed its whole history (Python) | 139 ms | 8 ms |
| The same in Go | 150 ms | 8 ms |

In the second run the native lists, which had not changed, took up to 2.6 times as long as in the first.
The first row's gain is therefore only rough. [The present figures](../docs/benchmarks/undo.md) are of a release build.

The widest gap is elsewhere, and remains. A command takes 48 ms for a call that takes a library 1 ms. By
`strace` and `perf`, 38 ms of that is AWS-LC collecting CPU jitter to seed its random numbers.

## A wrong guess

The front first turned a copy onto itself into a `Set`. A key's result could then be of either kind of
request, which needed a fallback. The gateway does it now, for every client.

**Topic:** Clients and the S3 front. A public bucket would otherwise serve what had been withdrawn.
