# The S3 front refuses a write that has a parameter which it does not know

The S3 front accepts a write only if it knows every parameter and condition in it, and refuses the
rest. A library that ignores what it does not know turns a narrow request into a wide one, such as
the delete of a part into that of the object. Reads still ignore unknown parameters, as S3 does.

**Status:** decided in the first version, and still in force.

## The problem

The fault suite sends well-formed requests to a cluster that is being broken. It had never sent odd
requests to a healthy one. One such request, a copy with its source in the query, emptied an object
and was answered 200. So we read `s3s`, the library that the front is built on, for everything that
it passes over, and tried each against a cluster. Every row below was reproduced, and now has a
test.

| Request | What happened |
|---|---|
| A signed put, with a second `SignedHeaders=` or a letter outside ASCII added to its `Authorization` | Our check read a different list of signed headers from the one that `s3s` had verified, or none. Whoever held the request could add `x-amz-copy-source`, and copy any object |
| `DELETE ?partNumber=1`, `PUT ?append=true`, a copy with `?partNumber=1` | The whole object was deleted or replaced |
| A put with `Content-Range`; a write with `If-Unmodified-Since`; a delete with `If-None-Match`; an empty `If-Match` | The whole object was deleted or replaced |
| A multi-delete of `a<![CDATA[&b]]>` | `a` was deleted |
| A form with `${filename}` in its key | Every upload had that one name |
| A checksum in a presigned URL, or `Content-MD5` in a form | It was not checked |
| A range with `If-Range`, after an overwrite | The client was sent the end of the new object, to join to the beginning of the old |

## List what is refused, or what is accepted?

The front had a list of parameters to refuse, and a rule that a parameter with no value names a
sub-resource, and so another operation. S3 itself ignores parameters that it does not know, so a
list of those to accept may refuse a client that S3 would serve. For writes we accept that: a
refusal is seen at once, and an overwrite may never be. Reads keep the old rule.

## A wrong guess

We expected the bugs to be in listings, ranges and `aws-chunked` bodies. There were none but a
carriage return that was not escaped: 900 random listings matched a model, and 12,000 requests with
random headers caused no panic. [Ceph's suite](bugs/headers-read-as-s3s-reads-them.md#cephs-s3-tests) was run after
these fixes, and found no more.

## The same search, elsewhere

We looked in the same way at the command line and at our adapter for Python's fsspec. These were
reproduced too, and have tests. The search also found [two gaps in the
checker](checker.md#two-gaps).

| Command | What happened |
|---|---|
| fsspec's `mv("kh://b/a", "b/a")`, or of a file to its own folder | The object was copied onto itself, and then deleted |
| fsspec's recursive `copy` to a bucket that does not exist | Nothing was copied, and nothing was raised |
| `keelhaul cp kh://b/x s3://c/x`; a `sync` to an empty path | They succeeded: into a folder called `s3:`, and over the working folder |
| `keelhaul cp -r kh://b/logs kh://b`, with `logs/logs/x` | `logs/x` was replaced, perhaps before it was read |

**Topic:** Clients and the S3 front. Ignoring one had turned the delete of a part into that of the object.
