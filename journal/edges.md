# Requests that pass for others

The S3 front accepts a write only if it knows every parameter and condition in it, and refuses the rest. A library that ignores what it does
not know turns a narrow request into a wide one, such as the delete of a part into that of the object. Reads still ignore unknown parameters,
as S3 does.

**The problem.** The fault suite sends well-formed requests to a cluster that is being broken. It had never sent odd requests to a healthy
one. One such request, a copy with its source in the query, emptied an object and was answered 200. So we read `s3s`, the library that the
front is built on, and Python's fsspec for everything that they pass over, and tried each against a cluster. Every row below was reproduced,
and now has a test.

| Request | What happened |
|---|---|
| A signed put, with a second `SignedHeaders=` or a letter outside ASCII added to its `Authorization` | Our check read another list than `s3s` had verified, or none. Its holder could add `x-amz-copy-source`, and copy any object |
| `DELETE ?partNumber=1`, `PUT ?append=true`, a copy with `?partNumber=1` | The whole object was deleted or replaced |
| A put with `Content-Range`; a write with `If-Unmodified-Since`; a delete with `If-None-Match`; an empty `If-Match` | The same |
| A multi-delete of `a<![CDATA[&b]]>` | `a` was deleted |
| A form with `${filename}` in its key | Every upload had that one name |
| A checksum in a presigned URL, or `Content-MD5` in a form | It was not checked |
| A range with `If-Range`, after an overwrite | The tail of the new object, to go after the head of the old |
| fsspec's `mv("kh://b/a", "b/a")`, or of a file to its own folder | The object was copied onto itself, and then deleted |
| fsspec's recursive `copy` to a bucket that does not exist | Nothing was copied, and nothing was raised |
| `keelhaul cp kh://b/x s3://c/x`; a `sync` to an empty path | They succeeded: into a folder called `s3:`, and over the working folder |
| `keelhaul cp -r kh://b/logs kh://b`, with `logs/logs/x` | `logs/x` was replaced, perhaps before it was read |

**A list of what is refused, or of what is taken?** The front had the first, and a rule that a parameter with no value is a sub-resource. S3
itself ignores parameters that it does not know, so a list of those that are taken may refuse a client that S3 would serve. For writes we
accept that: a refusal is seen at once, and an overwrite may never be. Reads keep the old rule.

**Wrong guesses.** We expected the bugs in listings, ranges and `aws-chunked`. There were none but a carriage return that was not escaped: 900
random listings matched a model, and 12,000 requests with random headers caused no panic. [Ceph's suite](../docs/guide/s3.md#how-it-is-tested)
was run after these fixes, and found no more.

**The checker** passed two kinds of bad history: a write reported as failed after one of its attempts had succeeded, and a put in doubt that
was then seen with the wrong size. The load generator checks sizes itself, but other recorders need not. Both are rules now.
