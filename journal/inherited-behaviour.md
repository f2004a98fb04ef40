# What we inherit from fsspec, `object_store`, the Go CDK and `s3s` was listed and tried

Several bugs were in code that we did not write: a library's default method on top of our adapter, or
a header that `s3s` parses and nobody reads. So we listed all such methods and fields, asked which
[promise](../docs/spec/guarantees.md) each could break, and tried those that could against a real
cluster. Do so again when one of these libraries is upgraded.

**Status:** done at `0924388`, with fsspec 2026.9.0, `object_store` 0.14.3, the CDK 0.51.0 and `s3s`
0.14.1. The tables say what was found then, beyond the bugs that were known already. Most of it has
been mended since, and tried again. What is still open is among [the known
issues](../README.md#known-issues). [`BufReader`](bugs/object-store-buffered-reader-mixes-two-versions.md) and [the CDK's
`Open`](bugs/go-cdk-open-takes-an-error-for-an-absence.md) were reproduced later, and the second is mended.

*Heeded* below stands for the rule that a condition, key, checksum or rule is honoured or refused.

## fsspec

| Methods | Could break | Found |
|---|---|---|
| `open` in text or with a codec, `write_text`, `open_files`, `transaction` | P2 | A transaction saved a file that was never closed, as empty or as half |
| `touch` | P1 | With `truncate=False`, it emptied a put that raced it |
| `pipe`, `write_bytes`, `put`, `upload`, `copy`, `cp`, `move`, `rename`, `delete` | Heeded, P3 | `mv` and `rm` dropped conditions and keys, `cp` dropped `mode="create"`, and `mode="append"` replaced. Two sources with one name, and local folders behind links, were passed over in silence |
| `cat`, `cat_ranges`, `get`, `download`, `read_bytes`, `stat` | P4 | `cat_ranges` mixed versions in 35 calls of 200. `get_file`, `info` and `cp` dropped `version` |
| `walk`, `glob`, `du`, `disk_usage`, `expand_path`, `exists`, `lexists` | P4.a | `walk` gave an empty folder in an outage |
| `get_mapper` | P4.a, unknown outcomes | `clear` hid an outage, and `del` called it a `KeyError` |
| `simplecache::` and the other caches | P2, P4 | It saves half a file after an exception. We are handed only a finished local file |
| `head`, `tail`, `read_text`, `read_block`, `size`, `sizes`, `checksum`, `ukey`, `tree`, `listdir`, `makedir`, `mkdirs` | Nothing: each uses one pinned file, or passes errors on | Read only |
| `created`, `sign`, `open_async`, `fsid`; the methods for paths, JSON and the cache of listings | Nothing: they refuse, or send no request | Read only |

## `object_store` and the Go CDK

These were read, and not run.

| Methods | Could break | Found |
|---|---|---|
| `put`, `put_multipart`, `get`, `get_range`, `head`, `delete`, `copy`, `copy_if_not_exists` | Nothing: each is one call of ours | |
| `rename`, `rename_if_not_exists` | Unknown outcomes | A failed delete looked definite, though the copy had been made |
| `WriteMultipart`, `BufWriter` | P2, unknown outcomes | After a completion in doubt, the error of the abort took its place |
| `get_ranges`, `BufReader` | P4 | `BufReader` makes a plain get for each buffer, so no store can pin its version. Use `get_opts` with `if_match` |
| The CDK's `Upload`, `WriteAll`, `Writer.ReadFrom` | P2 | Nothing new. With `ContentMD5`, the CDK itself cancels a body that differs |
| `Reader.Seek`, `WriteTo`, `ReadAll`, `Download` | P4 | Nothing new |
| `Exists`, `IsAccessible`, `List`, `ListPage`, `All`, `Sub`, `PrefixedBucket` | P4.a | Nothing: errors are passed on |
| `Open`, of `io/fs` | P4.a | It drops the error of its `Exists`, so if the list that follows succeeds, an object is said not to exist |

## Writes to the S3 front

| Fields | Could break | Found |
|---|---|---|
| `If-*`, `x-amz-if-match-*`, `x-amz-copy-source-*`, `Range`, `Content-Range`, `x-amz-mp-object-size` | Heeded | Each was ignored by the operations that have no use for it, and most if empty. A weak ETag matched, and a size of `3,000` was 3 |
| `Content-MD5`, `x-amz-checksum-*`, `x-amz-content-sha256`, `x-amz-trailer`, `x-amz-decoded-content-length` | Heeded, P1 | Ignored on a copy and at the start of an upload, and some in a query |
| `Idempotency-Key` | P3 | Ignored as a form's field, and the second of two |
| `x-amz-acl`, a policy's JSON | Heeded, privacy | A `Condition` outside its statement was dropped, and the second of two `Effect`s won. `Public-Read` meant private |
| A form's fields | Heeded | Conditions in the request's headers, and some digests, were ignored. A bad `redirect` failed after the put |
| Lifecycle XML: `Rule`, `ID`, `Status`, `Prefix`, `Filter`, `Expiration`, `Days` | Heeded, P1 | A `Filter` outside its `Rule` was skipped, so the rule covered the bucket. Entities and comments hid stray text |
| A completion's `Part`, `PartNumber`, `ETag`, `Checksum*` | P2 | A misspelt `Part` was skipped, and a short object saved |
| A delete's `Object`, `Key`, `ETag`, `Size`, `LastModifiedTime`, `VersionId`, `Quiet` | Heeded | An `ETag` outside its `Object` was skipped |
| The XML of tags, CORS, ACLs and new buckets | Heeded | Unknown children of the root, or of a list, were skipped |
| Content headers, `x-amz-meta-*`, `x-amz-tagging`, the directives | Nothing: they are stored, or refused | Read only |
| Encryption, locks, grants, storage classes, owners, redirects, offsets | Nothing: they are refused | Read only |

**Topic:** Testing and measuring. Their defaults dropped conditions and skipped XML.
