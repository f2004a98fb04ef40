# The gateway binds the key of a small write that comes through S3

Every put by an AWS SDK has a key, and so used to ask the catalog first for its bucket's generation: two commands in series. A gateway now
binds such a key from its cache of buckets, so a small put or a delete is one command.

**Status:** in force. O-74 has the rule.

## Why it is safe

The question exists so that an attempt which was sent before its caller heard "no such bucket" cannot take effect in a later bucket. The
root notes each such refusal, and the next bucket of that name carries the date. So if a bucket shows no refusal, its caller would take any
generation that it was told. A stale cache is harmless, since the commit tests the generation.

## The options

| | |
|---|---|
| The gateway answers the question from its cache | It saves the command but not the round trip. A stale answer would fail a put to a bucket that exists. |
| The client remembers generations | Each library would need the cache, and its ages. |
| **The write itself says that it may be bound** | Chosen. An older gateway ignores that, and answers as it does a question. |

If the gateway cannot bind, the body is sent again, so a large put still asks first. So does an application's own key: a first version bound
those too, and a test that counts on the body being read only after the binding showed that this changes what a caller sees.
A bucket that refused a write within the last day before it was made costs two commands, as before.

No benchmark saw the second command, since the load generator sent no `amz-sdk-invocation-id`. It now does, so S3 figures from before and
after can be compared only if the same generator made them.

## The figures

`lone-put` through a separate front, on six cores of a busy machine, with the data in memory. The two programs ran in turn under the same generator. The
new one also had [longer slices](light-slices.md) and a thread for the notes, which are worth a few percent here.

| | Two commands | One |
|---|---|---|
| Median, ms | 7.8, 7.6, 7.3 | 5.0, 5.1, 4.8 |
| p99, ms | 15.6, 17.3, 15.6 | 13.6, 12.0, 11.3 |
| The catalog's CPU for a put, with its idle work, ms | 5.7, 4.9, 4.8 | 3.5, 2.9, 2.9 |

**Topic:** Clients and the S3 front. An SDK's put cost two commands of the catalog.
